package io.chainfs.storage.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainfs.storage.active.WitnessMemory;
import io.chainfs.storage.disk.SharedMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A locked, mapped file in a tmpfs. A failure costs only the witness, so it is merely logged. */
final class SharedMemoryFile implements WitnessMemory {
  private static final Logger logger = LoggerFactory.getLogger(SharedMemoryFile.class);

  private final Path path;
  private final FileChannel channel;
  private ByteBuffer bytes;
  private boolean extensible = true;

  private SharedMemoryFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      // A copy of the node must not trust the entries of an original that is still acking.
      if (channel.tryLock() == null) {
        throw new IOException("another process has locked " + path);
      }
      bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns {@link WitnessMemory#NONE} if the shard's memory cannot be used. */
  static WitnessMemory openMemory(long storageId, int shardIndex) {
    try {
      return new SharedMemoryFile(
          SharedMemory.createDirectory().resolve(storageId + "-" + shardIndex));
    } catch (IOException | OverlappingFileLockException e) {
      logFailure(SharedMemory.MOUNT_POINT, e);
      return NONE;
    }
  }

  @Override
  public ByteBuffer mapBytes(int minBytes) {
    if (extensible && minBytes > bytes.capacity()) {
      try {
        // A store to a hole of a full tmpfs would raise SIGBUS, so the pages are allocated here.
        ByteBuffer zeros = ByteBuffer.allocate(minBytes).position(bytes.capacity());
        while (zeros.hasRemaining()) {
          channel.write(zeros, zeros.position());
        }
        bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, minBytes);
      } catch (IOException e) {
        extensible = false;
        logFailure(path, e);
      }
    }
    return bytes;
  }

  @Override
  public void close(boolean discard) {
    extensible = false;
    try (channel) {
      if (discard && channel.isOpen()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      logger.warn("Cannot close {}: {}", path, e.toString());
    }
  }

  private static void logFailure(Path path, Exception error) {
    logger.warn(
        "Cannot record acked lengths in {}, so a restart of this process will count as a reboot: {}",
        path,
        error.toString());
  }
}
