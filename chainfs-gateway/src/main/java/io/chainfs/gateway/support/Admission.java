package io.chainfs.gateway.support;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.EnumMap;
import java.util.Map;

/** Counts the running requests and streams, and refuses those beyond the limits. Thread-safe. */
public final class Admission {
  /** Each follower or watch holds a thread. */
  public static final int MAX_FOLLOWER_COUNT = 2048;

  /** The kinds of transfer. */
  public enum Kind {
    REQUEST,
    APPENDER,
    FOLLOWER,
    DIRECTORY_FOLLOWER
  }

  private final GatewayLimits limits;
  private final Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
  private int totalCount;

  public Admission(GatewayLimits limits) {
    this.limits = limits;
  }

  /** Each successful call needs one {@link #releasePermit}. */
  public synchronized void acquirePermit(Kind kind) throws ChainFsException {
    int maxCount =
        switch (kind) {
          case REQUEST -> limits.getRequestCount();
          case APPENDER -> limits.getTransferCount();
          case FOLLOWER -> MAX_FOLLOWER_COUNT;
          case DIRECTORY_FOLLOWER -> limits.getDirectoryFollowerCount();
        };
    if (getCount(kind) >= maxCount || totalCount >= limits.getTransferCount()) {
      throw new ChainFsException(
          ErrorCode.OVERLOADED,
          "the gateway is at its limit for memoryBytes=%d, with the transfers %s"
              .formatted(limits.memoryBytes(), counts));
    }
    counts.merge(kind, 1, Integer::sum);
    totalCount++;
  }

  public synchronized void releasePermit(Kind kind) {
    counts.merge(kind, -1, Integer::sum);
    totalCount--;
  }

  public synchronized int getCount(Kind kind) {
    return counts.getOrDefault(kind, 0);
  }
}
