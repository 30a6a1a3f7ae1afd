package io.chainfs.cli.transfer;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.support.FileModes;
import io.chainfs.cli.support.IoConsumer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/**
 * Checks local names, and writes downloaded files, with the modes and the handling of links that
 * {@code cp} has.
 */
final class LocalFiles {
  private LocalFiles() {}

  /** Java replaces undecodable bytes of a name with U+FFFD, after which it names no file. */
  static void checkEncoding(String path) throws IOException {
    if (path.indexOf(0xfffd) >= 0 && !Files.exists(Path.of(path))) {
      throw createEncodingError(path);
    }
  }

  /** Checks an entry of a listing, which still has its original bytes. */
  static void checkEncoding(Path entry) throws IOException {
    checkEncoding(entry.toString());
    if (!Path.of(entry.toString()).equals(entry)) {
      throw createEncodingError(entry.toString());
    }
  }

  private static IOException createEncodingError(String path) {
    return new IOException(
        "%s: the name is not valid %s; rename it or select its encoding with LC_ALL"
            .formatted(path, System.getProperty("native.encoding")));
  }

  /** Removes the bits of the group and of others that {@code source} lacks. */
  static int limitMode(int mode, Path source) throws IOException {
    return mode & (0700 | (int) Files.getAttribute(source, "unix:mode"));
  }

  /** Creates a directory with {@code mode} less the umask. Its owner has full access. */
  static void createDirectory(Path directory, int mode) throws IOException {
    Files.createDirectory(directory, createModeAttribute(mode | 0700));
  }

  /**
   * Has {@code writer} fill a temporary file, which then becomes the content of {@code
   * destination}. A new file gets {@code mode} less the umask. An existing one keeps its mode,
   * owner, group and links.
   */
  static void writeFile(
      Path destination, int mode, boolean overwrite, IoConsumer<OutputStream> writer)
      throws IOException {
    if (Files.exists(destination) && !Files.isRegularFile(destination)) {
      // A rename would replace a device or a pipe instead of writing to it.
      try (OutputStream output = Files.newOutputStream(destination, StandardOpenOption.WRITE)) {
        writer.accept(output);
      }
      return;
    }
    boolean exists = Files.exists(destination, LinkOption.NOFOLLOW_LINKS);
    if (exists && !overwrite) {
      throw TransferCommand.createExistsError(destination);
    }
    if (exists && !Files.exists(destination)) {
      throw new IOException(destination + " is a dangling symbolic link");
    }
    Path target = exists ? destination.toRealPath() : destination;
    PartialFile partialFile =
        new PartialFile(target.resolveSibling(TransferCommand.createTemporaryName()));
    try (Cleanup unused = Cleanup.register(partialFile)) {
      try (OutputStream output =
          partialFile.createOutput(createModeAttribute(exists ? 0600 : mode))) {
        writer.accept(output);
      }
      partialFile.publishContent(
          temporaryFile -> {
            if (exists && !copyAttributes(target, temporaryFile)) {
              overwriteInPlace(temporaryFile, target);
            } else if (overwrite) {
              Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            } else {
              Files.move(temporaryFile, target);
            }
          });
    } catch (AccessDeniedException e) {
      throw new IOException(destination + ": permission denied", e);
    }
  }

  /** Extends {@code target} first, so that a full disk leaves its old content. */
  private static void overwriteInPlace(Path source, Path target) throws IOException {
    try (FileChannel input = FileChannel.open(source);
        FileChannel output = FileChannel.open(target, StandardOpenOption.WRITE)) {
      long oldLength = output.size();
      try {
        copyRange(input, output, oldLength, input.size());
      } catch (IOException e) {
        output.truncate(oldLength);
        throw e;
      }
      copyRange(input, output, 0, Math.min(oldLength, input.size()));
      output.truncate(input.size());
    }
  }

  private static void copyRange(
      FileChannel input, FileChannel output, long startOffset, long endOffset) throws IOException {
    for (long offset = startOffset; offset < endOffset; ) {
      offset += input.transferTo(offset, endOffset - offset, output.position(offset));
    }
  }

  /**
   * Returns false if {@code replacement} cannot get the hard links, ownership or ACL of {@code
   * file}.
   */
  private static boolean copyAttributes(Path file, Path replacement) throws IOException {
    if ((int) Files.getAttribute(file, "unix:nlink") > 1) {
      return false;
    }
    try {
      for (String name : List.of("unix:uid", "unix:gid")) {
        Files.setAttribute(replacement, name, Files.getAttribute(file, name));
      }
      if (!copyAcl(file, replacement)) {
        return false;
      }
      // Clears the setuid and setgid bits.
      Files.setPosixFilePermissions(replacement, Files.getPosixFilePermissions(file));
      return true;
    } catch (FileSystemException e) {
      return false;
    }
  }

  /** Java has no API for POSIX ACLs. This also removes one that {@code replacement} inherited. */
  private static boolean copyAcl(Path file, Path replacement) throws IOException {
    Process process =
        new ProcessBuilder(
                "cp",
                "--attributes-only",
                "--preserve=mode",
                "--",
                file.toString(),
                replacement.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    return process.onExit().join().exitValue() == 0;
  }

  private static FileAttribute<Set<PosixFilePermission>> createModeAttribute(int mode) {
    return PosixFilePermissions.asFileAttribute(
        PosixFilePermissions.fromString(FileModes.formatPermissions(mode)));
  }
}
