package io.chainfs.storage.log;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.ResourceExhaustedException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Occupies space that the log frees when the file system is full. Blocking. */
final class ReserveFile {
  private static final String NAME = "reserve";
  private static final int WRITE_BYTES = 256 << 10;

  private ReserveFile() {}

  /** Grows the file to its full size, unless that takes more than a quarter of the free space. */
  static void allocate(Directory directory, int reserveBytes) throws IOException {
    if (directory.getSpace().usableBytes() / 4 < reserveBytes) {
      return;
    }
    try (DiskFile file = directory.open(NAME, Directory.Mode.WRITE)) {
      if (file.getSize() < reserveBytes) {
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(WRITE_BYTES, reserveBytes));
        for (long position = 0; position < reserveBytes; position += zeros.capacity()) {
          file.write(position, zeros.clear());
        }
        file.sync();
        directory.sync();
      }
    } catch (ResourceExhaustedException diskFull) {
      directory.delete(NAME);
    }
  }

  static void release(Directory directory) throws IOException {
    directory.delete(NAME);
    // A journaling file system reuses the blocks only after it has committed the deletion.
    directory.sync();
  }
}
