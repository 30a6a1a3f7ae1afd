package io.chainfs.storage.journal;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.ResourceExhaustedException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Occupies space that a start on a full file system frees for its checkpoint. Blocking. */
public final class ReserveFile {
  public static final String NAME = "reserve";

  private static final int JOURNAL_BYTES_PER_RESERVE_BYTE = 16;
  private static final int WRITE_BYTES = 256 << 10;

  private ReserveFile() {}

  /** Grows the file to its full size, unless that takes more than a quarter of the free space. */
  public static void allocate(Directory directory, long journalBytes) throws IOException {
    long reserveBytes = journalBytes / JOURNAL_BYTES_PER_RESERVE_BYTE;
    if (directory.getSpace().usableBytes() / 4 < reserveBytes) {
      return;
    }
    try (DiskFile file = directory.open(NAME, Directory.Mode.WRITE)) {
      ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(WRITE_BYTES, reserveBytes));
      for (long position = file.getSize(); position < reserveBytes; position += zeros.capacity()) {
        file.write(
            position,
            zeros.clear().limit((int) Math.min(zeros.capacity(), reserveBytes - position)));
      }
      file.sync();
      directory.sync();
    } catch (ResourceExhaustedException filledMeanwhile) {
      directory.delete(NAME);
    }
  }

  public static void release(Directory directory) throws IOException {
    directory.delete(NAME);
    // A journaling file system reuses the blocks only after it has committed the deletion.
    directory.sync();
  }
}
