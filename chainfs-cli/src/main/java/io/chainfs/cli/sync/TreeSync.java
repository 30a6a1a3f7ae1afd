package io.chainfs.cli.sync;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.Polling;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.WatchEvent;
import io.chainfs.client.error.CursorExpiredException;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.ChainFsException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NotDirectoryException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a listing of the source, and the events that follow its start, into jobs. */
final class TreeSync implements Closeable {
  private static final int FEATURE_LEVEL = 5;
  private static final int MAX_PASS_COUNT = 16;

  /** Bounds the lag that an idle sync reports. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final RemotePath liveRoot;
  private final RemotePath sourceRoot;
  private final RemotePath destinationRoot;
  private final SyncOptions options;
  private final SyncReport report;
  private final Consumer<IOException> errorReporter;
  private final JobScheduler scheduler;
  private final OpenLogs logs;
  private final Set<ChainFsOutputStream> openOutputs = ConcurrentHashMap.newKeySet();
  private volatile EntrySync.@Nullable Context context;

  /** Every earlier change of the source's names has a job. */
  private volatile long watchedNanos = System.nanoTime();

  /** {@code sourceRoot} is {@code liveRoot} or one of its snapshots. */
  TreeSync(
      RemotePath liveRoot,
      RemotePath sourceRoot,
      RemotePath destinationRoot,
      SyncOptions options,
      SyncReport report,
      Consumer<IOException> errorReporter) {
    this.liveRoot = liveRoot;
    this.sourceRoot = sourceRoot;
    this.destinationRoot = destinationRoot;
    this.options = options;
    this.report = report;
    this.errorReporter = errorReporter;
    scheduler = new JobScheduler(this::runJob, errorReporter, options.follow);
    logs = new OpenLogs(scheduler::submit);
  }

  /** Copies every entry that exists for the whole call, also if it is renamed meanwhile. */
  void syncOnce() throws IOException {
    prepareContext();
    DirectoryPage start =
        sourceRoot.client().listDirectory(sourceRoot.path(), "", 1, LengthMode.SEALED);
    scheduler.submit(new Job("", Job.Pool.SCAN, Job.NO_CHANGE));
    scheduler.awaitIdle();
    // A snapshot has no events, and so no cursor.
    if (options.dryRun || start.watchCursor().isEmpty()) {
      return;
    }
    // A rename can move an entry from the unlisted to the listed part.
    try (ChainFsWatch watch = openWatch(start.watchCursor())) {
      for (int pass = 1; repeatChanges(watch, start.lastFileId()); pass++) {
        if (pass == MAX_PASS_COUNT) {
          throw new IOException(
              sourceRoot + " had renames during every pass, and an entry may have been missed");
        }
      }
    } catch (CursorExpiredException e) {
      requireNonNull(context).history().checkUnchanged();
      throw e;
    }
  }

  /** Returns only by an exception: after a restore of the source, or for an invalid argument. */
  void followSource(Duration rescanInterval) throws IOException {
    boolean errorReported = false;
    String cursor = "";
    long scanNanos = System.nanoTime();
    while (true) {
      try {
        SourceHistory history = prepareContext().history();
        history.checkUnchanged();
        if (cursor.isEmpty()) {
          cursor = sourceRoot.client().getWatchCursor();
          submitTree("", Job.Pool.SCAN, watchedNanos);
        }
        try (ChainFsWatch watch = openWatch(cursor)) {
          while (true) {
            List<WatchEvent> events = watch.poll(POLL_TIMEOUT);
            events.forEach(this::submitEvent);
            cursor = watch.getCursor();
            watchedNanos = System.nanoTime();
            errorReported = false;
            scheduler.throwFatalError();
            // A change of attributes is no event, and the destination is not watched.
            if (watchedNanos - scanNanos > rescanInterval.toNanos() && !scheduler.isScanning()) {
              scanNanos = watchedNanos;
              submitTree("", Job.Pool.SCAN, Job.NO_CHANGE);
            }
          }
        }
      } catch (CursorExpiredException e) {
        cursor = "";
      } catch (ChainFsException | NotDirectoryException e) {
        if (context == null && !(e instanceof UnavailableException)) {
          throw e;
        }
        if (!errorReported) {
          errorReported = true;
          errorReporter.accept(e);
        }
        scheduler.throwFatalError();
        Polling.sleep(RETRY_DELAY);
      }
    }
  }

  /** Returns the age of the oldest change that may be missing in the destination. */
  double getLagSeconds() {
    // Changes pass from the watch and from the logs to the jobs, so those are read last.
    long oldestNanos = Math.min(watchedNanos, logs.findOldestChangeNanos());
    oldestNanos = Math.min(oldestNanos, scheduler.findOldestChangeNanos());
    return (System.nanoTime() - oldestNanos) / 1e9;
  }

  int getOpenLogCount() {
    return logs.getLogCount();
  }

  int getFailedPathCount() {
    return scheduler.getFailedPathCount();
  }

  /** Closes the open copies, so that the next writer needs no lease recovery. */
  @Override
  public void close() {
    scheduler.close();
    CompletableFuture.allOf(
            openOutputs.stream()
                .map(ChainFsOutputStream::closeAsync)
                .toArray(CompletableFuture<?>[]::new))
        .handle((closed, error) -> true)
        .completeOnTimeout(false, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private EntrySync.Context prepareContext() throws IOException {
    EntrySync.Context prepared = context;
    if (prepared != null) {
      return prepared;
    }
    liveRoot.client().checkFeatureLevel(FEATURE_LEVEL);
    destinationRoot.client().checkFeatureLevel(FEATURE_LEVEL);
    SourceHistory history = new SourceHistory(liveRoot, sourceRoot);
    // A sync from a snapshot into its own directory is a rollback.
    boolean rollback =
        !sourceRoot.equals(liveRoot) && liveRoot.path().equals(destinationRoot.path());
    if (!rollback
        && (sourceRoot.contains(destinationRoot) || destinationRoot.contains(sourceRoot))) {
      throw new IOException("%s and %s overlap".formatted(sourceRoot, destinationRoot));
    }
    claimDestination(history);
    prepared =
        new EntrySync.Context(
            sourceRoot, destinationRoot, options, history, scheduler, logs, openOutputs, report);
    context = prepared;
    return prepared;
  }

  /** Records the history before any job runs, so that every later sync notices a restore. */
  private void claimDestination(SourceHistory history) throws IOException {
    ChainFsClient client = destinationRoot.client();
    Destination destination = new Destination(client);
    if (destinationRoot.findStatus().isEmpty()) {
      if (options.dryRun) {
        return;
      }
      client.createDirectories(destinationRoot.getParent().path());
      destination.createDirectory(destinationRoot.path());
      report.recordChange(SyncReport.Change.CREATE, destinationRoot);
    }
    FileStatus root = SourceHistory.getDirectoryStatus(destinationRoot);
    history.checkDestination(root, options.confirmation);
    if (root.originTag() == 0) {
      checkSubdirectories(history);
    }
    long tag = history.getDirectoryTag();
    if (!options.dryRun && root.originTag() != tag) {
      destination.setAttributes(root, new FileAttributes(null, null, null, null, null, tag));
    }
  }

  /** An earlier sync may have mirrored a part of the destination from another history. */
  private void checkSubdirectories(SourceHistory history) throws IOException {
    Deque<RemotePath> directories = new ArrayDeque<>(List.of(destinationRoot));
    while (!directories.isEmpty()) {
      RemotePath directory = directories.pop();
      directory.visitEntries(
          LengthMode.SEALED,
          entry -> {
            if (entry.directory()) {
              history.checkDestination(entry, options.confirmation);
              directories.push(directory.resolve(entry.getName()));
            }
          });
    }
  }

  private void runJob(Job job) throws IOException {
    new EntrySync(requireNonNull(context), job).runJob();
  }

  private ChainFsWatch openWatch(String cursor) throws IOException {
    return sourceRoot
        .client()
        .watch(sourceRoot.path(), cursor, /* reportAppends= */ options.follow);
  }

  /**
   * Syncs the events up to now. Returns whether one may have moved an initial entry or its bytes.
   */
  private boolean repeatChanges(ChainFsWatch watch, long lastInitialFileId) throws IOException {
    String endCursor = sourceRoot.client().getWatchCursor();
    boolean moved = false;
    List<WatchEvent> events;
    do {
      events = watch.poll(Duration.ZERO);
      for (WatchEvent event : events) {
        submitEvent(event);
        moved |=
            event.type() == WatchEvent.Type.RENAME
                && (event.directory() || event.fileId() <= lastInitialFileId);
      }
    } while (!events.isEmpty() && watch.getCursor().compareTo(endCursor) < 0);
    scheduler.awaitIdle();
    return moved;
  }

  private void submitEvent(WatchEvent event) {
    // An ancestor stands for the whole tree.
    EntrySync.Context paths = requireNonNull(context);
    String path = paths.getRelativePath(event.path());
    String newPath =
        event.destination() == null ? null : paths.getRelativePath(event.destination());
    if (newPath != null) {
      // A rename removes the old name from the destination.
      boolean moves = options.delete && !path.isEmpty() && !newPath.isEmpty();
      scheduler.submit(new Job(newPath, Job.Pool.LIVE, true, watchedNanos, moves ? path : null));
    }
    submitTree(path, Job.Pool.LIVE, watchedNanos);
  }

  /** No listing finds the open logs whose directory has left the source. */
  private void submitTree(String path, Job.Pool pool, long changeNanos) {
    scheduler.submit(new Job(path, pool, changeNanos));
    logs.listPathsBelow(path)
        .forEach(logPath -> scheduler.submit(new Job(logPath, Job.Pool.LIVE, changeNanos)));
  }
}
