package io.chainfs.storage.chain;

import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLinkPool;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one member knows of its block's standby replica, and the link that a promotion will use. */
final class StandbyLink {
  /** A standby reads from each member about every three seconds. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ChainLinkPool links;
  private final long blockId;
  private final boolean needsLink;
  private @Nullable ReplicaLocation standby;
  private Runnable linkRelease = () -> {};
  private long caughtUpNanos;

  /** A promoted standby becomes the tail, so the head never forwards to it. */
  StandbyLink(EventLoop loop, ChainLinkPool links, OpenStream request) {
    this.loop = loop;
    this.links = links;
    blockId = request.getPipeline().getBlockId();
    needsLink = request.getMemberIndex() > 0 && !request.getFanOut();
  }

  void recordCatchUp(ReplicaLocation location) {
    caughtUpNanos = loop.nanoTime();
    if (needsLink && !Objects.equals(location, standby)) {
      close();
      linkRelease = links.connectStandbyLink(location, blockId);
    }
    standby = location;
  }

  boolean isStandbyReady() {
    return standby != null && loop.nanoTime() - caughtUpNanos < READINESS_TIMEOUT.toNanos();
  }

  void close() {
    linkRelease.run();
    linkRelease = () -> {};
  }
}
