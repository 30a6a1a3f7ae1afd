package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Starts and finishes all clients of a run. */
public final class Workload implements AutoCloseable {
  private static final int LOG_WRITERS_PER_PACER = 250;
  private static final long MAX_BULK_DELAY_MILLIS = 2000;
  private static final long MAX_CALL_DELAY_MILLIS = 40;
  private static final int MAX_TAIL_BYTES = 256 << 10;
  private static final Duration FOLLOW_DURATION = Duration.ofSeconds(3);

  private final WorkloadOptions options;
  private final WorkloadContext context;
  private final FilePool files;

  /** {@code errors} receives the failures of tasks; those of calls go to {@code recorder}. */
  public Workload(
      WorkloadOptions options,
      String uri,
      Map<String, String> clientSettings,
      String runDirectory,
      Recorder recorder,
      ErrorLog errors)
      throws IOException {
    this.options = options;
    context = new WorkloadContext(uri, clientSettings, runDirectory, recorder, errors);
    if (options.mount) {
      context.startMounts();
    }
    files = new FilePool(context);
  }

  /**
   * Returns once the contended files, whose calls come last, have seen a takeover, or after waiting
   * {@code timeout} for that. Otherwise a slow start could outlast all faults.
   */
  public void startClients(Duration timeout) throws IOException, InterruptedException {
    List<CompetingWriters> writerGroups = new ArrayList<>();
    for (int index = 0; index < options.logWriterCount; index += LOG_WRITERS_PER_PACER) {
      startLogWriters(Math.min(LOG_WRITERS_PER_PACER, options.logWriterCount - index));
    }
    for (int index = 0; index < options.bulkWriterCount; index++) {
      BulkWriter writer =
          new BulkWriter(files, context.connectRecordingClient(), options.maxBulkBytes);
      context.startLoop("bulk-writer", MAX_BULK_DELAY_MILLIS, writer::writeFile);
    }
    for (int index = 0; index < options.contendedFileCount; index++) {
      CompetingWriters writers = new CompetingWriters(context, files);
      context.startLoop("competing-writers", MAX_CALL_DELAY_MILLIS, writers::writeFile);
      startFollower(writers::getCurrentPath);
      writerGroups.add(writers);
    }
    for (int index = 0; index < options.readerCount; index++) {
      RecordingClient client = context.connectRecordingClient();
      context.startLoop("reader", MAX_CALL_DELAY_MILLIS, () -> readRandomFile(client));
      context.startLoop(
          "replica-auditor",
          MAX_CALL_DELAY_MILLIS,
          new ReplicaAuditor(context, files)::auditNextFile);
    }
    for (int index = 0; index < options.followerCount; index++) {
      startFollower(files::selectOpenPath);
    }
    for (int index = 0; index < options.namespaceGroupCount; index++) {
      startNamespaceGroup(/* contentOperations= */ false);
      startNamespaceGroup(/* contentOperations= */ true);
    }
    context.establishConnections();
    long deadline = System.nanoTime() + timeout.toNanos();
    for (CompetingWriters writers : writerGroups) {
      writers.awaitFirstTakeover(deadline);
    }
  }

  /**
   * Lets every client finish its file, then writes a new file and reads all retained files. A task
   * that is still running at {@code deadline}, a {@link System#nanoTime} value, is an error.
   */
  public void finishClients(long deadline) throws IOException, InterruptedException {
    context.stopTasks(deadline);
    if (System.nanoTime() - deadline >= 0) {
      return;
    }
    RecordingClient client = context.connectRecordingClient();
    context.startTask(
        "final-verification",
        () -> {
          new BulkWriter(files, client, options.maxLogBytes).writeFile();
          for (String path : files.listRetainedPaths()) {
            WorkloadContext.retryUntilSuccess(() -> client.readFile(path));
          }
        });
    context.stopTasks(deadline);
  }

  @Override
  public void close() throws IOException {
    context.close();
  }

  private void startLogWriters(int writerCount) throws IOException {
    List<LogWriter> runningWriters = new CopyOnWriteArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      LogWriter writer = new LogWriter(context, files, options.maxLogBytes);
      runningWriters.add(writer);
      context.startTask(
          "log-writer",
          () -> {
            try {
              writer.writeLogs();
            } finally {
              runningWriters.remove(writer);
            }
          });
    }
    context.startTask(
        "log-pacer",
        () -> {
          byte[] buffer = new byte[LogWriter.MAX_RECORD_BYTES];
          while (!runningWriters.isEmpty()) {
            long nextTick = System.nanoTime() + options.flushInterval.toNanos();
            runningWriters.forEach(writer -> writer.appendRecord(buffer));
            Tasks.sleepUntil(nextTick);
          }
        });
  }

  private void startFollower(Supplier<Optional<String>> pathSelector) throws IOException {
    RecordingClient client = context.connectRecordingClient();
    context.startLoop(
        "follower",
        MAX_CALL_DELAY_MILLIS,
        () ->
            pathSelector
                .get()
                .ifPresent(path -> client.readTail(path, MAX_TAIL_BYTES, FOLLOW_DURATION)));
  }

  private void startNamespaceGroup(boolean contentOperations) throws IOException {
    NamespaceGroup group = new NamespaceGroup(context, contentOperations);
    for (int index = 0; index < NamespaceGroup.CLIENT_COUNT; index++) {
      ChainFsClient client = context.connectClient();
      context.startLoop(
          "namespace-client", MAX_CALL_DELAY_MILLIS, () -> group.runOperation(client));
    }
  }

  private void readRandomFile(RecordingClient client) {
    Random random = ThreadLocalRandom.current();
    Optional<String> selectedPath =
        random.nextInt(4) == 0 ? files.selectRetainedPath() : files.selectOpenPath();
    if (random.nextInt(3) == 0) {
      selectedPath.ifPresent(client::readStatus);
    } else {
      selectedPath.ifPresent(
          path -> client.readTail(path, random.nextInt(MAX_TAIL_BYTES), Duration.ZERO));
    }
  }
}
