package io.chainfs.gateway.support;

import io.chainfs.client.ChainFsClient;
import io.chainfs.config.Settings;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client per user, so that the cluster checks that user's permissions. Thread-safe. */
public final class ClientPool implements AutoCloseable {
  /** Above this count, the least recently used idle clients are closed. */
  private static final int CACHED_CLIENT_COUNT = 256;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final ChainFsClient ownClient;
  private final Map<String, String> settings;
  private final Map<PeerIdentity, Reference> referencesByUser =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** May block. Its result completes when it no longer needs the client. */
  public interface ClientTask {
    CompletableFuture<?> start(ChainFsClient client) throws IOException;
  }

  private static final class Reference {
    final ChainFsClient client;
    int useCount;

    Reference(ChainFsClient client) {
      this.client = client;
    }
  }

  /** Throws if {@code uri} or a client setting is invalid. */
  public ClientPool(String uri, Settings settings) throws IOException {
    this.settings = new HashMap<>(settings.asMap());
    this.settings.remove(TransportSettings.INSECURE.key());
    ownClient = ChainFsClient.connect(uri, this.settings);
  }

  /** Returns the client with the gateway's identity. Users' clients start with its members. */
  public ChainFsClient getOwnClient() {
    return ownClient;
  }

  /** Starts {@code task} on {@code executor}, with the client of {@code user}. */
  public CompletableFuture<Void> startWithClient(
      PeerIdentity user, ClientTask task, Executor executor) {
    return Tasks.startAsync(
        () -> {
          Reference reference = acquireClient(user);
          return Tasks.startAsync(() -> task.start(reference.client), Runnable::run)
              .whenComplete((result, error) -> releaseClient(reference));
        },
        executor);
  }

  private Reference acquireClient(PeerIdentity user) throws IOException {
    Reference reference = retainClient(user);
    if (reference != null) {
      return reference;
    }
    Map<String, String> userSettings = new HashMap<>(settings);
    if (user.authenticated()) {
      userSettings.put(TransportSettings.DELEGATED_SUBJECT.key(), TlsContext.formatSubject(user));
    } else {
      userSettings.put(TransportSettings.USER_NAME.key(), user.name());
    }
    // This waits for an event loop, which may need the monitor to release a client.
    return addClient(user, ownClient.createSibling(userSettings));
  }

  /** Waits for the streams that are closing their files, so that no lease outlives the gateway. */
  @Override
  public synchronized void close() {
    long deadline = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    try {
      while (System.nanoTime() < deadline
          && referencesByUser.values().stream().anyMatch(reference -> reference.useCount > 0)) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    referencesByUser.values().forEach(reference -> reference.client.close());
    ownClient.close();
  }

  private synchronized @Nullable Reference retainClient(PeerIdentity user) {
    Reference reference = referencesByUser.get(user);
    if (reference != null) {
      reference.useCount++;
    }
    return reference;
  }

  private synchronized void releaseClient(Reference reference) {
    reference.useCount--;
    notifyAll();
  }

  private synchronized Reference addClient(PeerIdentity user, ChainFsClient client) {
    evictIdleClients();
    Reference reference = referencesByUser.computeIfAbsent(user, unused -> new Reference(client));
    if (reference.client != client) {
      client.close();
    }
    reference.useCount++;
    return reference;
  }

  private void evictIdleClients() {
    Iterator<Reference> iterator = referencesByUser.values().iterator();
    while (referencesByUser.size() >= CACHED_CLIENT_COUNT && iterator.hasNext()) {
      Reference reference = iterator.next();
      if (reference.useCount == 0) {
        iterator.remove();
        reference.client.close();
      }
    }
  }
}
