package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.FileCall;
import java.util.List;

/**
 * A call that has not returned, with the state of its file when it started.
 *
 * @param closedLength the length at which the latest lease was known to have ended, or unbounded
 */
record PendingCall(
    FileCall call,
    long timeMillis,
    FileModel file,
    long durableLength,
    long closedLength,
    long observedLength,
    int writerCount,
    int completedRecoveryCount) {

  static PendingCall create(FileCall call, long timeMillis, FileModel file) {
    int writerCount = file.writers.size();
    long closedLength =
        writerCount == 0 ? WriterModel.UNBOUNDED : file.writers.get(writerCount - 1).closedLength;
    return new PendingCall(
        call,
        timeMillis,
        file,
        file.durableLength,
        closedLength,
        writerCount == 0 ? 0 : file.writers.get(writerCount - 1).observedLength,
        writerCount,
        file.completedRecoveryCount);
  }

  void recordObservedLength(long length) {
    if (writerCount > 0) {
      WriterModel writer = file.writers.get(writerCount - 1);
      writer.observedLength = Math.max(writer.observedLength, length);
    }
  }

  /** Returns each writer that was the file's latest one at some time during this call. */
  List<WriterModel> listVisibleWriters() {
    return file.writers.subList(Math.max(0, writerCount - 1), file.writers.size());
  }

  /** Returns the highest length up to which a visible writer has called {@code write}. */
  long getWrittenLength() {
    return listVisibleWriters().stream().mapToLong(writer -> writer.writtenLength).max().orElse(0);
  }

  @Override
  public String toString() {
    return "%s callId=%d of %s".formatted(call.operation(), call.callId(), call.path());
  }
}
