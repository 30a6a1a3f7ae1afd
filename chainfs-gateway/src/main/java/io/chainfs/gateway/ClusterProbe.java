package io.chainfs.gateway;

import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks periodically that the metadata leader answers and has the gateway's feature level. */
final class ClusterProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterProbe.class);

  /** Atomic appends and bounded takeovers need this level. */
  private static final int MIN_FEATURE_LEVEL = 5;

  private static final String LEVEL_ERROR =
      ("the cluster is below featureLevel=%d; upgrade its servers, run 'chainfs admin upgrade"
              + " --finalize', and keep the gateways of the previous release until then")
          .formatted(MIN_FEATURE_LEVEL);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Outlasts an election. */
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(5);

  private final ChainFsClient client;
  private final Thread thread = new Thread(this::probePeriodically, "readiness");
  private final CompletableFuture<Boolean> startAllowed = new CompletableFuture<>();
  private volatile long readyDeadlineNanos = System.nanoTime();

  ClusterProbe(ChainFsClient client) {
    this.client = client;
    thread.setDaemon(true);
  }

  /** Throws if the cluster's level is too low. A cluster that is down does not prevent a start. */
  void start() throws IOException {
    thread.start();
    if (!startAllowed
        .completeOnTimeout(true, READY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      throw new ChainFsException(ErrorCode.UNSUPPORTED_VERSION, LEVEL_ERROR);
    }
  }

  boolean isReady() {
    return readyDeadlineNanos - System.nanoTime() > 0;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void probePeriodically() {
    try {
      while (true) {
        try {
          probeCluster();
        } catch (IOException e) {
          LOG.debug("The readiness probe failed", e);
        }
        Thread.sleep(PROBE_INTERVAL.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void probeCluster() throws IOException {
    if (hasFeatureLevel()) {
      readyDeadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
      startAllowed.complete(true);
    } else if (!startAllowed.complete(false)) {
      LOG.warn("The gateway is not ready: {}", LEVEL_ERROR);
    }
    // The users' clients learn of moved members through this one.
    client.getAdmin().callLeader(GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance());
  }

  private boolean hasFeatureLevel() throws IOException {
    try {
      return client
              .getAdmin()
              .callLeader(NamespaceMethods.GET_STATE_VERSION, Empty.getDefaultInstance())
              .getFeatureLevel()
          >= MIN_FEATURE_LEVEL;
    } catch (ChainFsException e) {
      // A leader of 0.4.0 does not know the method.
      if (e.getCode() != ErrorCode.UNSUPPORTED_VERSION) {
        throw e;
      }
      return false;
    }
  }
}
