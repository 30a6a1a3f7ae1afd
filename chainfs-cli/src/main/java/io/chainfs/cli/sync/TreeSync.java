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
import io.chainfs.transport.rpc.PinnedNetwork;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NotDirectoryException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a listing of the source, and the events that follow its start, into jobs. */
class TreeSync implements Closeable {
  private static final int FEATURE_LEVEL = 5;
  private static final int MAX_PASS_COUNT = 16;

  /** Bounds the lag that an idle sync reports. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private static final Duration DESTINATION_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /** The source's events ended at {@code cursor}, at some time after {@code startNanos}. */
  private record Checkpoint(long startNanos, String cursor) {}

  private final RemotePath liveRoot;
  private final RemotePath sourceRoot;
  private final RemotePath destinationRoot;
  private final SyncOptions options;
  private final SyncReport report;
  private final Consumer<IOException> errorReporter;
  private final JobScheduler scheduler;
  private final OpenLogs logs;
  private final DestinationState destinationState;
  private final Set<ChainFsOutputStream> openOutputs = ConcurrentHashMap.newKeySet();
  private volatile EntrySync.@Nullable Context context;

  /** When a confirmed read of the source started, whose changes all have jobs. */
  private volatile long watchedNanos = Job.UNKNOWN_CHANGE;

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
    destinationState =
        new DestinationState(destinationRoot, () -> DestinationState.readTime(sourceRoot.client()));
  }

  /** Copies every entry that exists for the whole call, also if it is renamed meanwhile. */
  void syncOnce() throws IOException {
    EntrySync.Context prepared = prepareContext();
    destinationState.refreshState();
    if (prepared.rollback() && options.delete && !options.dryRun) {
      new DirectoryRollback(prepared).undoRenames();
    }
    DirectoryPage start =
        sourceRoot.client().listDirectory(sourceRoot.path(), "", 1, LengthMode.SEALED);
    scheduler.submit(new Job("", Job.Pool.SCAN, Job.NO_CHANGE));
    scheduler.awaitIdle();
    // A snapshot has no events, and so no cursor.
    if (!options.dryRun && !start.watchCursor().isEmpty()) {
      syncEvents(start);
    }
    scheduler.finishDeferredJobs();
  }

  /** A rename can move an entry from the unlisted to the listed part. */
  private void syncEvents(DirectoryPage start) throws IOException {
    try (ChainFsWatch watch = openWatch(start.watchCursor())) {
      // Only a read that follows a pass's last job shows that no rename has misled that pass.
      List<WatchEvent> events = readEvents(watch);
      for (int pass = 1; pass == 1 || containsMove(events, start.lastFileId()); pass++) {
        if (pass == MAX_PASS_COUNT) {
          throw new IOException(
              sourceRoot + " had renames during every pass, and an entry may have been missed");
        }
        events.forEach(this::submitEvent);
        scheduler.awaitIdle();
        events = readEvents(watch);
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
    String destinationHistory = null;
    long scanNanos = System.nanoTime();
    long destinationCheckNanos = scanNanos;
    while (true) {
      try {
        prepareContext().history().checkUnchanged();
        if (destinationHistory == null) {
          destinationHistory = destinationState.readHistory();
        }
        if (cursor.isEmpty()) {
          Checkpoint start = readCheckpoint();
          submitScan(watchedNanos);
          cursor = start.cursor();
          watchedNanos = start.startNanos();
        }
        try (ChainFsWatch watch = openWatch(cursor)) {
          Checkpoint checkpoint = null;
          while (true) {
            checkpoint = pollEvents(watch, checkpoint);
            cursor = watch.getCursor();
            scheduler.throwFatalError();
            long nowNanos = System.nanoTime();
            // While the destination is down, this also stops the events from becoming jobs.
            if (nowNanos - destinationCheckNanos > DESTINATION_CHECK_INTERVAL.toNanos()) {
              String currentHistory = destinationState.readHistory();
              if (!currentHistory.equals(destinationHistory)) {
                submitScan(Job.UNKNOWN_CHANGE);
                destinationHistory = currentHistory;
              }
              destinationCheckNanos = nowNanos;
            }
            // A change of attributes is no event, and the destination is not watched.
            if (nowNanos - scanNanos > rescanInterval.toNanos() && !scheduler.isScanning()) {
              scanNanos = nowNanos;
              submitScan(Job.NO_CHANGE);
            }
            errorReported = false;
          }
        }
      } catch (CursorExpiredException e) {
        cursor = "";
      } catch (ChainFsException | NotDirectoryException e) {
        if (context == null && !(e instanceof UnavailableException)) {
          throw e;
        }
        if (PinnedNetwork.isRefusalOfOtherCluster(e)) {
          throw new IOException(
              "a cluster was replaced at its address; start the sync again, which prints the ID for --confirm-source if it needs one: "
                  + e.getMessage(),
              e);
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

  /**
   * Returns the time since the start of the last confirmed read of the source whose changes are all
   * in the destination, and infinity before there is one.
   */
  double getLagSeconds() {
    // Changes pass from the watch and the logs to the jobs, and from the jobs to the logs.
    long oldestNanos = Math.min(watchedNanos, logs.findOldestChangeNanos());
    oldestNanos = Math.min(oldestNanos, scheduler.findOldestChangeNanos());
    oldestNanos = Math.min(oldestNanos, logs.findOldestChangeNanos());
    return oldestNanos == Job.UNKNOWN_CHANGE
        ? Double.POSITIVE_INFINITY
        : (System.nanoTime() - oldestNanos) / 1e9;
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
        !sourceRoot.equals(liveRoot)
            && liveRoot.path().equals(destinationRoot.path())
            && liveRoot.isInSameCluster(destinationRoot);
    if (!rollback
        && (sourceRoot.contains(destinationRoot) || destinationRoot.contains(sourceRoot))) {
      throw new IOException("%s and %s overlap".formatted(sourceRoot, destinationRoot));
    }
    claimDestination(history);
    prepared =
        new EntrySync.Context(
            sourceRoot,
            destinationRoot,
            options,
            rollback,
            history,
            destinationState,
            new DirectoryDeletions(),
            scheduler,
            logs,
            openOutputs,
            report);
    context = prepared;
    return prepared;
  }

  /** Records the history before any job runs, so that every later sync notices a restore. */
  private void claimDestination(SourceHistory history) throws IOException {
    ChainFsClient client = destinationRoot.client();
    Destination destination = new Destination(destinationRoot);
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

  void runJob(Job job) throws IOException {
    new EntrySync(requireNonNull(context), job).runJob();
  }

  private ChainFsWatch openWatch(String cursor) throws IOException {
    return sourceRoot
        .client()
        .getObjects()
        .watchWithPermissions(sourceRoot.path(), cursor, /* reportAppends= */ options.follow);
  }

  private Checkpoint readCheckpoint() throws IOException {
    long startNanos = System.nanoTime();
    return new Checkpoint(startNanos, sourceRoot.client().getWatchCursor());
  }

  /**
   * Submits one page of events, and advances {@link #watchedNanos}. Only an empty page is confirmed
   * to be the last. Returns the checkpoint that the watch has yet to reach, or null.
   */
  private @Nullable Checkpoint pollEvents(ChainFsWatch watch, @Nullable Checkpoint pending)
      throws IOException {
    long startNanos = System.nanoTime();
    List<WatchEvent> events = watch.poll(POLL_TIMEOUT);
    events.forEach(this::submitEvent);
    if (events.isEmpty()) {
      watchedNanos = startNanos;
      return null;
    }
    Checkpoint checkpoint = pending;
    if (checkpoint == null && startNanos - watchedNanos > POLL_TIMEOUT.toNanos()) {
      checkpoint = readCheckpoint();
    }
    if (checkpoint != null && watch.getCursor().compareTo(checkpoint.cursor()) >= 0) {
      watchedNanos = checkpoint.startNanos();
      return null;
    }
    return checkpoint;
  }

  /** Returns the events up to now. */
  private List<WatchEvent> readEvents(ChainFsWatch watch) throws IOException {
    String endCursor = sourceRoot.client().getWatchCursor();
    List<WatchEvent> events = new ArrayList<>();
    boolean received;
    do {
      received = events.addAll(watch.poll(Duration.ZERO));
    } while (received && watch.getCursor().compareTo(endCursor) < 0);
    return events;
  }

  /** Returns whether an event may have moved an initial entry, or its bytes, within the tree. */
  private static boolean containsMove(List<WatchEvent> events, long lastInitialFileId) {
    Set<Instant> closeTimes = new HashSet<>();
    Set<Instant> deletionTimes = new HashSet<>();
    for (WatchEvent event : events) {
      boolean initial = event.fileId() <= lastInitialFileId;
      boolean initialDirectory = initial && event.directory();
      if ((event.type() == WatchEvent.Type.RENAME && (initial || event.directory()))
          || (event.type() == WatchEvent.Type.PERMISSIONS && event.moved() && initialDirectory)
          || (event.type() == WatchEvent.Type.CREATE && initial)) {
        return true;
      }
      if (event.type() == WatchEvent.Type.CLOSE) {
        closeTimes.add(event.time());
      } else if (event.type() == WatchEvent.Type.DELETE && initial) {
        deletionTimes.add(event.time());
      }
    }
    // One command of a concat deletes its sources and closes its target.
    return !Collections.disjoint(closeTimes, deletionTimes);
  }

  private void submitScan(long changeNanos) throws IOException {
    destinationState.refreshState();
    submitTree("", Job.Pool.SCAN, changeNanos);
  }

  void submitEvent(WatchEvent event) {
    // An ancestor stands for the whole tree.
    EntrySync.Context paths = requireNonNull(context);
    String path = paths.getRelativePath(event.path());
    String newPath =
        event.destination() == null ? null : paths.getRelativePath(event.destination());
    if (newPath != null) {
      boolean moves = !path.isEmpty() && !newPath.isEmpty();
      scheduler.submit(new Job(newPath, Job.Pool.LIVE, true, watchedNanos, moves ? path : null));
      submitActivePaths(newPath, watchedNanos);
    }
    submitTree(path, Job.Pool.LIVE, watchedNanos);
  }

  private void submitTree(String path, Job.Pool pool, long changeNanos) {
    scheduler.submit(new Job(path, pool, changeNanos));
    submitActivePaths(path, changeNanos);
  }

  /**
   * A listing shows neither what a running job is about to change, nor the open logs whose
   * directory has left the source.
   */
  private void submitActivePaths(String directoryPath, long changeNanos) {
    // A job can become a log, so the jobs are read first.
    List<String> paths = new ArrayList<>(scheduler.listRunningPathsBelow(directoryPath));
    paths.addAll(logs.listPathsBelow(directoryPath));
    paths.forEach(path -> scheduler.submit(new Job(path, Job.Pool.LIVE, changeNanos)));
  }
}
