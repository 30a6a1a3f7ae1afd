package io.chainfs.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file, used by one I/O thread at a time. */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /**
   * Fills the remainder of {@code destination}.
   *
   * @throws java.io.EOFException if the file ends first
   */
  void read(long position, ByteBuffer destination) throws IOException;

  /** Returns true only if the page cache holds the whole range. Reads nothing from the device. */
  default boolean isCached(long position, long length) throws IOException {
    return false;
  }

  /** Writes the remainder of every source, consecutively. */
  void write(long position, ByteBuffer... sources) throws IOException;

  /** Makes content and size durable. After a failure, a later success proves nothing. */
  void sync() throws IOException;
}
