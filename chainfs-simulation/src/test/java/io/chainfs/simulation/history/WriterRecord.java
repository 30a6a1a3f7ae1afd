package io.chainfs.simulation.history;

import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.WriterHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One lease on a file. Its content is a function of the file ID, the lease epoch and the offset.
 */
public final class WriterRecord {
  /** A prime, so that the content does not repeat at block or chunk boundaries. */
  private static final int PATTERN_BYTES = 1_000_003;

  private static final byte[] PATTERN = createPattern();

  private final FileRecord file;
  private final OpenWriterResponse lease;
  private final long requestNanos;
  private final int patternShift;
  private long writtenLength;
  private long observedLength;
  private boolean closeRequested;

  public WriterRecord(FileRecord file, OpenWriterResponse lease, long requestNanos) {
    this.file = file;
    this.lease = lease;
    this.requestNanos = requestNanos;
    patternShift =
        new SplittableRandom(getHandle().getFileId() << Integer.SIZE | getEpoch())
            .nextInt(PATTERN_BYTES);
    writtenLength = getStartOffset();
  }

  public FileRecord getFile() {
    return file;
  }

  public WriterHandle getHandle() {
    return lease.getHandle();
  }

  public long getEpoch() {
    return getHandle().getLeaseEpoch();
  }

  /** Returns the time at which the client called create or append. */
  public long getRequestNanos() {
    return requestNanos;
  }

  public long getStartOffset() {
    return lease.getFile().getSealedLength();
  }

  public int getFirstBlockIndex() {
    return lease.getNextBlockIndex();
  }

  /** Returns the file offset after this writer's last byte, flushed or not. */
  public long getWrittenLength() {
    return writtenLength;
  }

  public void recordWrite(int byteCount) {
    writtenLength += byteCount;
  }

  /** Returns the highest length returned to a call that started while this lease was the latest. */
  public long getObservedLength() {
    return observedLength;
  }

  public void recordObservedLength(long length) {
    observedLength = Math.max(observedLength, length);
  }

  public boolean isCloseRequested() {
    return closeRequested;
  }

  public void recordCloseRequest() {
    closeRequested = true;
  }

  /** Fills the remainder of {@code destination} with this writer's bytes from {@code offset}. */
  public void fillContent(long offset, ByteBuffer destination) {
    for (int index = (int) ((offset + patternShift) % PATTERN_BYTES);
        destination.hasRemaining();
        index = 0) {
      destination.put(PATTERN, index, Math.min(destination.remaining(), PATTERN_BYTES - index));
    }
  }

  /**
   * Returns the length of the longest prefix of {@code content} that agrees with the file as this
   * writer knows it: each earlier writer's bytes up to its successor's start, then all of its own.
   */
  public int countMatchingBytes(byte[] content) {
    byte[] expected = new byte[(int) Math.min(content.length, writtenLength)];
    int end = expected.length;
    for (WriterRecord writer :
        file.getWriters().headMap(getEpoch(), true).descendingMap().values()) {
      int start = (int) Math.min(end, writer.getStartOffset());
      writer.fillContent(start, ByteBuffer.wrap(expected, start, end - start));
      end = start;
    }
    int mismatchIndex = Arrays.mismatch(content, expected);
    return mismatchIndex < 0 ? content.length : mismatchIndex;
  }

  private static byte[] createPattern() {
    byte[] pattern = new byte[PATTERN_BYTES];
    new SplittableRandom(0).nextBytes(pattern);
    return pattern;
  }

  @Override
  public String toString() {
    return "leaseEpoch=%d of %s".formatted(getEpoch(), file);
  }
}
