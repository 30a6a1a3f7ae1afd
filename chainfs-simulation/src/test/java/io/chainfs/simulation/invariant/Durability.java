package io.chainfs.simulation.invariant;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.WriterRecord;
import java.util.HashMap;
import java.util.Map;

/** P1: flushed bytes stay in the file, whatever recoveries follow. */
public final class Durability implements HistoryListener {
  private final Map<WriterRecord, Long> flushedLengths = new HashMap<>();

  @Override
  public void onWriterOpened(WriterRecord writer) {
    for (WriterRecord earlierWriter :
        writer.getFile().getWriters().headMap(writer.getEpoch()).values()) {
      long flushedLength =
          flushedLengths.getOrDefault(earlierWriter, earlierWriter.getStartOffset());
      if (writer.getStartOffset() < flushedLength) {
        throw new Violation(
            this,
            "%s starts at offset=%d, below flushedLength=%d"
                .formatted(writer, writer.getStartOffset(), flushedLength));
      }
    }
  }

  @Override
  public void onFlushReturned(WriterRecord writer, long requestedLength, long length) {
    flushedLengths.merge(writer, length, Math::max);
    if (length < requestedLength || length > writer.getWrittenLength()) {
      throw new Violation(
          this,
          "flush of %s returned length=%d, outside [%d, %d]"
              .formatted(writer, length, requestedLength, writer.getWrittenLength()));
    }
  }

  @Override
  public void onCallFailed(FileRecord file, ChainFsException error) {
    if (error.getCode() == ErrorCode.FILE_NOT_FOUND && !file.isDeletionRequested()) {
      throw new Violation(this, file + " has disappeared");
    }
  }

  @Override
  public void onFinalLength(FileRecord file, long length) {
    if (length < file.getFlushedLength()) {
      throw new Violation(
          this,
          "%s ends at length=%d, below flushedLength=%d"
              .formatted(file, length, file.getFlushedLength()));
    }
  }
}
