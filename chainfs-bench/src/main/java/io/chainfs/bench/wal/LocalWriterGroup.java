package io.chainfs.bench.wal;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.explain.FlushExplainer;
import io.chainfs.bench.explain.PauseMeter;
import io.chainfs.bench.support.ClientPool;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;

/** Runs the writers whose index is {@code processIndex} modulo the process count in this JVM. */
final class LocalWriterGroup implements WriterGroup {
  private static final int SETUP_THREAD_COUNT = 64;
  private static final int WRITERS_PER_PACING_THREAD = 500;

  private interface LoadTask {
    void run(Window window) throws InterruptedException;
  }

  private record Member(int index, BackendClient client, LogWriter writer) {}

  private final WalOptions options;
  private final int processIndex;
  private final Backend backend;
  private final ClientPool clients;
  private final BackendClient sharedClient;
  private final LogFiles files;
  private final FlushExplainer explainer;
  private final PauseMeter pauses = new PauseMeter();
  private final List<Thread> meterThreads = new ArrayList<>();
  private final WalResult result;
  private final ErrorLog errors = new ErrorLog();
  private final Queue<Member> members = new ConcurrentLinkedQueue<>();
  private final Queue<Follower> followers = new ConcurrentLinkedQueue<>();
  private final List<Thread> followerThreads = new ArrayList<>();
  private final CompletableFuture<Window> startSignal = new CompletableFuture<>();
  private final CompletableFuture<Void> exitSignal = new CompletableFuture<>();
  private final CompletableFuture<LogRoller> roller;

  LocalWriterGroup(WalOptions options, int processIndex, Backend backend, String directory)
      throws IOException {
    this.options = options;
    this.processIndex = processIndex;
    this.backend = backend;
    clients = new ClientPool(backend);
    sharedClient = clients.connect();
    explainer =
        new FlushExplainer(
            options.slowFlushThreshold == null
                ? null
                : sharedClient.findChainFsClient().orElse(null));
    files = new LogFiles(options, directory, sharedClient, explainer, errors);
    result = new WalResult(options.duration);
    roller = startSignal.thenApply(this::startRoller);
  }

  @Override
  public long getPid() {
    return ProcessHandle.current().pid();
  }

  @Override
  public void prepare() throws IOException, InterruptedException {
    int processCount = options.processCount;
    int memberCount = (options.writerCount - processIndex + processCount - 1) / processCount;
    Tasks.runSetup(
        memberCount, SETUP_THREAD_COUNT, index -> addMember(processIndex + index * processCount));
    switch (options.mode) {
      case BLOCKING -> startBlockingWriters(Tasks.createDaemonFactory("writer"));
      case VIRTUAL -> startBlockingWriters(Tasks.createVirtualFactory());
      case ASYNC -> startPacers();
    }
    ThreadFactory factory = Tasks.createDaemonFactory("follower");
    for (Follower follower : followers) {
      followerThreads.add(startLoadThread(factory, window -> follower.run(window, errors)));
    }
    factory = Tasks.createDaemonFactory("meter");
    meterThreads.add(startLoadThread(factory, pauses::measurePauses));
    meterThreads.add(startLoadThread(factory, explainer::collectStalls));
  }

  @Override
  public void start(Instant loadStart) {
    Window window = Window.startAt(loadStart, options.warmup, options.duration);
    members.forEach(member -> member.writer().start(window));
    startSignal.complete(window);
  }

  @Override
  public WalResult awaitResult() throws InterruptedException {
    long drainNanos = options.drainTimeout.toNanos();
    long drainDeadline = startSignal.join().end() + drainNanos;
    List<LogWriter> writers = listWriters();
    for (LogWriter writer : writers) {
      writer.awaitStop(drainDeadline);
    }
    result.recoveries.addAll(backend.listRecoveries());
    result.wastedReplacementCount = clients.countWastedReplacements();
    result.rollCount = roller.join().awaitRolls();
    Tasks.runParallel(
        "verify",
        writers.size(),
        SETUP_THREAD_COUNT,
        errors,
        index -> files.retireFile(writers.get(index).getFile()));
    Tasks.joinThreads(followerThreads, System.nanoTime() + drainNanos, errors);
    writers.forEach(writer -> writer.addStatisticsTo(result));
    followers.forEach(follower -> follower.addStatisticsTo(result));
    for (Thread thread : meterThreads) {
      thread.join();
    }
    result.maxDriverPauseNanos = pauses.getMaxNanos();
    result.totalDriverPauseNanos = pauses.getTotalNanos();
    result.explanation.addAll(explainer.explainFlushes(pauses, result.recoveries));
    result.verifiedBytes = files.getVerifiedBytes();
    result.errors.addAll(errors);
    return result;
  }

  @Override
  public void close() throws IOException {
    startSignal.cancel(false);
    exitSignal.complete(null);
    clients.close();
  }

  private void addMember(int writerIndex) throws IOException {
    BackendClient client = selectClient();
    RecordSchedule schedule = new RecordSchedule(options, writerIndex);
    LogFile file = files.createFile(client, writerIndex, 0);
    LogWriter writer =
        new LogWriter(
            schedule,
            file,
            new WriterStatistics(result.timeline),
            errors,
            options.slowFlushThreshold == null
                ? Long.MAX_VALUE
                : options.slowFlushThreshold.toNanos());
    members.add(new Member(writerIndex, client, writer));
    for (int index = 0; index < options.getFollowerCount(writerIndex); index++) {
      followers.add(new Follower(selectClient(), schedule, file));
    }
  }

  private BackendClient selectClient() throws IOException {
    return options.sharedClient ? sharedClient : clients.connect();
  }

  private List<LogWriter> listWriters() {
    return members.stream().map(Member::writer).toList();
  }

  private void startBlockingWriters(ThreadFactory factory) {
    for (LogWriter writer : listWriters()) {
      startLoadThread(
          factory,
          window -> {
            writer.runBlocking();
            // Thousands of exiting threads would delay the flushes that are still outstanding.
            exitSignal.join();
          });
    }
  }

  private void startPacers() {
    List<LogWriter> writers = listWriters();
    int threadCount =
        options.pacingThreadCount > 0
            ? options.pacingThreadCount
            : (writers.size() - 1) / WRITERS_PER_PACING_THREAD + 1;
    ThreadFactory factory = Tasks.createDaemonFactory("pacer");
    for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
      // Interleaved, because consecutive writers are due at nearly the same time.
      List<LogWriter> partition = new ArrayList<>();
      for (int index = threadIndex; index < writers.size(); index += threadCount) {
        partition.add(writers.get(index));
      }
      startLoadThread(factory, window -> new AsyncPacer(partition).run());
    }
  }

  /** Starts a thread that waits for the start signal, so that thread creation is not measured. */
  private Thread startLoadThread(ThreadFactory factory, LoadTask task) {
    return Tasks.startThread(
        factory, () -> errors.runTask("load", () -> task.run(startSignal.join())));
  }

  private LogRoller startRoller(Window window) {
    LogRoller logRoller = new LogRoller(options, files, window, errors);
    members.forEach(
        member -> logRoller.scheduleRoll(member.writer(), member.client(), member.index(), 1));
    members.forEach(member -> logRoller.scheduleWarmUp(member.client(), member.index()));
    return logRoller;
  }
}
