package io.chainfs.storage.chain;

import io.chainfs.protocol.message.OpenStream;
import java.util.LinkedHashSet;
import java.util.Set;

/** The credit budgets of a shard, and the streams whose credit waits for buffer space. */
public final class FlowControl {
  /** Every log's flush queues behind the unacked log bytes, so their budget is small. */
  private static final int LOG_BUDGET_DIVISOR = 8;

  private static final long MAX_LOG_WINDOW_BYTES = 1 << 20;
  private static final long MAX_BULK_WINDOW_BYTES = 16 << 20;

  private final CreditAllocator logCredits;
  private final CreditAllocator bulkCredits;
  private final Set<ChainStream> waitingStreams = new LinkedHashSet<>();

  public FlowControl(long budgetBytes) {
    logCredits = new CreditAllocator(budgetBytes / LOG_BUDGET_DIVISOR, MAX_LOG_WINDOW_BYTES);
    bulkCredits = new CreditAllocator(budgetBytes, MAX_BULK_WINDOW_BYTES);
  }

  CreditAllocator.Window createWindow(OpenStream request) {
    return (request.getBulk() ? bulkCredits : logCredits).createWindow(request.getClientId());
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
