package io.chainfs.cli.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The clients of one run. Each has its own {@link ChainFsClient} with default settings. */
final class Workload {
  private static final long RECORD_INTERVAL_NANOS =
      MILLISECONDS.toNanos(Long.getLong("audit.record.interval.millis", 5));

  /** With a limit, a late writer skips records, so an outage leaves no backlog. */
  private static final long MAX_BATCH_RECORDS =
      Long.getLong("audit.max.batch.records", Long.MAX_VALUE);

  private static final long COMPLETION_TIMEOUT_NANOS = SECONDS.toNanos(90);
  private static final long MAX_RETAINED_BYTES = Long.getLong("audit.retained.bytes", 2L << 30);
  private static final long STREAM_BYTES = Long.getLong("audit.stream.bytes", 2_000_000_000);

  /** The host:port of each gateway, separated by commas. */
  private static final String GATEWAYS = System.getProperty("audit.gateways", "");

  /** The load ends before its duration when this file appears. */
  private static final String STOP_FILE = System.getProperty("audit.stop.file", "");

  private final Recorder recorder;
  private final String uri;
  private final String directory = "/audit-" + System.currentTimeMillis();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Runnable> actors = new ArrayList<>();
  private final AtomicLong lastPathId = new AtomicLong();
  private final AtomicReferenceArray<RecordedFile> currentLogs;
  private final Queue<RecordedFile> retainedFiles = new ConcurrentLinkedQueue<>();
  private final AtomicLong retainedBytes = new AtomicLong();
  private final Queue<RecordedFile> permanentFiles = new ConcurrentLinkedQueue<>();
  private final Queue<String> namespaceDirectories = new ConcurrentLinkedQueue<>();
  private final Queue<EditedFile> editedFiles = new ConcurrentLinkedQueue<>();
  private volatile long endNanos;

  Workload(Recorder recorder, String uri, int writerCount) {
    this.recorder = recorder;
    this.uri = uri;
    currentLogs = new AtomicReferenceArray<>(writerCount);
  }

  /** Runs the load, and then reads everything that remains. Faults must end before the load. */
  void run(Duration duration)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    for (int index = 0; index < currentLogs.length(); index++) {
      int logIndex = index;
      addActors(1, 1, clients -> writeLog(clients.get(0), logIndex));
    }
    addActors(8, 1, clients -> useRandomLog(file -> observeFile(file, clients.get(0))));
    addActors(8, 1, clients -> useRandomLog(file -> followLog(file, clients.get(0))));
    addActors(8, 5, this::contendForFile);
    addActors(2, 2, this::deleteOpenFile);
    addActors(1, 2, this::streamFile);
    addActors(2, 4, clients -> raceInDirectory(clients, NamespaceRequest.SUBDIRECTORY_KINDS));
    addActors(2, 4, clients -> raceInDirectory(clients, NamespaceRequest.OPEN_FILE_KINDS));
    addActors(16, 1, clients -> deleteOldestFile(clients.get(0)));
    addActors(6, 2, this::changeWriteRate);
    addActors(Audit.USES_VERSION_1_API ? 0 : 4, 3, this::editFile);
    addActors(GATEWAYS.isEmpty() ? 0 : 6, 1, clients -> writeThroughGateways(clients.get(0)));
    List<ChainFsClient> verifiers = connectClients(32);

    endNanos = recorder.getTimeNanos() + duration.toNanos();
    System.out.println("The load has started");
    Future<?> load =
        runConcurrently(
            actors.stream()
                .map(
                    actor ->
                        () -> {
                          while (isRunning()) {
                            actor.run();
                          }
                        }));
    while (isRunning() && !load.isDone()) {
      if (!STOP_FILE.isEmpty() && Files.exists(Path.of(STOP_FILE))) {
        endNanos = recorder.getTimeNanos();
      }
      MILLISECONDS.sleep(100);
    }
    load.get(endNanos + COMPLETION_TIMEOUT_NANOS - recorder.getTimeNanos(), NANOSECONDS);

    permanentFiles.addAll(retainedFiles);
    long repairDeadlineNanos = recorder.getTimeNanos() + COMPLETION_TIMEOUT_NANOS;
    runConcurrently(
            verifiers.stream().map(client -> () -> readFinalState(client, repairDeadlineNanos)))
        .get(2 * COMPLETION_TIMEOUT_NANOS, NANOSECONDS);
  }

  /** Writes about 300 bytes per 5 ms. Records that became due during a flush share the next one. */
  private void writeLog(ChainFsClient client, int logIndex) {
    RecordedFile file = new RecordedFile(recorder, createPath("log"));
    file.create(client, logIndex % 4 == 0 ? 256 << 10 : 0)
        .ifPresent(
            writer -> {
              currentLogs.set(logIndex, file);
              long finalLength = drawInteger(1, 3 << 20);
              long dueNanos = recorder.getTimeNanos();
              CompletableFuture<Void> lastFlush = CompletableFuture.completedFuture(null);
              while (isRunning()
                  && !writer.hasFailed()
                  && writer.getWrittenLength() < finalLength) {
                while (recorder.getTimeNanos() < dueNanos) {
                  LockSupport.parkNanos(dueNanos - recorder.getTimeNanos());
                }
                long recordCount = 1 + (recorder.getTimeNanos() - dueNanos) / RECORD_INTERVAL_NANOS;
                dueNanos += recordCount * RECORD_INTERVAL_NANOS;
                writer.writeBytes(
                    (int) Math.min(recordCount, MAX_BATCH_RECORDS) * drawInteger(200, 400));
                if (logIndex % 31 == 0) {
                  lastFlush = writer.flushAsync();
                } else {
                  writer.flush();
                }
              }
              lastFlush.join();
              writer.writeBytes(drawInteger(1, 5000));
              if (drawInteger(0, 4) == 0 || !writer.close()) {
                writer.abort();
                file.recoverLease(client);
              }
              retainFile(file);
            });
  }

  private void streamFile(List<ChainFsClient> clients) {
    ChainFsClient client = clients.get(0);
    RecordedFile file = new RecordedFile(recorder, createPath("stream"));
    file.create(client, 0)
        .ifPresent(
            writer -> {
              writer.writeBytes(1 << 20);
              file.rename(client);
              CompletableFuture<Void> writing =
                  runConcurrently(
                      Stream.of(
                          () -> {
                            while (isRunning()
                                && !writer.hasFailed()
                                && writer.getWrittenLength() < STREAM_BYTES) {
                              writer.writeBytes(drawInteger(1, 2 << 20));
                              if (drawInteger(0, 32) == 0) {
                                writer.flush();
                              }
                              sleepMillis(10);
                            }
                            if (!writer.close()) {
                              file.recoverLease(client);
                            }
                          }));
              while (!writing.isDone()) {
                observeFile(file, clients.get(1));
                sleepMillis(200);
              }
              writing.join();
              file.readFinalContent(client);
              file.delete(client);
            });
  }

  /** Alternates between small flushes, bulk bursts and idle periods within one block. */
  private void changeWriteRate(List<ChainFsClient> clients) {
    RecordedFile file = new RecordedFile(recorder, createPath("mixed"));
    file.create(clients.get(0), 0)
        .ifPresent(
            writer -> {
              for (int phase = 0; phase < 12 && isRunning() && !writer.hasFailed(); phase++) {
                switch (drawInteger(0, 3)) {
                  case 0 -> writer.writeBytes(drawInteger(1, 6 << 20));
                  case 1 -> sleepMillis(drawInteger(0, 8000));
                  default -> {
                    for (int count = 0;
                        count < 100 && isRunning() && !writer.hasFailed();
                        count++) {
                      writer.writeBytes(drawInteger(1, 1 << drawInteger(1, 17)));
                      writer.flush();
                    }
                  }
                }
                observeFile(file, clients.get(1));
              }
              if (drawInteger(0, 2) == 0 || !writer.close()) {
                writer.abort();
                file.recoverLease(clients.get(1));
              }
              retainFile(file);
            });
  }

  /** One client truncates and extends a closed file while two others read it. */
  private void editFile(List<ChainFsClient> clients) {
    EditedFile file = new EditedFile(recorder, createPath("edited"), clients.get(0));
    if (!file.create()) {
      return;
    }
    CompletableFuture<Void> editing =
        runConcurrently(
            Stream.of(
                () -> {
                  for (int count = 0;
                      count < 60 && isRunning() && file.applyRandomEdit();
                      count++) {
                    sleepMillis(drawInteger(0, 200));
                  }
                }));
    runConcurrently(
            clients.stream()
                .skip(1)
                .map(
                    client ->
                        () -> {
                          while (!editing.isDone()) {
                            file.readVersion(client);
                            sleepMillis(drawInteger(0, 100));
                          }
                        }))
        .join();
    editing.join();
    editedFiles.add(file);
  }

  private void writeThroughGateways(ChainFsClient client) {
    GatewayWorkload workload =
        new GatewayWorkload(recorder, List.of(GATEWAYS.split(",")), executor, this::isRunning);
    String path = createPath("gateway");
    permanentFiles.add(
        drawInteger(0, 2) == 0
            ? workload.writeLog(path, client)
            : workload.contendForLog(path, client));
  }

  /** Three clients take the lease from each other, while one follows and one observes the file. */
  private void contendForFile(List<ChainFsClient> clients) {
    RecordedFile file = new RecordedFile(recorder, createPath("contended"));
    file.create(clients.get(0), 4096L << drawInteger(0, 8))
        .ifPresent(
            firstWriter -> {
              CompletableFuture<Void> writing =
                  runConcurrently(
                      Stream.<Runnable>concat(
                          Stream.of(() -> writeShortSession(firstWriter)),
                          clients.stream()
                              .limit(3)
                              .map(client -> () -> takeOverFile(file, client))));
              CompletableFuture<Void> following =
                  runConcurrently(
                      Stream.of(() -> file.followTail(clients.get(3), () -> !writing.isDone())));
              while (!writing.isDone()) {
                observeFile(file, clients.get(4));
                sleepMillis(20);
              }
              CompletableFuture.allOf(writing, following).join();
              file.recoverLease(clients.get(0));
              permanentFiles.add(file);
            });
  }

  private void takeOverFile(RecordedFile file, ChainFsClient client) {
    for (int attempt = 0; attempt < 6 && isRunning(); attempt++) {
      sleepMillis(drawInteger(0, 1500));
      if (drawInteger(0, 4) > 0) {
        file.recoverLease(client);
      }
      file.append(client).ifPresent(Workload::writeShortSession);
    }
  }

  private static void writeShortSession(RecordedWriter writer) {
    for (int count = drawInteger(0, 150); count > 0 && !writer.hasFailed(); count--) {
      writer.writeBytes(drawInteger(1, 3000));
      if (drawInteger(0, 3) > 0) {
        writer.flush();
      }
      sleepMillis(drawInteger(0, 5));
    }
    if (drawInteger(0, 4) == 0 || !writer.close()) {
      writer.abort();
    }
  }

  private void deleteOpenFile(List<ChainFsClient> clients) {
    RecordedFile file = new RecordedFile(recorder, createPath("deleted"));
    file.create(clients.get(0), 0)
        .ifPresent(
            writer -> {
              CompletableFuture<Void> writing =
                  runConcurrently(Stream.of(() -> writeShortSession(writer)));
              sleepMillis(drawInteger(0, 1000));
              file.delete(clients.get(1));
              writing.join();
              observeFile(file, clients.get(0));
            });
  }

  private void raceInDirectory(List<ChainFsClient> clients, List<NamespaceRequest.Kind> kinds) {
    String path = createPath("namespace");
    Call creation =
        recorder.runCall(
            Operation.NAMESPACE,
            path,
            0,
            invocation -> {
              // For the checker, a new directory is equivalent to an empty listing.
              invocation.detail = NamespaceRequest.LISTING + "=";
              clients.get(0).createDirectories(path);
            });
    recorder.writeCall(creation);
    namespaceDirectories.add(path);
    runConcurrently(
            clients.stream()
                .map(
                    client ->
                        () -> {
                          for (int count = 0; count < 100 && isRunning(); count++) {
                            NamespaceRequest.generateRequest(kinds, ThreadLocalRandom.current())
                                .recordRequest(recorder, client, path);
                            sleepMillis(drawInteger(0, 10));
                          }
                        }))
        .join();
  }

  private void useRandomLog(Consumer<RecordedFile> action) {
    RecordedFile file = currentLogs.get(drawInteger(0, currentLogs.length()));
    if (file != null) {
      action.accept(file);
    }
    sleepMillis(5);
  }

  private void followLog(RecordedFile file, ChainFsClient client) {
    long deadlineNanos = recorder.getTimeNanos() + SECONDS.toNanos(3);
    file.followTail(client, () -> recorder.getTimeNanos() < deadlineNanos);
  }

  private static void observeFile(RecordedFile file, ChainFsClient client) {
    switch (drawInteger(0, 5)) {
      case 0 -> file.readStatus(client);
      case 1 -> file.readDirectoryEntry(client);
      case 2 -> file.locateBlocks(client);
      default -> file.readTail(client, drawInteger(1, 300_000));
    }
  }

  /** One file in 32 stays until the end of the run, so that it sees all later faults. */
  private void retainFile(RecordedFile file) {
    if (drawInteger(0, 32) == 0) {
      permanentFiles.add(file);
    } else {
      retainedBytes.addAndGet(file.getWrittenLength());
      retainedFiles.add(file);
    }
  }

  private void deleteOldestFile(ChainFsClient client) {
    RecordedFile file = retainedBytes.get() > MAX_RETAINED_BYTES ? retainedFiles.poll() : null;
    if (file == null) {
      sleepMillis(50);
      return;
    }
    retainedBytes.addAndGet(-file.getWrittenLength());
    file.readFinalContent(client);
    file.delete(client);
  }

  private void readFinalState(ChainFsClient client, long repairDeadlineNanos) {
    for (RecordedFile file; (file = permanentFiles.poll()) != null; ) {
      file.readStatus(client);
      file.readFinalContent(client);
      file.awaitRepair(client, repairDeadlineNanos);
    }
    for (EditedFile file; (file = editedFiles.poll()) != null; ) {
      file.readVersion(client);
    }
    for (String path; (path = namespaceDirectories.poll()) != null; ) {
      NamespaceRequest.LISTING.recordRequest(recorder, client, path);
    }
  }

  private void addActors(int actorCount, int clientCount, Consumer<List<ChainFsClient>> iteration)
      throws IOException {
    for (int index = 0; index < actorCount; index++) {
      List<ChainFsClient> clients = connectClients(clientCount);
      actors.add(() -> iteration.accept(clients));
    }
  }

  /** The first call tells a client the addresses of the other metadata members. */
  private List<ChainFsClient> connectClients(int clientCount) throws IOException {
    List<ChainFsClient> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      ChainFsClient client = Audit.connectClient(uri);
      client.getStatus("/");
      clients.add(client);
    }
    return clients;
  }

  private CompletableFuture<Void> runConcurrently(Stream<Runnable> tasks) {
    return CompletableFuture.allOf(
        tasks
            .map(task -> CompletableFuture.runAsync(task, executor))
            .toArray(CompletableFuture<?>[]::new));
  }

  private String createPath(String kind) {
    return directory + "/" + kind + "-" + lastPathId.incrementAndGet();
  }

  private boolean isRunning() {
    return recorder.getTimeNanos() < endNanos;
  }

  private static int drawInteger(int origin, int bound) {
    return ThreadLocalRandom.current().nextInt(origin, bound);
  }

  private static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException("a workload thread was interrupted", e);
    }
  }
}
