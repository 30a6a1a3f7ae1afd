package io.chainfs.storage.chain;

import io.chainfs.protocol.message.OpenStream;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/** The credit budgets of a shard, and the streams whose credit waits for buffer space. */
public final class FlowControl {
  /** Every log's flush queues behind the unacked log bytes, so their budget is small. */
  private static final int LOG_BUDGET_DIVISOR = 8;

  private static final long MAX_LOG_WINDOW_BYTES = 1 << 20;
  private static final long MAX_BULK_WINDOW_BYTES = 16 << 20;

  private static final long MIN_LOG_BUDGET_BYTES = 128 << 10;
  private static final long MIN_BULK_BUDGET_BYTES = 2 << 20;

  private static final Duration LOG_DELAY = Duration.ofMillis(50);

  /** Covers several file syncs. */
  private static final Duration BULK_DELAY = Duration.ofMillis(500);

  private final CreditAllocator logHeads;
  private final CreditAllocator logMembers;
  private final CreditAllocator bulkHeads;
  private final CreditAllocator bulkMembers;
  private final Set<ChainStream> waitingStreams = new LinkedHashSet<>();

  /** Half of each budget is for heads, where it also follows the rate of their chains. */
  public FlowControl(EventLoop loop, long budgetBytes) {
    long bulkBytes = budgetBytes / 2;
    long logBytes = bulkBytes / LOG_BUDGET_DIVISOR;
    var logPolicy =
        new CreditBudget.Policy(
            MIN_LOG_BUDGET_BYTES, 2 * MIN_LOG_BUDGET_BYTES, logBytes, LOG_DELAY, Duration.ZERO);
    var bulkPolicy =
        new CreditBudget.Policy(
            MIN_BULK_BUDGET_BYTES, bulkBytes, bulkBytes, BULK_DELAY, BULK_DELAY);
    logHeads =
        new CreditAllocator(
            new CreditBudget(loop::nanoTime, logPolicy), MAX_LOG_WINDOW_BYTES, /* head= */ true);
    logMembers =
        new CreditAllocator(
            CreditBudget.createFixed(logBytes), MAX_LOG_WINDOW_BYTES, /* head= */ false);
    bulkHeads =
        new CreditAllocator(
            new CreditBudget(loop::nanoTime, bulkPolicy), MAX_BULK_WINDOW_BYTES, /* head= */ true);
    bulkMembers =
        new CreditAllocator(
            CreditBudget.createFixed(bulkBytes), MAX_BULK_WINDOW_BYTES, /* head= */ false);
  }

  CreditWindow createWindow(OpenStream request, Runnable admissionListener) {
    CreditAllocator heads = request.getBulk() ? bulkHeads : logHeads;
    CreditAllocator members = request.getBulk() ? bulkMembers : logMembers;
    return new CreditWindow(
        request.getMemberIndex() == 0 ? heads : members,
        request.getClientId(),
        request.getStartLength(),
        admissionListener);
  }

  /** Returns the time that a log's bytes take while this shard is overloaded, and otherwise 0. */
  long getOverloadNanos() {
    return logHeads.getOverloadNanos();
  }

  boolean hasBackloggedLogs() {
    return logHeads.hasBackloggedClients();
  }

  void setWaiting(ChainStream stream, boolean waiting) {
    if (waiting) {
      waitingStreams.add(stream);
    } else {
      waitingStreams.remove(stream);
    }
  }

  /** Called when the store has buffer space again. */
  public void resumeStreams() {
    waitingStreams.forEach(ChainStream::requestAck);
  }
}
