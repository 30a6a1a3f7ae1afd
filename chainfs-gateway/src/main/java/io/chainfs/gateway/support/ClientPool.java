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
import java.util.concurrent.TimeUnit;

/** One client per user, so that the cluster checks that user's permissions. Thread-safe. */
public final class ClientPool implements AutoCloseable {
  /** Above this count, the least recently used idle clients are closed. */
  private static final int CACHED_CLIENT_COUNT = 256;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final String uri;
  private final Map<String, String> settings;
  private final Map<PeerIdentity, Reference> referencesByUser =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** A counted reference. Each {@code acquireClient} and {@code retain} needs one {@code close}. */
  public final class Reference implements AutoCloseable {
    private final ChainFsClient client;
    private int useCount;

    private Reference(ChainFsClient client) {
      this.client = client;
    }

    public ChainFsClient getClient() {
      return client;
    }

    public Reference retain() {
      synchronized (ClientPool.this) {
        useCount++;
        return this;
      }
    }

    @Override
    public void close() {
      synchronized (ClientPool.this) {
        useCount--;
        ClientPool.this.notifyAll();
      }
    }
  }

  /** Throws if {@code uri} or a client setting is invalid. */
  public ClientPool(String uri, Settings settings) throws IOException {
    this.uri = uri;
    this.settings = new HashMap<>(settings.asMap());
    this.settings.remove(TransportSettings.INSECURE.key());
    ChainFsClient.connect(uri, this.settings).close();
  }

  public synchronized Reference acquireClient(PeerIdentity user) throws IOException {
    Reference reference = referencesByUser.get(user);
    if (reference == null) {
      evictIdleClients();
      Map<String, String> userSettings = new HashMap<>(settings);
      if (user.authenticated()) {
        userSettings.put(TransportSettings.DELEGATED_SUBJECT.key(), TlsContext.formatSubject(user));
      } else {
        userSettings.put(TransportSettings.USER_NAME.key(), user.name());
      }
      reference = new Reference(ChainFsClient.connect(uri, userSettings));
      referencesByUser.put(user, reference);
    }
    return reference.retain();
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
