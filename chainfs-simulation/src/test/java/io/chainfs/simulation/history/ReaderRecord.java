package io.chainfs.simulation.history;

import java.util.Optional;

/** What was known about a file at the moment when a client called open. */
public record ReaderRecord(
    FileRecord file, long flushedLength, long latestEpoch, long observedLength) {
  public static ReaderRecord capture(FileRecord file) {
    return new ReaderRecord(
        file,
        file.getFlushedLength(),
        file.getWriters().lastKey(),
        file.getWriters().lastEntry().getValue().getObservedLength());
  }

  /** Returns the newest writer whose view of the file starts with {@code content}. */
  public Optional<WriterRecord> findMatchingWriter(byte[] content) {
    return file.getWriters().descendingMap().values().stream()
        .filter(writer -> writer.countMatchingBytes(content) == content.length)
        .findFirst();
  }
}
