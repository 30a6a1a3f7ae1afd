package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.MountProcess;
import io.chainfs.bench.support.Tasks;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** What the tasks of a workload share: clients, threads and the stop signal. Thread-safe. */
final class WorkloadContext implements AutoCloseable {
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final int SETUP_THREAD_COUNT = 64;

  private final String uri;
  private final Map<String, String> clientSettings;
  private final String runDirectory;
  private final Recorder recorder;
  private final ErrorLog errors;
  private final List<ChainFsClient> clients = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final List<MountProcess> mounts = new CopyOnWriteArrayList<>();
  private final AtomicLong recordingClientCount = new AtomicLong();
  private final AtomicLong pathCount = new AtomicLong();
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  WorkloadContext(
      String uri,
      Map<String, String> clientSettings,
      String runDirectory,
      Recorder recorder,
      ErrorLog errors) {
    this.uri = uri;
    this.clientSettings = clientSettings;
    this.runDirectory = runDirectory;
    this.recorder = recorder;
    this.errors = errors;
  }

  Recorder getRecorder() {
    return recorder;
  }

  ErrorLog getErrors() {
    return errors;
  }

  ChainFsClient connectClient() throws IOException {
    ChainFsClient client = ChainFsClient.connect(uri, clientSettings);
    clients.add(client);
    return client;
  }

  /** Makes every second recording client use mounts. */
  void startMounts() throws IOException {
    mounts.add(new MountProcess(uri, "/", clientSettings));
    mounts.add(new MountProcess(uri, "/", clientSettings, "--read-only"));
  }

  RecordingClient connectRecordingClient() throws IOException {
    ChainFsClient client = connectClient();
    FileAccess access =
        mounts.isEmpty() || recordingClientCount.getAndIncrement() % 2 == 0
            ? new ClientAccess(client)
            : new MountAccess(mounts.get(0).getDirectory(), mounts.get(1).getDirectory());
    return new RecordingClient(client, access, recorder);
  }

  /** A client that has never reached a member fails early, because its address may be wrong. */
  void establishConnections() throws IOException, InterruptedException {
    Tasks.runSetup(
        clients.size(), SETUP_THREAD_COUNT, index -> clients.get(index).getStatus(runDirectory));
  }

  String createUniquePath(String prefix) {
    return runDirectory + "/" + prefix + "-" + pathCount.incrementAndGet();
  }

  void startTask(String name, Tasks.Task task) {
    threads.add(Tasks.startTask(name, errors, task));
  }

  /** Repeats {@code iteration} on a new thread, with random delays, until the workload stops. */
  void startLoop(String name, long maxDelayMillis, Tasks.Task iteration) {
    startTask(
        name,
        () -> {
          do {
            iteration.run();
          } while (sleepRandomly(maxDelayMillis));
        });
  }

  /** Returns false, without further delay, once the workload is stopping. */
  boolean sleepRandomly(long maxMillis) throws InterruptedException {
    return !stopSignal.await(
        ThreadLocalRandom.current().nextLong(maxMillis + 1), TimeUnit.MILLISECONDS);
  }

  boolean isStopping() {
    return stopSignal.getCount() == 0;
  }

  /** Records an error for each task that has not finished at {@code deadline}. */
  void stopTasks(long deadline) throws InterruptedException {
    stopSignal.countDown();
    Tasks.joinThreads(threads, deadline, errors);
  }

  static void retryUntilSuccess(BooleanSupplier attempt) throws InterruptedException {
    while (!attempt.getAsBoolean()) {
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  @Override
  public void close() throws IOException {
    stopSignal.countDown();
    // Interrupting a read of a mount waits for that read.
    for (MountProcess mount : mounts) {
      mount.close();
    }
    threads.forEach(Thread::interrupt);
    clients.forEach(ChainFsClient::close);
  }
}
