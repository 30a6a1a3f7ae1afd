package io.chainfs.metadata.kv;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File operations of a metadata member. Completed writes survive a power loss. */
public final class DurableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

  private DurableFiles() {}

  /** Syncs a file or a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Creates the directory and its missing ancestors, and syncs their directory entries. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      sync(getParent(directory));
    }
  }

  /**
   * Creates the directory if it is absent, and denies other users access: it holds the token key.
   */
  public static void createPrivateDirectory(Path directory) throws IOException {
    createDirectories(directory);
    try {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (FileSystemException e) {
      // A mount point may belong to another user. What is created below it is private.
      LOG.warn("Cannot set mode 0700: {}", e.getMessage());
    }
  }

  public static void createPrivateFile(Path file) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Atomically replaces the content of {@code file}. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    // Another thread may be replacing another file of the directory.
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".replacement.tmp");
    Files.deleteIfExists(temporaryFile);
    createPrivateFile(temporaryFile);
    Files.write(temporaryFile, content);
    publish(temporaryFile, file);
  }

  /** Syncs a file, or a directory and its files, and then renames it atomically. */
  public static void publish(Path source, Path target) throws IOException {
    for (Path file : listDirectory(source)) {
      sync(file);
    }
    sync(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    sync(getParent(target));
  }

  /** Does not sync, and follows no symbolic link. {@code path} may be absent. */
  public static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path entry : listDirectory(path)) {
        deleteTree(entry);
      }
    }
    Files.deleteIfExists(path);
  }

  /** Unlike {@link Files#exists}, fails if {@code path} cannot be examined. */
  public static boolean exists(Path path) throws IOException {
    return readAttributes(path).isPresent();
  }

  /** Returns the sorted entries, or none if {@code directory} is known to be absent or a file. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    if (readAttributes(directory).filter(BasicFileAttributes::isDirectory).isEmpty()) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Returns fewer than {@code maxBytes} only at the end of the file. */
  public static byte[] readRange(Path file, long offset, int maxBytes) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      return input.readNBytes(maxBytes);
    }
  }

  private static Optional<BasicFileAttributes> readAttributes(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
