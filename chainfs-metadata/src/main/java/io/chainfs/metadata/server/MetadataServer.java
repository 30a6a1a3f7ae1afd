package io.chainfs.metadata.server;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.http.HttpEndpoint;
import io.chainfs.metadata.audit.AuditLog;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.MemberFormatter;
import io.chainfs.metadata.log.member.GroupMember;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.netty.ReloadHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A metadata member with its listeners. Any uncaught error stops it. Thread-safe. */
public final class MetadataServer implements AutoCloseable {
  public static final List<Setting<?>> SETTINGS =
      Stream.of(TransportSettings.ALL, GroupSettings.ALL, ServiceSettings.ALL, LeaderSettings.ALL)
          .flatMap(List::stream)
          .distinct()
          .toList();

  private static final Logger LOG = LoggerFactory.getLogger(MetadataServer.class);

  private static final long RESTART_NANOS = Duration.ofSeconds(15).toNanos();

  private final long startNanos = System.nanoTime();
  private final Settings settings;
  private final NettyTransport transport;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final IdlenessMeter idleness = new IdlenessMeter();
  private final CountDownLatch terminated = new CountDownLatch(1);
  private volatile @Nullable GroupMember member;
  private volatile @Nullable ServiceHost serviceHost;
  private @Nullable HttpEndpoint httpEndpoint;

  private MetadataServer(Settings settings) {
    this.settings = settings;
    transport = NettyTransport.create("metadata", 4, settings, this::handleUncaughtError);
  }

  /** Prepares {@code metadata.directory} for a new group. Refuses a formatted directory. */
  public static void format(Settings settings) throws IOException {
    try {
      MemberFormatter.format(settings);
    } catch (IOException e) {
      throw FullDiskErrors.describeError(e, settings).orElse(e);
    }
  }

  /** Returns without waiting for a quorum. */
  public static MetadataServer start(Settings settings) throws IOException {
    MetadataServer server = new MetadataServer(settings);
    try {
      server.startComponents();
    } catch (IOException e) {
      server.close();
      throw FullDiskErrors.describeError(e, settings).orElse(e);
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /**
   * Blocks until the server has stopped.
   *
   * @throws IOException if an error stopped it, in which case the process should exit
   */
  public void awaitTermination() throws IOException, InterruptedException {
    terminated.await();
    Throwable error = failure.get();
    if (error != null) {
      throw error instanceof IOException cause ? cause : ChainFsException.from(error);
    }
  }

  /** Transfers the leadership, writes a snapshot and releases all resources. */
  @Override
  public synchronized void close() {
    if (terminated.getCount() == 0) {
      return;
    }
    try (GroupMember closingMember = member;
        NettyTransport closingTransport = transport;
        HttpEndpoint closingEndpoint = httpEndpoint) {
      if (closingMember != null) {
        closingMember.stop();
      }
      ServiceHost host = serviceHost;
      if (host != null) {
        Tasks.await(host.stop());
      }
    } catch (IOException e) {
      failure.compareAndSet(null, e);
    } finally {
      terminated.countDown();
    }
  }

  private synchronized void startComponents() throws IOException {
    httpEndpoint =
        HttpEndpoint.start(settings, transport, this::isReady, AuditLog::recordPageDenial);
    Network serviceNetwork = transport.createNetwork(settings);
    Network clientNetwork = transport.createNetwork(settings);
    Network managementNetwork = transport.createNetwork(settings);
    ServiceHost host =
        new ServiceHost(
            settings,
            serviceNetwork,
            clientNetwork,
            managementNetwork,
            httpEndpoint,
            new ReloadHandler(transport, serviceNetwork.getEventLoop(), settings, SETTINGS));
    serviceHost = host;
    // A leader must lose its followers if they refuse its new certificate, as clients then do.
    Network raftNetwork = transport.createReauthenticatingNetwork(settings);
    GroupMember newMember =
        new GroupMember(
            settings,
            serviceNetwork,
            raftNetwork,
            managementNetwork.getEventLoop(),
            host,
            this::fail);
    member = newMember;
    newMember.start();
  }

  /**
   * Returns whether the member is ready, and has applied few entries in the last second or two.
   * After a restart it is busy for a while, because clients connect before they propose anything.
   */
  public boolean isIdle() {
    GroupMember current = member;
    return current != null
        && isReady()
        && (!current.isRestarted() || System.nanoTime() - startNanos > RESTART_NANOS)
        && idleness.isIdle(current.getApplyNanos());
  }

  private boolean isReady() {
    GroupMember current = member;
    ServiceHost host = serviceHost;
    if (current == null || host == null || !host.isServing()) {
      return false;
    }
    MemberStatus status = current.getStatus();
    return status.getVoting() && !status.getLeaderAddress().isEmpty() && !current.hasApplyBacklog();
  }

  private void handleUncaughtError(Throwable error) {
    GroupMember current = member;
    // After a store failure the member has already halted, and stops or rejoins by itself.
    if (current == null || current.getStore().getFailure() == null) {
      fail(
          error instanceof UncheckedIOException unchecked
              ? requireNonNull(unchecked.getCause())
              : error);
    }
  }

  private void fail(Throwable cause) {
    Throwable error =
        FullDiskErrors.describeError(cause, settings).map(Throwable.class::cast).orElse(cause);
    GroupMember current = member;
    if (current != null) {
      current.halt();
    }
    if (failure.compareAndSet(null, error)) {
      if (error instanceof IOException) {
        LOG.error("Stopping: {}", error.getMessage());
      } else {
        LOG.error("Stopping after an unexpected error", error);
      }
      new Thread(this::close, "metadata-shutdown").start();
    }
  }
}
