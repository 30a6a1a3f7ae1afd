package io.chainfs.cli.sync;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.sync.SyncReport.Change;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a rename in the destination, so that a rotated log is not copied again. The event is only
 * a hint: a file moves if it is provably a prefix of the source's file at the new path.
 */
record RenameSync(EntrySync.Context context, Destination destination) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RenameSync.class);

  /** The caller's job must be ordered with the jobs of both paths. */
  void moveCopies(String oldPath, String newPath) throws IOException {
    RemotePath oldRoot = context.destinationRoot().resolve(oldPath);
    try {
      Optional<FileCopy> replacedLog = context.logs().findCopy(newPath);
      if (replacedLog.isPresent()) {
        closeLog(newPath, replacedLog.get());
      }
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
    }
  }

  private void moveLog(FileCopy log, String oldPath, String newPath) throws IOException {
    RemotePath copyPath = context.destinationRoot().resolve(oldPath);
    FileStatus copy = EntrySync.findStatus(copyPath);
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(newPath));
    if (copy != null && original != null && log.connects(original, copy)) {
      closeLog(oldPath, log);
      renameCopy(log.verifyCopy(copyPath.client(), copyPath.path()), newPath);
    }
  }

  private void moveFile(FileStatus copy, String newPath) throws IOException {
    FileStatus original = EntrySync.findStatus(context.sourceRoot().resolve(newPath));
    if (original != null && context.history().isVerifiedPrefix(copy, original)) {
      renameCopy(copy, newPath);
    }
  }

  private void closeLog(String path, FileCopy log) throws IOException {
    context.logs().stopLog(path);
    EntrySync.closeOutput(context, log.getOutput());
  }

  private void renameCopy(FileStatus copy, String newPath) throws IOException {
    RemotePath target = context.destinationRoot().resolve(newPath);
    context.history().checkUnchanged();
    destination.renameFile(copy, target);
    context.report().recordChange(Change.RENAME, target);
  }
}
