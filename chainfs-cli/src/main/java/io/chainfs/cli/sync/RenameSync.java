package io.chainfs.cli.sync;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.sync.SourceHistory.Version;
import io.chainfs.cli.sync.SyncReport.Change;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ConcatTarget;
import io.chainfs.protocol.message.FileInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the copy of a renamed file. Before a copy is deleted or replaced, the source is asked for
 * the present path of its original, and the copy moves there. A rename's event only starts that
 * earlier. A moved copy is not trusted: the job of its new path verifies it. The copy of a concat's
 * source stays until that of the target has its bytes.
 */
record RenameSync(EntrySync.Context context, Destination destination, Job job) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RenameSync.class);
  private static final String TEMPORARY_PREFIX = ".chainfs-sync-";

  /** {@code path} is the relative path that the original of {@code copy} has now. */
  private record Move(FileStatus copy, String path, Version original) {}

  /** Returns whether {@code copy} was renamed because another copy needed its path. */
  static boolean hasTemporaryName(FileStatus copy) {
    return copy.getName().equals(TEMPORARY_PREFIX + copy.fileId());
  }

  /** Repeats the rename of {@code oldPath} to the job's path, as far as it still applies. */
  void repeatRename(String oldPath) throws IOException {
    try {
      FileStatus copy = EntrySync.findStatus(context.destinationRoot().resolve(oldPath));
      if (copy == null) {
        return;
      }
      // Without --delete, a copy loses its old name only to another file.
      boolean losesPath =
          context.options().delete
              || (!copy.directory()
                  && EntrySync.findStatus(context.sourceRoot().resolve(oldPath)) != null);
      if (losesPath && !(copy.directory() && renameDirectory(copy))) {
        visitMoves(copy, job.path(), this::moveCopy);
      }
    } catch (ChainFsException e) {
      LOGGER.debug("The job of oldPath={} repeats the rename", oldPath, e);
    }
  }

  /** Returns whether the file {@code copy} has moved to the present path of its original. */
  boolean moveFile(FileStatus copy) throws IOException {
    for (Move move : findMoves(List.of(copy), findOriginals(List.of(copy)))) {
      if (moveCopy(move)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the file {@code copy} has left its path, because the source has its bytes. */
  boolean preserveFile(FileStatus copy) throws IOException {
    Map<Long, FileInfo> originals = findOriginals(List.of(copy));
    List<Move> moves = findMoves(List.of(copy), originals);
    if (!moves.isEmpty()) {
      return moveCopy(moves.get(0));
    }
    if (findPendingConcat(List.of(copy), originals) == null) {
      return false;
    }
    submitJob(renameToTemporaryPath(copy));
    return true;
  }

  /**
   * Frees the path of {@code copy}. Only what the source lacks goes to the trash.
   *
   * @param replaced whether another entry needs the path
   * @throws PendingConcatException only if none does
   */
  void removeEntry(FileStatus copy, boolean replaced) throws IOException {
    try (DirectoryDeletions.Deletion deletion = context.deletions().startDeletion(copy.path())) {
      AtomicBoolean moved = new AtomicBoolean();
      PendingConcatException pending = visitMoves(copy, null, move -> moved.set(moveCopy(move)));
      if (moved.get() && !copy.directory()) {
        return;
      }
      if (pending == null) {
        context.history().checkUnchanged();
        deletion.finishDeletion(() -> deleteEntry(copy));
      } else if (replaced) {
        submitJob(renameToTemporaryPath(copy));
      } else {
        throw pending;
      }
    }
  }

  private boolean renameDirectory(FileStatus copy) throws IOException {
    RemotePath target = context.destinationRoot().resolve(job.path());
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(job.path()));
    if (original == null
        || context.history().getOriginalId(copy) != original.liveFileId()
        || (target.path() + "/").startsWith(copy.path() + "/")
        || findObstacle(target) != null) {
      return false;
    }
    renameEntry(copy, target);
    return true;
  }

  /**
   * Returns why a file of {@code root} must stay although it has no original, or null.
   *
   * @param renamedPath where an event has moved {@code root}, if one has
   */
  private @Nullable PendingConcatException visitMoves(
      FileStatus root, @Nullable String renamedPath, IoConsumer<Move> visitor) throws IOException {
    List<FileStatus> copies = new ArrayList<>();
    AtomicReference<@Nullable PendingConcatException> pending = new AtomicReference<>();
    IoConsumer<List<FileStatus>> batchVisitor =
        batch -> {
          Map<Long, FileInfo> originals = visitBatch(root, renamedPath, batch, visitor);
          if (renamedPath == null && pending.get() == null) {
            pending.set(findPendingConcat(batch, originals));
          }
          batch.clear();
        };
    IoConsumer<FileStatus> collector =
        copy -> {
          if (!copy.directory()) {
            copies.add(copy);
          }
          if (copies.size() == Limits.MAX_CONCAT_LOOKUPS) {
            batchVisitor.accept(copies);
          }
        };
    if (root.directory()) {
      new RemotePath(context.destinationRoot().client(), root.path())
          .visitTree(LengthMode.SEALED, collector);
    } else {
      copies.add(root);
    }
    batchVisitor.accept(copies);
    return pending.get();
  }

  /** Returns the originals of {@code copies}. */
  private Map<Long, FileInfo> visitBatch(
      FileStatus root,
      @Nullable String renamedPath,
      List<FileStatus> copies,
      IoConsumer<Move> visitor)
      throws IOException {
    Set<Long> movedIds = new HashSet<>();
    try {
      Map<Long, FileInfo> originals = findOriginals(copies);
      for (Move move : findMoves(copies, originals)) {
        visitor.accept(move);
        movedIds.add(move.copy().fileId());
      }
      // A destination below feature level 6 stores no origin IDs.
      for (FileStatus copy : copies) {
        if (renamedPath != null && !movedIds.contains(copy.fileId())) {
          String path = renamedPath + copy.path().substring(root.path().length());
          FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(path));
          if (original != null && context.history().isCopyOf(copy, new Version(original))) {
            visitor.accept(new Move(copy, path, new Version(original)));
          }
        }
      }
      return originals;
    } catch (PathNotFoundException e) {
      // A walk would ignore this error, and its directory would be deleted with the copy.
      throw FileCopy.createConflictError(root.path());
    }
  }

  /** Returns the originals that exist, by the file IDs of their copies. */
  private Map<Long, FileInfo> findOriginals(List<FileStatus> copies) throws IOException {
    Map<Long, FileInfo> originalsByCopyId = new HashMap<>();
    // The snapshot of a rollback keeps every byte, and a moved file could come under another
    // retention policy.
    if (!context.rollback()) {
      List<Long> originalIds = copies.stream().map(this::getOriginalId).toList();
      Map<Long, FileInfo> originals = context.history().findOriginals(originalIds);
      for (int index = 0; index < copies.size(); index++) {
        FileInfo original = originals.get(originalIds.get(index));
        if (original != null) {
          originalsByCopyId.put(copies.get(index).fileId(), original);
        }
      }
    }
    return originalsByCopyId;
  }

  /** Omits the copies whose originals are unknown, outside the tree, or at the same path. */
  private List<Move> findMoves(List<FileStatus> copies, Map<Long, FileInfo> originals) {
    List<Move> moves = new ArrayList<>();
    for (FileStatus copy : copies) {
      FileInfo original = originals.get(copy.fileId());
      String path = original == null ? "" : context.getRelativePath(original.getPath());
      if (original != null && !path.isEmpty() && !path.equals(getPath(copy))) {
        moves.add(new Move(copy, path, new Version(original)));
      }
    }
    return moves;
  }

  /**
   * Returns null if the mirror has the bytes that concats have taken from the originals of {@code
   * copies}. This follows the lookup of {@code originals}, so it knows why each other one is
   * absent.
   */
  private @Nullable PendingConcatException findPendingConcat(
      List<FileStatus> copies, Map<Long, FileInfo> originals) throws IOException {
    Map<Long, FileStatus> orphans = new HashMap<>();
    for (FileStatus copy : copies) {
      long originalId = getOriginalId(copy);
      if (originalId != 0 && !originals.containsKey(copy.fileId()) && !context.rollback()) {
        orphans.put(originalId, copy);
      }
    }
    try {
      for (ConcatTarget target :
          context.history().findConcatTargets(List.copyOf(orphans.keySet()))) {
        String path = target.hasFile() ? context.getRelativePath(target.getFile().getPath()) : null;
        if (path == null || !isMirrored(target, path)) {
          return new PendingConcatException(
              requireNonNull(orphans.get(target.getSourceFileId())).path(), path);
        }
      }
      return null;
    } catch (PathNotFoundException e) {
      // A walk would ignore this error.
      throw FileCopy.createConflictError(copies.get(0).path());
    }
  }

  /** Also returns true if the destination's retention policy excludes {@code target}. */
  private boolean isMirrored(ConcatTarget target, String path) throws IOException {
    RemotePath copyPath = context.destinationRoot().resolve(path);
    Version version = new Version(target.getFile());
    FileStatus copy = EntrySync.findStatus(copyPath);
    if (copy != null) {
      return context.history().isCopyOf(copy, version)
          && destination.getLength(copy) >= target.getEndOffset();
    }
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(path));
    return original != null
        && original.liveFileId() == version.fileId()
        && context.destinationState().isExpired(copyPath, original);
  }

  /** Returns 0 if the original is unknown. */
  private long getOriginalId(FileStatus copy) {
    return findLog(copy)
        .map(FileCopy::getOriginalFileId)
        .orElseGet(() -> context.history().getOriginalId(copy));
  }

  private Optional<FileCopy> findLog(FileStatus copy) {
    return context
        .logs()
        .findCopy(getPath(copy))
        .filter(log -> log.getOutput().getFileId() == copy.fileId());
  }

  private String getPath(FileStatus copy) {
    String root = context.destinationRoot().path();
    return copy.path().substring(root.equals("/") ? 0 : root.length());
  }

  /** Returns false if the new path already has a copy that is at least as complete. */
  private boolean moveCopy(Move move) throws IOException {
    RemotePath target = context.destinationRoot().resolve(move.path());
    FileStatus obstacle = findObstacle(target);
    if (obstacle != null && isSuccessor(obstacle, move)) {
      return false;
    }
    String temporaryPath = null;
    try {
      if (obstacle != null) {
        temporaryPath = removeObstacle(obstacle, move);
      }
      renameEntry(move.copy(), target);
    } finally {
      submitJob(move.path());
      if (temporaryPath != null) {
        submitJob(temporaryPath);
      }
    }
    return true;
  }

  /** Returns the entry at {@code target}, or the file that has the path of an ancestor. */
  private @Nullable FileStatus findObstacle(RemotePath target) throws IOException {
    FileStatus entry = EntrySync.findStatus(target);
    for (RemotePath ancestor = target; entry == null; ) {
      ancestor = ancestor.getParent();
      entry = EntrySync.findStatus(ancestor);
      if (entry != null && entry.directory()) {
        return null;
      }
    }
    return entry;
  }

  private boolean isSuccessor(FileStatus other, Move move) throws IOException {
    boolean otherCurrent = context.history().isCopyOf(other, move.original());
    if (!getPath(other).equals(move.path())
        || (!otherCurrent && getOriginalId(other) != move.original().fileId())) {
      return false;
    }
    return otherCurrent == context.history().isCopyOf(move.copy(), move.original())
        ? destination.getLength(other) >= destination.getLength(move.copy())
        : otherCurrent;
  }

  /** Returns the temporary path that {@code obstacle} has got if it is still needed, or null. */
  private @Nullable String removeObstacle(FileStatus obstacle, Move move) throws IOException {
    // The obstacle is newer than the lookup, so it may be the right copy by now.
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(move.path()));
    if (original == null || original.liveFileId() != move.original().fileId()) {
      throw FileCopy.createConflictError(obstacle.path());
    }
    if (obstacle.directory() && !context.options().delete) {
      throw EntrySync.createDirectoryReplacementError(obstacle.path());
    }
    try (DirectoryDeletions.Deletion deletion =
        context.deletions().startDeletion(obstacle.path())) {
      AtomicBoolean needed = new AtomicBoolean();
      PendingConcatException pending = visitMoves(obstacle, null, other -> needed.set(true));
      context.history().checkUnchanged();
      if (!needed.get() && pending == null) {
        deletion.finishDeletion(() -> deleteEntry(obstacle));
        return null;
      }
    }
    return renameToTemporaryPath(obstacle);
  }

  private String renameToTemporaryPath(FileStatus copy) throws IOException {
    String path = getPath(copy);
    String temporaryPath =
        path.substring(0, path.lastIndexOf('/') + 1) + TEMPORARY_PREFIX + copy.fileId();
    renameEntry(copy, context.destinationRoot().resolve(temporaryPath));
    return temporaryPath;
  }

  private void renameEntry(FileStatus copy, RemotePath target) throws IOException {
    context.history().checkUnchanged();
    // The takeover refuses a file that an application writes.
    FileStatus entry =
        (copy.open() && findLog(copy).isEmpty()) ? destination.recoverFile(copy) : copy;
    context.deletions().runRename(target.path(), () -> destination.renameEntry(entry, target));
    context.report().recordChange(Change.RENAME, target);
  }

  private void deleteEntry(FileStatus copy) throws IOException {
    destination.deleteEntry(copy.open() ? destination.recoverFile(copy) : copy);
    context.report().recordChange(Change.DELETE, copy.path());
  }

  private void submitJob(String path) {
    long changeNanos = context.scheduler().getChangeNanos(job.path());
    context.scheduler().submit(new Job(path, Job.Pool.LIVE, changeNanos));
  }
}
