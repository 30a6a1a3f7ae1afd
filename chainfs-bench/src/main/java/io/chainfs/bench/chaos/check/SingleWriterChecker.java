package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.Event.WriterEnded;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.chaos.history.HistoryEntry;
import java.util.function.Consumer;

/** P3: a lease excludes other writers, and a fenced writer changes nothing. */
final class SingleWriterChecker implements PromiseChecker {
  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    Event event = entry.event();
    if (event instanceof WriterOpened opened) {
      PendingCall call = model.getCall(opened.callId());
      checkLeaseReleased(
          call, entry.timeMillis() - model.getRun().leaseTimeoutMillis(), violations);
      checkFencedBytesAbsent(call, opened.startOffset(), violations);
    } else if (event instanceof LengthObserved observed) {
      checkFencedBytesAbsent(model.getCall(observed.callId()), observed.length(), violations);
    } else if (event instanceof DataObserved data) {
      checkFencedBytesAbsent(model.getCall(data.callId()), data.endOffset(), violations);
    } else if (event instanceof WriterProgress progress) {
      WriterModel writer = model.getWriter(progress.writerId());
      if (progress.flushedLength() > writer.fencedLength) {
        violations.accept(
            "%s reached flushedLength=%d, but was fenced at writtenLength=%d"
                .formatted(writer, progress.flushedLength(), writer.fencedLength));
      }
    } else if (event instanceof WriterEnded ended && ended.failure() == null) {
      WriterModel writer = model.getWriter(ended.writerId());
      if (writer.fencedBeforeClose) {
        violations.accept(writer + " closed the file after its lease was recovered");
      }
    }
  }

  /** A lease that was requested after {@code expiryCutoffMillis} cannot have expired. */
  private static void checkLeaseReleased(
      PendingCall call, long expiryCutoffMillis, Consumer<String> violations) {
    for (WriterModel writer : call.listVisibleWriters()) {
      if (!writer.closeRequested
          && !writer.recoveryRequested
          && writer.openCallTimeMillis > expiryCutoffMillis) {
        violations.accept(
            "%s succeeded while writerId=%d held the lease".formatted(call, writer.writerId));
      }
    }
  }

  private static void checkFencedBytesAbsent(
      PendingCall call, long length, Consumer<String> violations) {
    if (length > 0
        && length <= call.getWrittenLength()
        && call.listVisibleWriters().stream()
            .allMatch(writer -> length > Math.min(writer.writtenLength, writer.fencedLength))) {
      violations.accept(
          "%s saw length=%d, which includes bytes written after a lease recovery"
              .formatted(call, length));
    }
  }
}
