package io.chainfs.cli.transfer;

import io.chainfs.cli.support.VisitedSet;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One walk of a local tree, parents first, through symbolic links. An entry that moves from the
 * unlisted to the listed part is in no listing, so the tree is listed again until no directory has
 * changed during a pass. A directory's time does not tell a creation from a rename, so two further
 * passes without a trace of a rename also suffice, if no entry has left a directory during the
 * last.
 */
final class LocalTreeWalk extends SimpleFileVisitor<Path> {
  /** Receives each directory and file. */
  interface Visitor {
    void visitEntry(Path path, BasicFileAttributes attributes) throws IOException;
  }

  private static final int MAX_PASS_COUNT = 8;

  /** Above the kernel's clock tick, within which two changes of a directory get one time. */
  private static final Duration TIME_RESOLUTION = Duration.ofMillis(20);

  private final Path root;
  private final Consumer<IOException> errorReporter;
  private final Visitor visitor;
  private final VisitedSet fileKeys = new VisitedSet();
  private final VisitedSet pathHashes = new VisitedSet();
  private final Set<Path> renamedPaths = new HashSet<>();
  private final Map<Path, FileTime> changeTimes = new HashMap<>();
  private final FileTime startTime = FileTime.from(Instant.now().minus(TIME_RESOLUTION));
  private final RemovalWatch removals = new RemovalWatch();

  /** The directories of this pass that {@link #removals} has not watched since its start. */
  private final Set<Path> unwatchedDirectories = new HashSet<>();

  private FileTime passStartTime = startTime;
  private int pass;
  private boolean failed;
  private boolean renameSeen;

  LocalTreeWalk(Path root, Consumer<IOException> errorReporter, Visitor visitor) {
    this.root = root;
    this.errorReporter = errorReporter;
    this.visitor = visitor;
  }

  void visitTree() throws IOException {
    try (removals) {
      int lastRenamePass = 1;
      for (pass = 1; pass <= MAX_PASS_COUNT; pass++) {
        changeTimes.clear();
        unwatchedDirectories.clear();
        renameSeen = false;
        passStartTime = FileTime.from(Instant.now().minus(TIME_RESOLUTION));
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, this);
        lastRenamePass = renameSeen ? pass : lastRenamePass;
        if (failed || areDirectoriesUnchanged(changeTimes.keySet())) {
          return;
        }
        if (pass > 1
            && !removals.pollRemovals()
            && pass >= lastRenamePass + 2
            && areDirectoriesUnchanged(unwatchedDirectories)
            && unwatchedDirectories.stream().allMatch(this::predatesPass)) {
          return;
        }
        fileKeys.finishPass();
        pathHashes.finishPass();
      }
    }
    errorReporter.accept(
        new IOException(root + " changed during every listing, and an entry may have been missed"));
  }

  /** The directory is open, but has not been read yet. */
  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
      throws IOException {
    try {
      LocalFiles.checkEncoding(directory);
      if (pass > 1 && !removals.watchDirectory(directory)) {
        unwatchedDirectories.add(directory);
      }
      FileTime changeTime = readChangeTime(directory);
      if (Duration.between(changeTime.toInstant(), Instant.now()).abs().compareTo(TIME_RESOLUTION)
          < 0) {
        LockSupport.parkNanos(TIME_RESOLUTION.toNanos());
      }
      changeTimes.put(directory, changeTime);
    } catch (IOException e) {
      visitFileFailed(directory, e);
      return FileVisitResult.SKIP_SUBTREE;
    }
    return visitEntry(directory, attributes);
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
    // A pipe or device is read only if it is named explicitly.
    return attributes.isRegularFile() || file.equals(root)
        ? visitEntry(file, attributes)
        : visitFileFailed(file, new IOException(file + " is not a regular file"));
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException error) {
    failed = true;
    errorReporter.accept(error);
    return FileVisitResult.CONTINUE;
  }

  static IOException createReplacedError(Path path) {
    return new IOException(path + " was replaced or moved during its listing");
  }

  private FileVisitResult visitEntry(Path path, BasicFileAttributes attributes) throws IOException {
    long fileKey = VisitedSet.hashText(String.valueOf(attributes.fileKey()));
    long pathHash = VisitedSet.hashText(path.toString());
    if (fileKeys.contains(fileKey)) {
      if (!pathHashes.contains(pathHash)) {
        renameSeen |= renamedPaths.add(path);
      }
      return FileVisitResult.CONTINUE;
    }
    renameSeen |= attributes.lastModifiedTime().compareTo(startTime) < 0;
    // The copy of a renamed parent has the old name, so the entry would end up in a second one.
    if (pathHashes.contains(pathHash) || renamedPaths.contains(path.getParent())) {
      visitFileFailed(path, createReplacedError(path));
      return FileVisitResult.SKIP_SUBTREE;
    }
    fileKeys.add(fileKey);
    pathHashes.add(pathHash);
    visitor.visitEntry(path, attributes);
    return FileVisitResult.CONTINUE;
  }

  private boolean predatesPass(Path directory) {
    return changeTimes.getOrDefault(directory, passStartTime).compareTo(passStartTime) < 0;
  }

  private boolean areDirectoriesUnchanged(Set<Path> directories) throws IOException {
    try {
      for (Path directory : directories) {
        if (!readChangeTime(directory).equals(changeTimes.get(directory))) {
          return false;
        }
      }
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static FileTime readChangeTime(Path directory) throws IOException {
    return (FileTime) Files.getAttribute(directory, "unix:ctime");
  }
}
