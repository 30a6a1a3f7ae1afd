package io.chainfs.simulation.invariant;

import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.ReaderRecord;
import io.chainfs.simulation.history.WriterRecord;

/** P4 and the second half of P2: whatever a reader receives is a prefix of what was written. */
public final class Prefix implements HistoryListener {
  @Override
  public void onWriterOpened(WriterRecord writer) {
    long writtenLength =
        writer
            .getFile()
            .getWriters()
            .headMap(writer.getEpoch(), false)
            .descendingMap()
            .values()
            .stream()
            .findFirst()
            .map(WriterRecord::getWrittenLength)
            .orElse(0L);
    if (writer.getStartOffset() > writtenLength) {
      throw new Violation(
          this,
          "%s starts at offset=%d, beyond writtenLength=%d"
              .formatted(writer, writer.getStartOffset(), writtenLength));
    }
  }

  @Override
  public void onContentRead(ReaderRecord reader, byte[] content) {
    if (reader.findMatchingWriter(content).isEmpty()) {
      int offset =
          reader.file().getWriters().values().stream()
              .mapToInt(writer -> writer.countMatchingBytes(content))
              .max()
              .orElseThrow();
      throw new Violation(
          this,
          "a read of %s with length=%d has a wrong byte at offset=%d"
              .formatted(reader.file(), content.length, offset));
    }
  }
}
