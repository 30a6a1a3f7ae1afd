package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.HistoryEntry;
import java.util.function.Consumer;

/** P2: a reader sees every earlier flush, and each byte that it reads is the byte written. */
final class VisibilityChecker implements PromiseChecker {
  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    if (entry.event() instanceof LengthObserved observed) {
      PendingCall call = model.getCall(observed.callId());
      if (observed.length() < call.durableLength()) {
        violations.accept(
            "%s saw length=%d, but started at durableLength=%d"
                .formatted(call, observed.length(), call.durableLength()));
      }
    } else if (entry.event() instanceof DataObserved data) {
      PendingCall call = model.getCall(data.callId());
      if (data.endOfFile() && data.endOffset() < call.durableLength()) {
        violations.accept(
            "%s got EOF at offset=%d, but started at durableLength=%d"
                .formatted(call, data.endOffset(), call.durableLength()));
      }
      if (!matchesWrittenBytes(call, data)) {
        violations.accept(
            "%s read bytes in [%d, %d) that differ from those written"
                .formatted(call, data.startOffset(), data.endOffset()));
      }
    }
  }

  /**
   * A reader may end in unflushed bytes that a concurrent lease recovery discards, but must not
   * continue from them into the bytes of the next writer.
   */
  private static boolean matchesWrittenBytes(PendingCall call, DataObserved data) {
    return call.listVisibleWriters().stream()
        .anyMatch(
            writer ->
                call.file().computeChecksum(writer, data.startOffset(), data.endOffset())
                    == data.crc32c());
  }
}
