package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.FileReturn;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.chaos.history.HistoryEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * P4: what survives of a lease is one fixed prefix of what was written. This class checks its
 * length; {@link VisibilityChecker} compares the bytes, whether they were flushed or not.
 */
final class PrefixChecker implements PromiseChecker {
  private final Map<Long, Long> closedLengthsByCallId = new HashMap<>();

  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    Event event = entry.event();
    if (event instanceof WriterOpened opened) {
      checkLength(model.getCall(opened.callId()), opened.startOffset(), violations);
    } else if (event instanceof LengthObserved observed) {
      checkLength(model.getCall(observed.callId()), observed.length(), violations);
      if (!observed.fileOpen()) {
        closedLengthsByCallId.put(observed.callId(), observed.length());
      }
    } else if (event instanceof DataObserved data) {
      PendingCall call = model.getCall(data.callId());
      checkLength(call, data.endOffset(), violations);
      long closedLength = closedLengthsByCallId.getOrDefault(data.callId(), 0L);
      if (data.endOfFile() && data.endOffset() < closedLength) {
        violations.accept(
            "%s got EOF at offset=%d in a closed file of length=%d"
                .formatted(call, data.endOffset(), closedLength));
      }
    } else if (event instanceof FileReturn result) {
      closedLengthsByCallId.remove(result.callId());
    }
  }

  private static void checkLength(PendingCall call, long length, Consumer<String> violations) {
    if (length > call.getWrittenLength()) {
      violations.accept(
          "%s saw length=%d, above writtenLength=%d"
              .formatted(call, length, call.getWrittenLength()));
    } else if (length > call.closedLength() && call.file().writers.size() == call.writerCount()) {
      violations.accept(
          "%s saw length=%d, but the file was closed at length=%d"
              .formatted(call, length, call.closedLength()));
    }
  }
}
