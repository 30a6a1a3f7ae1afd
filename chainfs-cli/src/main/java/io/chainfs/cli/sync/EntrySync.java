package io.chainfs.cli.sync;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.sync.SourceHistory.Version;
import io.chainfs.cli.sync.SyncReport.Change;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsObjects;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Job}: reads the destination's entry, then the source's, checks the source's
 * history, and only then changes the destination. In that order a copy that is longer than its
 * original is no prefix of it.
 */
final class EntrySync {
  private static final long MAX_SMALL_TRANSFER_BYTES = 8 << 20;
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);

  /** One member's length can briefly be below that which another sync has learned from all. */
  private static final Duration LONGER_COPY_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration READ_ONLY_DIRECTORY_DELAY = Duration.ofMillis(100);

  /** Lets the jobs of a rotation move another copy to a path, before that is copied again. */
  private static final Duration FREED_PATH_DELAY = Duration.ofMillis(100);

  /**
   * What all jobs share.
   *
   * @param rollback whether the source is a snapshot of the destination
   * @param openOutputs the streams that a signal closes
   */
  record Context(
      RemotePath sourceRoot,
      RemotePath destinationRoot,
      SyncOptions options,
      boolean rollback,
      SourceHistory history,
      DestinationState destinationState,
      DirectoryDeletions deletions,
      JobScheduler scheduler,
      OpenLogs logs,
      Set<ChainFsOutputStream> openOutputs,
      SyncReport report) {
    /**
     * Returns the path of a job for a path of the source. Any other path gives that of the root.
     */
    String getRelativePath(String path) {
      String prefix = sourceRoot.path().equals("/") ? "" : sourceRoot.path();
      return path.startsWith(prefix + "/") && !path.equals("/")
          ? path.substring(prefix.length())
          : "";
    }

    /** A stream that fails leaves its file open, and the next job recovers it. */
    void closeOutput(ChainFsOutputStream output) throws IOException {
      try {
        output.close();
      } finally {
        openOutputs.remove(output);
      }
    }
  }

  private final Context context;
  private final SyncOptions options;
  private final SourceHistory history;
  private final Destination destination;
  private final RenameSync renames;
  private final Job job;
  private final RemotePath sourcePath;
  private final RemotePath copyPath;

  /** Known once the source is open, because a status has only their digest. */
  private @Nullable Map<String, String> objectHeaders;

  private boolean originalAbsent;

  EntrySync(Context context, Job job) {
    this.context = context;
    this.job = job;
    options = context.options();
    history = context.history();
    destination = new Destination(context.destinationRoot());
    renames = new RenameSync(context, destination, job);
    sourcePath = context.sourceRoot().resolve(job.path());
    copyPath = context.destinationRoot().resolve(job.path());
  }

  void runJob() throws IOException {
    try {
      if (job.previousPath() != null) {
        renames.repeatRename(job.previousPath());
      }
      syncEntry();
    } finally {
      // A change of an entry changes the modification time of its directory.
      if (!job.path().isEmpty() && !options.dryRun) {
        String parent = job.path().substring(0, job.path().lastIndexOf('/'));
        // An earlier job may have recreated the parent of an absent entry after its deletion.
        long changeNanos =
            originalAbsent ? context.scheduler().getChangeNanos(job.path()) : Job.NO_CHANGE;
        context.scheduler().submit(new Job(parent, Job.Pool.SCAN, false, changeNanos, null));
      }
    }
  }

  /** Returns null also if an ancestor is a file. */
  static @Nullable FileStatus findStatus(RemotePath path) throws IOException {
    try {
      return path.findStatus().orElse(null);
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.NOT_A_DIRECTORY) {
        return null;
      }
      throw e;
    }
  }

  static IOException createDirectoryReplacementError(String path) {
    return new IOException("replacing the directory %s with a file needs --delete".formatted(path));
  }

  private void syncEntry() throws IOException {
    FileStatus copy = findStatus(copyPath);
    FileStatus original = findStatus(sourcePath);
    originalAbsent = original == null;
    Optional<FileCopy> log = context.logs().findCopy(job.path());
    if (log.isPresent()) {
      if (original != null && copy != null && log.get().isCurrentCopy(original, copy)) {
        copyFile(original, copy, log.get());
        return;
      }
      // Below feature level 6, only the log knows the original of its copy.
      if (copy != null && !copy.directory() && (original != null || options.delete)) {
        renames.moveFile(copy);
      }
      closeLog(log.get());
      syncEntry();
    } else if (original == null) {
      history.checkUnchanged();
      if (copy != null && isDeletable(copy)) {
        deleteCopy(copy, /* replaced= */ false);
      }
    } else if (original.directory()) {
      syncDirectory(original, copy);
    } else {
      syncFile(original, copy);
    }
  }

  private boolean isDeletable(FileStatus copy) {
    return options.delete || RenameSync.hasTemporaryName(copy);
  }

  /** This job takes over the flushes that the log may lack. */
  private void stopLog() {
    context.scheduler().addChange(job.path(), context.logs().getChangeNanos(job.path()));
    context.logs().stopLog(job.path());
  }

  private void closeLog(FileCopy log) throws IOException {
    stopLog();
    try {
      context.closeOutput(log.getOutput());
    } catch (LeaseLostException e) {
      // The copy has moved or was deleted, and the job of its new path has taken it over.
    }
  }

  private void syncDirectory(FileStatus original, @Nullable FileStatus oldCopy) throws IOException {
    FileStatus copy = oldCopy;
    boolean absent = copy == null || !copy.directory();
    if (absent) {
      history.checkUnchanged();
      if (copy != null) {
        deleteCopy(copy, /* replaced= */ true);
      }
      if (!options.dryRun) {
        destination.createDirectory(copyPath.path());
      }
      context.report().recordChange(Change.CREATE, copyPath);
      copy = options.dryRun ? null : findStatus(copyPath);
    }
    int access = Destination.OWNER_DIRECTORY_ACCESS;
    if (!job.recursive()
        && (original.mode() & access) != access
        && context.scheduler().hasJobsBelow(job.path())) {
      // Those jobs may need write access.
      context.scheduler().submitAfter(READ_ONLY_DIRECTORY_DELAY, job);
    } else if (copy != null) {
      if (job.path().isEmpty()) {
        // A sync from another cluster may have taken the destination over.
        history.checkDestination(copy, options.confirmation);
      }
      boolean keyChanged = syncDirectoryKey(original, copy);
      if (keyChanged && !absent) {
        context.report().recordChange(Change.ATTRIBUTES, copyPath);
      }
      syncAttributes(
          original, copy, history.getDirectoryTag(), job.recursive() && !absent && !keyChanged);
    }
    if (job.recursive() || absent) {
      compareEntries(!absent);
    }
  }

  /** Copies what S3 stores for a key with a final slash. Returns whether that has changed. */
  private boolean syncDirectoryKey(FileStatus original, FileStatus copy) throws IOException {
    if (original.headerDigest().equals(copy.headerDigest()) || copy.path().equals("/")) {
      return false;
    }
    FileInfo key = sourcePath.client().getObjects().getFile(sourcePath.path());
    history.checkUnchanged();
    return options.dryRun
        || destination.setDirectoryKey(copy, key.hasObject() ? key.getObject() : null);
  }

  private void compareEntries(boolean listCopies) throws IOException {
    Map<String, FileStatus> copies = new HashMap<>();
    if (listCopies) {
      copyPath.visitEntries(LengthMode.SEALED, copy -> copies.put(copy.getName(), copy));
    }
    sourcePath.visitEntries(
        LengthMode.SEALED,
        original -> {
          FileStatus copy = copies.remove(original.getName());
          if (copy == null
              || !hasEqualContent(original, copy)
              || !hasEqualAttributes(original, copy)
              || !original.headerDigest().equals(copy.headerDigest())
              || lacksOriginId(original, copy)) {
            submitChild(original.getName(), original.open() ? Job.Pool.LIVE : Job.Pool.SCAN);
          }
        });
    // Each of these jobs looks its name up in the source again.
    copies.values().stream()
        .filter(this::isDeletable)
        .forEach(copy -> submitChild(copy.getName(), Job.Pool.SCAN));
  }

  private void submitChild(String name, Job.Pool pool) {
    long changeNanos = context.scheduler().getChangeNanos(job.path());
    context.scheduler().submit(new Job(job.path() + "/" + name, pool, changeNanos));
  }

  private void syncFile(FileStatus original, @Nullable FileStatus oldCopy) throws IOException {
    FileStatus copy = oldCopy;
    if (copy != null && hasEqualContent(original, copy)) {
      if (!hasEqualAttributes(original, copy)
          || !original.headerDigest().equals(copy.headerDigest())) {
        objectHeaders = readHeaders(sourcePath, original);
      }
      syncAttributes(original, copy, copy.originTag(), true);
      return;
    }
    if (context.rollback() && context.destinationState().isExpired(copyPath, original)) {
      throw new IOException(
          "cannot roll back %s: its directory's retention policy would expire it at once; change that policy with 'chainfs retention set'"
              .formatted(copyPath));
    }
    if (copy == null && context.destinationState().isExpired(copyPath, original)) {
      context.report().recordChange(Change.EXPIRED, copyPath);
      return;
    }
    if (copy != null && copy.directory()) {
      history.checkUnchanged();
      if (!options.delete) {
        throw createDirectoryReplacementError(copyPath.path());
      }
      deleteCopy(copy, /* replaced= */ true);
      copy = null;
    } else if (copy != null
        && !options.dryRun
        && history.getOriginalId(copy) != original.liveFileId()
        && renames.preserveFile(copy)) {
      context.scheduler().submitAfter(FREED_PATH_DELAY, getRemainingJob(job.pool()));
      return;
    } else if (copy != null && copy.open() && !options.dryRun) {
      history.checkUnchanged();
      copy = recoverCopy(original, copy);
    } else if (copy != null && copy.open()) {
      copy = copyPath.client().getStatus(copyPath.path());
    }
    copyFile(original, copy, null);
  }

  /** The takeover raises the edit count, but proves that the last writer was a sync. */
  private FileStatus recoverCopy(FileStatus original, FileStatus openCopy) throws IOException {
    FileStatus copy = destination.recoverFile(openCopy);
    Version version = new Version(original);
    if (history.isVerifiedPrefix(copy, version) || !history.isCopyOf(copy, version)) {
      return copy;
    }
    long tag = history.computeUnsealedTag(version, copy);
    destination.setAttributes(copy, new FileAttributes(null, null, null, null, null, tag));
    FileStatus tagged = findStatus(copyPath);
    if (tagged == null || tagged.fileId() != copy.fileId() || tagged.open()) {
      throw FileCopy.createConflictError(copyPath.path());
    }
    return tagged;
  }

  private Job getRemainingJob(Job.Pool pool) {
    return new Job(job.path(), pool, context.scheduler().getChangeNanos(job.path()));
  }

  /** {@code log} is the running copy of an open log, if there is one. */
  private void copyFile(FileStatus original, @Nullable FileStatus copy, @Nullable FileCopy log)
      throws IOException {
    long openNanos = System.nanoTime();
    ChainFsInputStream input = FileCopy.openVersion(sourcePath.client(), original);
    objectHeaders = ChainFsObjects.getHeaders(input);
    boolean inputTransferred = false;
    try {
      long knownLength =
          log != null
              ? log.getLength()
              : copy != null && isTrusted(copy, original) ? copy.length() : 0;
      long flushedLength = input.getLength();
      if (flushedLength - knownLength > MAX_SMALL_TRANSFER_BYTES && job.pool() != Job.Pool.BULK) {
        context.scheduler().submit(getRemainingJob(Job.Pool.BULK));
        return;
      }
      boolean finished = !input.isWriterUnfinished();
      awaitReplicatedLength(input, flushedLength, REPLICATION_TIMEOUT);
      FileCopy transfer = log;
      if (transfer == null) {
        transfer = startTransfer(original, copy, input, finished);
      } else {
        history.checkUnchanged();
        stopLog();
      }
      long length = input.getReplicatedLength();
      if (transfer != null) {
        inputTransferred = runTransfer(original, transfer, input, finished, openNanos);
      }
      if (length < flushedLength) {
        throw createUnreplicatedError(length, flushedLength);
      }
    } finally {
      if (!inputTransferred) {
        input.close();
      }
    }
  }

  /** Makes the copy a prefix of {@code input}. Returns null if that has completed the job. */
  private @Nullable FileCopy startTransfer(
      FileStatus original, @Nullable FileStatus oldCopy, ChainFsInputStream input, boolean finished)
      throws IOException {
    FileStatus copy = oldCopy;
    Change change =
        copy == null
            ? Change.CREATE
            : isPrefix(copy, original, input) ? Change.APPEND : Change.REPLACE;
    history.checkUnchanged();
    long length = input.getReplicatedLength();
    long keptLength = copy != null && change == Change.APPEND ? copy.length() : 0;
    boolean contentEqual = change == Change.APPEND && keptLength == length;
    if (copy == null && !options.dryRun) {
      FileCopy transfer =
          createTransfer(original, destination.createFile(copyPath.path(), original), 0);
      context.report().recordChange(change, copyPath);
      return transfer;
    }
    if (!contentEqual) {
      context.report().recordChange(change, copyPath);
      if (options.dryRun) {
        context.report().addCopiedBytes(length - keptLength);
        return null;
      }
    }
    requireNonNull(copy);
    if (change == Change.REPLACE) {
      try (StagedFile replacement = destination.replaceFile(copy, original)) {
        FileCopy transfer = new FileCopy(original, replacement.getOutput(), 0, context.report());
        transfer.copyBytes(input, length);
        replacement.publish(/* keepAttributes= */ false);
        copy = transfer.verifyCopy(copyPath.client(), copyPath.path());
      }
    }
    if (copy.length() == length && (finished || !options.follow)) {
      finishCopy(original, copy, input, finished, contentEqual);
      return null;
    }
    if (!hasEqualPermissions(original, copy)) {
      // The new bytes may be more private than those of the copy.
      syncAttributes(original, copy, copy.originTag(), copy.modificationTime(), false);
    }
    return createTransfer(original, destination.appendFile(copy), copy.truncationCount());
  }

  private FileCopy createTransfer(
      FileStatus original, ChainFsOutputStream output, long truncationCount) {
    context.openOutputs().add(output);
    return new FileCopy(original, output, truncationCount, context.report());
  }

  /** Returns whether the file has become an open log, which owns {@code input}. */
  private boolean runTransfer(
      FileStatus original,
      FileCopy transfer,
      ChainFsInputStream input,
      boolean finished,
      long openNanos)
      throws IOException {
    ChainFsOutputStream output = transfer.getOutput();
    boolean following = false;
    try {
      transfer.copyBytes(input, input.getReplicatedLength());
      if (options.follow && !finished) {
        output.flush();
        FileStatus copy = copyPath.client().getStatus(copyPath.path(), LengthMode.SEALED);
        if (!transfer.isCurrentCopy(original, copy)) {
          throw FileCopy.createConflictError(copyPath.path());
        }
        long editCount = copyPath.client().getObjects().getFile(copyPath.path()).getEditCount();
        syncAttributes(
            original,
            copy,
            history.computeGrowingTag(new Version(original), copy, editCount),
            false);
        context.logs().startLog(job.path(), transfer, input, openNanos);
        following = true;
        return true;
      }
    } finally {
      if (!following) {
        context.closeOutput(output);
      }
    }
    FileStatus copy = transfer.verifyCopy(copyPath.client(), copyPath.path());
    finishCopy(original, copy, input, finished, false);
    return false;
  }

  /** Sets the attributes of a closed copy. */
  private void finishCopy(
      FileStatus original,
      FileStatus copy,
      ChainFsInputStream input,
      boolean finished,
      boolean reportChange)
      throws IOException {
    Version version = new Version(original);
    long tag =
        (finished && !ChainFsObjects.getFile(input).getHasOpenExtents())
            ? history.computeFileTag(version, copy)
            : history.computeUnsealedTag(version, copy);
    if (finished && !original.open() && original.length() == copy.length()) {
      syncAttributes(original, copy, tag, reportChange);
    } else {
      // No flush advances the original's time, and only its writer protects it from retention.
      Instant now = context.destinationState().readTime();
      syncAttributes(original, copy, tag, now, /* reportChange= */ false);
    }
  }

  private boolean isPrefix(FileStatus copy, FileStatus original, ChainFsInputStream input)
      throws IOException {
    awaitReplicatedLength(input, copy.length(), LONGER_COPY_TIMEOUT);
    if (copy.length() > input.getReplicatedLength()) {
      if (input.getReplicatedLength() < input.getLength()) {
        throw createUnreplicatedError(input.getReplicatedLength(), input.getLength());
      }
      return false;
    }
    if (copy.length() == 0 || isTrusted(copy, original)) {
      return true;
    }
    try (ChainFsInputStream copyInput = FileCopy.openVersion(copyPath.client(), copy)) {
      // A writer can choose content with given CRCs, so they only detect the loss of an open block.
      long editCount = ChainFsObjects.getFile(copyInput).getEditCount();
      return (!options.checksum && history.isUnsealedCopy(copy, editCount, new Version(original)))
          ? copyInput.getChecksums(0, copy.length()).equals(input.getChecksums(0, copy.length()))
          : FileCopy.hasEqualBytes(copyInput, input, copy.length());
    }
  }

  private static void awaitReplicatedLength(ChainFsInputStream input, long length, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (input.isFileOpen() && input.getReplicatedLength() < length) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return;
      }
      input.seek(input.getReplicatedLength());
      input.awaitData(Duration.ofNanos(remainingNanos));
    }
  }

  private ChainFsException createUnreplicatedError(long replicatedLength, long length) {
    return new ChainFsException(
        ErrorCode.BLOCK_UNAVAILABLE,
        "the source's %s has length=%d, but only %d bytes are known to be on three nodes"
            .formatted(sourcePath, length, replicatedLength));
  }

  private void deleteCopy(FileStatus copy, boolean replaced) throws IOException {
    if (options.dryRun) {
      context.report().recordChange(Change.DELETE, copyPath);
    } else {
      renames.removeEntry(copy, replaced);
    }
  }

  private boolean isTrusted(FileStatus copy, FileStatus original) {
    return !options.checksum && history.isVerifiedPrefix(copy, new Version(original));
  }

  private boolean lacksOriginId(FileStatus original, FileStatus copy) {
    return context.destinationState().storesOriginIds()
        && history.getOriginalId(copy) != original.liveFileId();
  }

  private boolean hasEqualContent(FileStatus original, FileStatus copy) {
    return !original.directory()
        && !original.open()
        && original.length() == copy.length()
        && isTrusted(copy, original);
  }

  /** With another group than its original, a copy grants only what both classes of users had. */
  private int computeMode(FileStatus original, FileStatus copy) {
    int mode = original.mode();
    int commonAccess = (mode >> 3) & (mode & 07);
    return (options.noOwner && !original.group().equals(copy.group()))
        ? (mode & ~077) | (commonAccess << 3) | commonAccess
        : mode;
  }

  private boolean hasEqualAttributes(FileStatus original, FileStatus copy) {
    return hasEqualPermissions(original, copy)
        && original.modificationTime().equals(copy.modificationTime())
        && original.accessTime().equals(copy.accessTime());
  }

  private boolean hasEqualPermissions(FileStatus original, FileStatus copy) {
    return computeMode(original, copy) == copy.mode()
        && (options.noOwner
            || (original.owner().equals(copy.owner()) && original.group().equals(copy.group())));
  }

  /** A cluster of release 0.5.0 reports no digests, so {@code --checksum} does not trust them. */
  private boolean hasOutdatedHeaders(FileStatus original, FileStatus copy) throws IOException {
    return objectHeaders != null
        && (options.checksum || !original.headerDigest().equals(copy.headerDigest()))
        && !objectHeaders.equals(readHeaders(copyPath, copy));
  }

  private static Map<String, String> readHeaders(RemotePath path, FileStatus status)
      throws IOException {
    try (ChainFsInputStream input = FileCopy.openVersion(path.client(), status)) {
      return ChainFsObjects.getHeaders(input);
    }
  }

  private void syncAttributes(FileStatus original, FileStatus copy, long tag, boolean reportChange)
      throws IOException {
    syncAttributes(original, copy, tag, original.modificationTime(), reportChange);
  }

  private void syncAttributes(
      FileStatus original,
      FileStatus copy,
      long tag,
      Instant modificationTime,
      boolean reportChange)
      throws IOException {
    boolean equal =
        hasEqualAttributes(original, copy)
            && modificationTime.equals(copy.modificationTime())
            && !hasOutdatedHeaders(original, copy);
    if (equal && copy.originTag() == tag && !lacksOriginId(original, copy)) {
      return;
    }
    history.checkUnchanged();
    if (!options.dryRun) {
      destination.setAttributes(
          copy,
          new FileAttributes(
              options.noOwner ? null : original.owner(),
              options.noOwner ? null : original.group(),
              computeMode(original, copy),
              modificationTime,
              original.accessTime(),
              tag,
              objectHeaders,
              lacksOriginId(original, copy) ? history.computeOriginId(original) : null));
    }
    if (reportChange && !equal) {
      context.report().recordChange(Change.ATTRIBUTES, copyPath);
    }
  }
}
