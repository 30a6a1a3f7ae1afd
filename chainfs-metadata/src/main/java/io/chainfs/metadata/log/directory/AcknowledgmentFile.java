package io.chainfs.metadata.log.directory;

import io.chainfs.metadata.kv.ChecksumTrailer;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Records the term and the log index that the member has synced and acknowledged. At a restart,
 * damage above that index is an interrupted write, and damage at or below it is corruption.
 *
 * <p>The file is overwritten synchronously before each acknowledgment, vote and candidacy.
 * Thread-safe.
 */
public final class AcknowledgmentFile implements AutoCloseable {
  /** The term is the member's current term, not that of the entry. */
  record Position(long term, long index) {}

  private final Path file;

  /** Unlike a channel, it stays open when Ratis interrupts a thread. */
  private final RandomAccessFile output;

  private Position position;
  private volatile @Nullable IOException failure;

  /** Durably replaces the file. */
  AcknowledgmentFile(Path file, Position position) throws IOException {
    this.file = file;
    this.position = position;
    DurableFiles.replaceFile(file, encodePosition(position));
    output = new RandomAccessFile(file.toFile(), "rwd");
    try {
      // The rename has advanced only the change time, which CopyMarker would take for a copy.
      output.write(encodePosition(position));
    } catch (IOException e) {
      output.close();
      throw e;
    }
  }

  /** Returns null if the file is missing, as in format version 1, or damaged. */
  static @Nullable Position readPosition(Path file) throws IOException {
    try {
      ByteBuffer content = ByteBuffer.wrap(ChecksumTrailer.readFile(file));
      return new Position(content.getLong(), content.getLong());
    } catch (CorruptStateException e) {
      return null;
    }
  }

  /** The term and the entries up to {@code index} must be durable. */
  public synchronized void advanceTo(long term, long index) throws IOException {
    writePosition(new Position(Math.max(term, position.term()), Math.max(index, position.index())));
  }

  /** Must precede the removal of the entries above {@code index}. */
  public synchronized void truncateTo(long index) throws IOException {
    writePosition(new Position(position.term(), Math.min(index, position.index())));
  }

  /** A failed write is permanent, because a later one would not prove durability. */
  public void throwFailure() throws IOException {
    IOException error = failure;
    if (error != null) {
      throw error;
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void writePosition(Position newPosition) throws IOException {
    throwFailure();
    if (!newPosition.equals(position)) {
      try {
        output.seek(0);
        output.write(encodePosition(newPosition));
      } catch (IOException e) {
        failure = new IOException("cannot write " + file + ": " + e.getMessage(), e);
        throw e;
      }
      position = newPosition;
    }
  }

  private static byte[] encodePosition(Position position) {
    return ChecksumTrailer.appendChecksum(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(position.term())
            .putLong(position.index())
            .array());
  }
}
