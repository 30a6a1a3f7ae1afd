package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.Event.WriterEnded;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.chaos.history.HistoryEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** While a writer keeps its lease, no open or status is shorter than one that returned earlier. */
final class MonotonicLengthChecker implements PromiseChecker {
  /** A decrease is a violation once the writer flushes beyond {@code writtenLength}, or closes. */
  private record Decrease(String message, long writtenLength) {}

  private final Map<Long, Decrease> decreasesByWriterId = new HashMap<>();

  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    Event event = entry.event();
    if (event instanceof LengthObserved observed) {
      long expiryCutoffMillis = entry.timeMillis() - model.getRun().leaseTimeoutMillis();
      checkLength(
          model.getCall(observed.callId()), observed.length(), expiryCutoffMillis, violations);
    } else if (event instanceof WriterProgress progress) {
      Decrease decrease = decreasesByWriterId.get(progress.writerId());
      if (decrease != null && progress.flushedLength() > decrease.writtenLength()) {
        decreasesByWriterId.remove(progress.writerId());
        violations.accept(decrease.message());
      }
    } else if (event instanceof WriterEnded ended) {
      Decrease decrease = decreasesByWriterId.remove(ended.writerId());
      if (decrease != null
          && ended.failure() == null
          && model.getWriter(ended.writerId()).closeRequested) {
        violations.accept(decrease.message());
      }
    }
  }

  private void checkLength(
      PendingCall call, long length, long expiryCutoffMillis, Consumer<String> violations) {
    // Other checkers report a length below the durable one.
    if (length >= call.observedLength() || length < call.durableLength()) {
      return;
    }
    WriterModel writer = call.listVisibleWriters().get(0);
    String message =
        "%s saw length=%d after another call had seen length=%d under %s"
            .formatted(call, length, call.observedLength(), writer);
    if (!writer.recoveryRequested
        && !writer.file.deleteRequested
        && writer.openCallTimeMillis > expiryCutoffMillis) {
      violations.accept(message);
    } else {
      decreasesByWriterId.putIfAbsent(writer.writerId, new Decrease(message, writer.writtenLength));
    }
  }
}
