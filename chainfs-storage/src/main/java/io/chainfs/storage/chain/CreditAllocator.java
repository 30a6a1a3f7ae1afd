package io.chainfs.storage.chain;

import io.chainfs.protocol.Limits;
import io.netty.util.collection.LongObjectHashMap;

/**
 * Divides a budget of unacked bytes equally among the clients that are backlogged, and each
 * client's share equally among its backlogged streams. A stream is backlogged while it uses much of
 * its window. All others get a small window that they rarely fill, so they take nothing from the
 * budget.
 */
final class CreditAllocator {
  /** Smaller packets would make overload more expensive per byte. */
  private static final int MIN_WINDOW_BYTES = 4 << 10;

  private static final int MAX_IDLE_WINDOW_BYTES = 64 << 10;

  /** The windows of streams that are not backlogged add up to at most this many budgets. */
  private static final int OVERCOMMIT_FACTOR = 4;

  private final long budgetBytes;
  private final long maxWindowBytes;
  private final LongObjectHashMap<Integer> backloggedCountsByClientId = new LongObjectHashMap<>();

  private int windowCount;

  CreditAllocator(long budgetBytes, long maxWindowBytes) {
    this.budgetBytes = budgetBytes;
    this.maxWindowBytes = maxWindowBytes;
  }

  Window createWindow(long clientId) {
    windowCount++;
    return new Window(clientId);
  }

  private int getBackloggedCount(long clientId) {
    Integer count = backloggedCountsByClientId.get(clientId);
    return count == null ? 0 : count;
  }

  /** The number of unacked bytes that one stream may have. */
  final class Window {
    private final long clientId;
    private long backlogThresholdBytes = Limits.INITIAL_CREDIT_BYTES / 2;
    private boolean backlogged;
    private boolean usedSinceTick;

    private Window(long clientId) {
      this.clientId = clientId;
    }

    /** Returns whether the stream has just become backlogged, which enlarges its window. */
    boolean recordUse(long unackedBytes) {
      if (unackedBytes < backlogThresholdBytes) {
        return false;
      }
      usedSinceTick = true;
      return setBacklogged(true);
    }

    /** Returns whether the stream has stopped being backlogged, which shrinks its window. */
    boolean expireBacklog(long unackedBytes) {
      boolean expired = !usedSinceTick && unackedBytes < backlogThresholdBytes;
      usedSinceTick = false;
      return expired && setBacklogged(false);
    }

    boolean isBacklogged() {
      return backlogged;
    }

    /** Returns the current size of the window. */
    long grantBytes() {
      long shareBytes = budgetBytes;
      if (!backloggedCountsByClientId.isEmpty()) {
        shareBytes /=
            (long) backloggedCountsByClientId.size() * Math.max(1, getBackloggedCount(clientId));
      }
      long idleWindowBytes =
          Math.max(
              MIN_WINDOW_BYTES,
              Math.min(
                  Math.min(shareBytes, MAX_IDLE_WINDOW_BYTES),
                  OVERCOMMIT_FACTOR * budgetBytes / Math.max(1, windowCount)));
      backlogThresholdBytes = idleWindowBytes / 2;
      return backlogged
          ? Math.max(MIN_WINDOW_BYTES, Math.min(shareBytes, maxWindowBytes))
          : idleWindowBytes;
    }

    void release() {
      windowCount--;
      setBacklogged(false);
    }

    private boolean setBacklogged(boolean newBacklogged) {
      if (backlogged == newBacklogged) {
        return false;
      }
      backlogged = newBacklogged;
      Integer count = getBackloggedCount(clientId) + (backlogged ? 1 : -1);
      if (count == 0) {
        backloggedCountsByClientId.remove(clientId);
      } else {
        backloggedCountsByClientId.put(clientId, count);
      }
      return true;
    }
  }
}
