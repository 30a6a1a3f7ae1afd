package io.chainfs.cli.sync;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.sync.SyncReport.Change;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a rename in the destination, so that a rotated log is not copied again. The event is only
 * a hint: a file moves if it is provably a prefix of the source's file at the new path.
 */
record RenameSync(EntrySync.Context context, Destination destination, Job job) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RenameSync.class);

  /**
   * A job can notice that a log has left its path before the event arrives. Returns true if the log
   * is elsewhere in the tree; {@code job} is then repeated after the rename.
   */
  boolean submitRename(FileCopy log) throws IOException {
    String newPath;
    try (ChainFsInputStream input = context.sourceRoot().client().open(log.getOriginalFileId())) {
      newPath = context.getRelativePath(input.getPath());
    } catch (PathNotFoundException | PermissionDeniedException e) {
      return false;
    }
    if (newPath.isEmpty() || newPath.equals(job.path())) {
      return false;
    }
    context
        .scheduler()
        .submit(new Job(newPath, Job.Pool.LIVE, true, job.changeNanos(), job.path()));
    context.scheduler().submit(job.withPool(Job.Pool.LIVE));
    return true;
  }

  /** The job is ordered with the other jobs of {@code oldPath}. */
  void moveCopies(String oldPath) throws IOException {
    String newPath = job.path();
    RemotePath oldRoot = context.destinationRoot().resolve(oldPath);
    try {
      Optional<FileCopy> log = context.logs().findCopy(oldPath);
      if (log.isPresent()) {
        moveLog(log.get(), oldPath, newPath);
      } else {
        oldRoot.visitTree(
            LengthMode.SEALED,
            copy -> moveFile(copy, newPath + copy.path().substring(oldRoot.path().length())));
      }
    } catch (ChainFsException e) {
      LOGGER.debug("The files of {} are copied instead of renamed", oldRoot, e);
      context.closeLog(oldPath);
    }
  }

  private void moveLog(FileCopy log, String oldPath, String newPath) throws IOException {
    RemotePath copyPath = context.destinationRoot().resolve(oldPath);
    FileStatus copy = EntrySync.findStatus(copyPath);
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(newPath));
    context.closeLog(oldPath);
    if (copy != null && original != null && log.isCurrentCopy(original, copy)) {
      renameCopy(log.verifyCopy(copyPath.client(), copyPath.path()), newPath);
    }
  }

  private void moveFile(FileStatus copy, String newPath) throws IOException {
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(newPath));
    if (original != null && context.history().isVerifiedPrefix(copy, original)) {
      renameCopy(copy, newPath);
    }
  }

  private void renameCopy(FileStatus copy, String newPath) throws IOException {
    RemotePath target = context.destinationRoot().resolve(newPath);
    context.history().checkUnchanged();
    if (newPath.equals(job.path())) {
      context.closeLog(newPath);
    }
    destination.renameFile(copy, target);
    context.report().recordChange(Change.RENAME, target);
  }
}
