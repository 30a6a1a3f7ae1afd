package io.chainfs.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A lock file, which also identifies its directory: while it is open, no other file can have its
 * device and inode numbers.
 */
final class DirectoryLock implements Closeable {
  private final Path file;
  private final Object fileKey;

  /** All stay open, because closing any channel of a file releases its lock. */
  private final List<FileChannel> channels = new ArrayList<>();

  DirectoryLock(Path file) throws IOException {
    this.file = file;
    openChannel(CREATE);
    try {
      fileKey = readFileKey();
    } catch (IOException error) {
      close();
      throw error;
    }
  }

  Path getFile() {
    return file;
  }

  /** Opens the file for writing until {@link #close}. */
  void openChannel(OpenOption option) throws IOException {
    channels.add(LocalDirectory.openChannel(file, WRITE, option));
  }

  /** Returns false if the lock has another holder. */
  boolean tryLock() throws IOException {
    try {
      return channels.get(0).tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  /** Throws unless the path still leads to this file. Costs one {@code stat}. Thread-safe. */
  void verifyPath() throws IOException {
    Object currentKey;
    try {
      currentKey = readFileKey();
    } catch (IOException error) {
      throw new DirectoryUnavailableException(String.valueOf(file.getParent()), error);
    }
    if (!currentKey.equals(fileKey)) {
      // Waiting would not help: this is another node's directory, or a copy.
      throw new IOException(
          "%s has been replaced: fileKey=%s, expected %s".formatted(file, currentKey, fileKey));
    }
  }

  private Object readFileKey() throws IOException {
    return Objects.requireNonNull(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels) {
      channel.close();
    }
  }
}
