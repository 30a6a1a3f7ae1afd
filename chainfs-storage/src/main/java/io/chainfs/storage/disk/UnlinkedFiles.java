package io.chainfs.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Keeps deleted files open, to free their space in steps. On a file system that is mounted with
 * {@code discard}, freeing 128 MiB at once can block the device for 50 ms. Thread-safe.
 */
final class UnlinkedFiles {
  /** Smaller files are freed at once, which bounds the number of descriptors. */
  private static final long MIN_FILE_BYTES = 4 << 20;

  private final Queue<FileChannel> channels = new ConcurrentLinkedQueue<>();

  /** Returns whether the file existed. */
  boolean unlinkFile(Path file) throws IOException {
    FileChannel channel;
    try {
      // Truncation would also destroy the content behind an operator's link.
      if (Files.size(file) < MIN_FILE_BYTES
          || Files.isSymbolicLink(file)
          || (int) Files.getAttribute(file, "unix:nlink") > 1) {
        return Files.deleteIfExists(file);
      }
      channel = FileChannel.open(file, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
    } catch (NoSuchFileException absent) {
      return false;
    }
    try {
      Files.delete(file);
    } catch (IOException error) {
      channel.close();
      throw error;
    }
    return channels.add(channel);
  }

  /** Shortens one file by {@code maxBytes}. Returns whether any file remains. */
  boolean freeSpace(long maxBytes) throws IOException {
    FileChannel channel = channels.poll();
    if (channel != null) {
      boolean retained = false;
      try {
        long remainingBytes = channel.size() - maxBytes;
        retained = remainingBytes > 0 && channels.add(channel.truncate(remainingBytes));
      } finally {
        if (!retained) {
          channel.close();
        }
      }
    }
    return !channels.isEmpty();
  }

  void closeAllFiles() throws IOException {
    for (FileChannel channel = channels.poll(); channel != null; channel = channels.poll()) {
      channel.close();
    }
  }
}
