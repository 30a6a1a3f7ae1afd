package io.chainfs.storage.disk;

import io.netty.util.internal.PlatformDependent;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * {@link DiskFile} on {@link FileChannel}. Bytes count as durable only if the directory is still in
 * place afterward, because the file may have been unlinked.
 *
 * @param synchronous whether each write is also a sync
 * @param closeAction disposes of the channel
 */
record LocalFile(
    LocalDirectory directory,
    Path path,
    FileChannel channel,
    boolean synchronous,
    Closeable closeAction)
    implements DiskFile {
  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long position, ByteBuffer destination) throws IOException {
    long end = position + destination.remaining();
    while (destination.hasRemaining()) {
      if (channel.read(destination, end - destination.remaining()) < 0) {
        throw new EOFException("%s ends before position=%d".formatted(path, end));
      }
    }
  }

  /** Java 17 offers {@code mincore} only on a mapping, and only Netty's cleaner releases that. */
  @Override
  @SuppressWarnings("deprecation")
  public boolean isCached(long position, long length) throws IOException {
    if (!PlatformDependent.hasUnsafe() || position + length > channel.size()) {
      return false;
    }
    MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_ONLY, position, length);
    try {
      return mapping.isLoaded();
    } finally {
      PlatformDependent.freeDirectBuffer(mapping);
    }
  }

  @Override
  public void write(long position, ByteBuffer... sources) throws IOException {
    long end = position;
    for (ByteBuffer source : sources) {
      end += source.remaining();
    }
    try {
      long next = position;
      while (next < end) {
        next +=
            sources.length == 1
                ? channel.write(sources[0], next)
                : channel.position(next).write(sources);
      }
    } catch (IOException error) {
      throw LocalDirectory.classifyError(error);
    }
    if (synchronous) {
      directory.verifyPath();
    }
  }

  @Override
  public void sync() throws IOException {
    try {
      channel.force(false);
    } catch (IOException error) {
      throw LocalDirectory.classifyError(error);
    }
    directory.verifyPath();
  }

  @Override
  public void close() throws IOException {
    closeAction.close();
  }
}
