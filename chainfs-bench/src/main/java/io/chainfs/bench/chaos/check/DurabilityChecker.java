package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.FileReturn;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.protocol.message.ErrorCode;
import java.util.function.Consumer;

/** P1: a file never disappears, and never closes below a length that was flushed or closed. */
final class DurabilityChecker implements PromiseChecker {
  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    Event event = entry.event();
    if (event instanceof LengthObserved observed && !observed.fileOpen()) {
      checkClosedLength(model.getCall(observed.callId()), observed.length(), violations);
    } else if (event instanceof WriterOpened opened) {
      checkClosedLength(model.getCall(opened.callId()), opened.startOffset(), violations);
    } else if (event instanceof WriterProgress progress) {
      WriterModel writer = model.getWriter(progress.writerId());
      if (progress.flushedLength() > Math.max(writer.flushedLength, writer.closedLength)) {
        violations.accept(
            "%s reached flushedLength=%d, but its lease ended at length=%d"
                .formatted(writer, progress.flushedLength(), writer.closedLength));
      }
    } else if (event instanceof FileReturn result) {
      PendingCall call = model.getCall(result.callId());
      Failure failure = result.failure();
      if (failure != null
          && failure.code() == ErrorCode.FILE_NOT_FOUND
          && call.writerCount() > 0
          && !call.file().deleteRequested) {
        violations.accept(call + " did not find the file, which was never deleted");
      }
    }
  }

  /** A flush that returned during the call also counts if its lease preceded the call. */
  private static void checkClosedLength(
      PendingCall call, long length, Consumer<String> violations) {
    long durableLength = call.durableLength();
    for (WriterModel writer : call.file().writers.subList(0, call.writerCount())) {
      durableLength = Math.max(durableLength, writer.flushedLength);
    }
    if (length < durableLength) {
      violations.accept(
          "%s found the file closed at length=%d, below durableLength=%d"
              .formatted(call, length, durableLength));
    }
  }
}
