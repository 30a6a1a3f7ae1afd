package io.chainfs.cli.sync;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.sync.SyncReport.Change;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsObjects;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.StagedFile;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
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

  /**
   * What all jobs share.
   *
   * @param openOutputs the streams that a signal closes
   */
  record Context(
      RemotePath sourceRoot,
      RemotePath destinationRoot,
      SyncOptions options,
      SourceHistory history,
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

    /** Stops the log of {@code path}, if there is one, and closes its copy. */
    void closeLog(String path) throws IOException {
      Optional<FileCopy> log = logs.findCopy(path);
      if (log.isPresent()) {
        logs.stopLog(path);
        closeOutput(log.get().getOutput());
      }
    }
  }

  private final Context context;
  private final SyncOptions options;
  private final SourceHistory history;
  private final Destination destination;
  private final Job job;
  private final RemotePath sourcePath;
  private final RemotePath copyPath;

  /**
   * Known once the source is open, because listings omit them. S3 changes them by replacing the
   * file. A sync into the source, such as a rollback, changes them together with the modification
   * time.
   */
  private @Nullable Map<String, String> objectHeaders;

  EntrySync(Context context, Job job) {
    this.context = context;
    this.job = job;
    options = context.options();
    history = context.history();
    destination = new Destination(context.destinationRoot().client());
    sourcePath = context.sourceRoot().resolve(job.path());
    copyPath = context.destinationRoot().resolve(job.path());
  }

  void runJob() throws IOException {
    try {
      if (job.previousPath() != null) {
        new RenameSync(context, destination, job).moveCopies(job.previousPath());
      }
      syncEntry();
    } finally {
      // A change of an entry changes the modification time of its directory.
      if (!job.path().isEmpty() && !options.dryRun) {
        String parent = job.path().substring(0, job.path().lastIndexOf('/'));
        context.scheduler().submit(new Job(parent, Job.Pool.SCAN, false, Job.NO_CHANGE, null));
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

  private void syncEntry() throws IOException {
    FileStatus copy = findStatus(copyPath);
    FileStatus original = findStatus(sourcePath);
    Optional<FileCopy> log = context.logs().findCopy(job.path());
    if (log.isPresent()) {
      if (original != null && copy != null && log.get().isCurrentCopy(original, copy)) {
        copyFile(original, copy, log.get());
        return;
      }
      if (!options.delete || !new RenameSync(context, destination, job).submitRename(log.get())) {
        context.closeLog(job.path());
        syncEntry();
      }
    } else if (original == null) {
      history.checkUnchanged();
      if (copy != null && options.delete) {
        deleteCopy(copy);
      }
    } else if (original.directory()) {
      syncDirectory(original, copy);
    } else {
      syncFile(original, copy);
    }
  }

  private void syncDirectory(FileStatus original, @Nullable FileStatus oldCopy) throws IOException {
    FileStatus copy = oldCopy;
    boolean absent = copy == null || !copy.directory();
    if (absent) {
      history.checkUnchanged();
      if (copy != null) {
        deleteCopy(copy);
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
      syncAttributes(original, copy, history.getDirectoryTag(), job.recursive() && !absent);
    }
    if (job.recursive() || absent) {
      compareEntries(!absent);
    }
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
              || !hasEqualAttributes(original, copy)) {
            submitChild(original.getName(), original.open() ? Job.Pool.LIVE : Job.Pool.SCAN);
          }
        });
    // Each of these jobs looks its name up in the source again.
    if (options.delete) {
      copies.keySet().forEach(name -> submitChild(name, Job.Pool.SCAN));
    }
  }

  private void submitChild(String name, Job.Pool pool) {
    context.scheduler().submit(new Job(job.path() + "/" + name, pool, job.changeNanos()));
  }

  private void syncFile(FileStatus original, @Nullable FileStatus oldCopy) throws IOException {
    FileStatus copy = oldCopy;
    if (copy != null && hasEqualContent(original, copy)) {
      if (!hasEqualAttributes(original, copy)) {
        objectHeaders = readHeaders(sourcePath, original);
      }
      syncAttributes(original, copy, copy.originTag(), true);
      return;
    }
    if (copy != null && copy.directory()) {
      history.checkUnchanged();
      if (!options.delete) {
        throw new IOException(
            "replacing the directory %s with a file needs --delete".formatted(copyPath));
      }
      deleteCopy(copy);
      copy = null;
    } else if (copy != null && copy.open() && !options.dryRun) {
      history.checkUnchanged();
      copy = recoverCopy(copy);
    } else if (copy != null && copy.open()) {
      copy = copyPath.client().getStatus(copyPath.path());
    }
    copyFile(original, copy, null);
  }

  /** {@code log} is the running copy of an open log, if there is one. */
  private void copyFile(FileStatus original, @Nullable FileStatus copy, @Nullable FileCopy log)
      throws IOException {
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
        context.scheduler().submit(job.withPool(Job.Pool.BULK));
        return;
      }
      boolean sealed = !input.isFileOpen();
      awaitReplicatedLength(input, flushedLength, REPLICATION_TIMEOUT);
      FileCopy transfer = log;
      if (transfer == null) {
        transfer = startTransfer(original, copy, input, sealed);
      } else {
        history.checkUnchanged();
        context.logs().stopLog(job.path());
      }
      long length = input.getReplicatedLength();
      if (transfer != null) {
        inputTransferred = runTransfer(original, transfer, input, sealed);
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
      FileStatus original, @Nullable FileStatus oldCopy, ChainFsInputStream input, boolean sealed)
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
    if (copy.length() == length && (sealed || !options.follow)) {
      syncAttributes(original, copy, computeTag(original, copy, sealed), contentEqual);
      return null;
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
      FileStatus original, FileCopy transfer, ChainFsInputStream input, boolean sealed)
      throws IOException {
    ChainFsOutputStream output = transfer.getOutput();
    boolean following = false;
    try {
      transfer.copyBytes(input, input.getReplicatedLength());
      if (options.follow && !sealed) {
        output.flush();
        FileStatus copy = copyPath.client().getStatus(copyPath.path(), LengthMode.SEALED);
        if (!transfer.isCurrentCopy(original, copy)) {
          throw FileCopy.createConflictError(copyPath.path());
        }
        syncAttributes(original, copy, copy.originTag(), false);
        context.logs().startLog(job.path(), transfer, input);
        following = true;
        return true;
      }
    } finally {
      if (!following) {
        context.closeOutput(output);
      }
    }
    FileStatus copy = transfer.verifyCopy(copyPath.client(), copyPath.path());
    syncAttributes(original, copy, computeTag(original, copy, sealed), false);
    return false;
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
      return copyInput.getChecksums(0, copy.length()).equals(input.getChecksums(0, copy.length()));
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

  private FileStatus recoverCopy(FileStatus copy) throws IOException {
    destination.recoverFile(copy);
    FileStatus recovered = copyPath.client().getStatus(copyPath.path(), LengthMode.SEALED);
    if (recovered.fileId() != copy.fileId() || recovered.open()) {
      throw FileCopy.createConflictError(copyPath.path());
    }
    return recovered;
  }

  private void deleteCopy(FileStatus copy) throws IOException {
    if (!options.dryRun) {
      destination.deleteEntry(copy.open() ? recoverCopy(copy) : copy);
    }
    context.report().recordChange(Change.DELETE, copyPath);
  }

  /** The bytes of an open block get no tag, because the loss of its nodes could discard them. */
  private long computeTag(FileStatus original, FileStatus copy, boolean sealed) {
    return sealed ? history.computeFileTag(original, copy.length(), copy.truncationCount()) : 0;
  }

  private boolean isTrusted(FileStatus copy, FileStatus original) {
    return !options.checksum && history.isVerifiedPrefix(copy, original);
  }

  private boolean hasEqualContent(FileStatus original, FileStatus copy) {
    return !original.directory()
        && !original.open()
        && original.length() == copy.length()
        && isTrusted(copy, original);
  }

  private boolean hasEqualAttributes(FileStatus original, FileStatus copy) {
    return original.mode() == copy.mode()
        && original.modificationTime().equals(copy.modificationTime())
        && original.accessTime().equals(copy.accessTime())
        && (options.noOwner
            || (original.owner().equals(copy.owner()) && original.group().equals(copy.group())));
  }

  /** Only {@code --checksum} pays for opening a copy whose attributes are equal. */
  private boolean hasOutdatedHeaders(FileStatus copy) throws IOException {
    return options.checksum
        && objectHeaders != null
        && !copy.open()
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
    boolean equal = hasEqualAttributes(original, copy) && !hasOutdatedHeaders(copy);
    if (equal && copy.originTag() == tag) {
      return;
    }
    history.checkUnchanged();
    if (!options.dryRun) {
      destination.setAttributes(
          copy,
          new FileAttributes(
              options.noOwner ? null : original.owner(),
              options.noOwner ? null : original.group(),
              original.mode(),
              original.modificationTime(),
              original.accessTime(),
              tag,
              objectHeaders));
    }
    if (reportChange && !equal) {
      context.report().recordChange(Change.ATTRIBUTES, copyPath);
    }
  }
}
