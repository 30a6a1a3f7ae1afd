package io.chainfs.simulation;

import io.chainfs.simulation.bug.PlantedBug;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads. */
public final class SeedRunner {
  /** Every build runs the seeds from 1 to this value. */
  public static final int CI_SEED_COUNT = 2000;

  /** One seed of this many has watchers. */
  private static final int WATCH_SEED_INTERVAL = 20;

  /** One seed of this many takes snapshots. It is coprime to the other intervals. */
  private static final int SNAPSHOT_SEED_INTERVAL =
      Integer.getInteger("snapshot.seed.interval", 11);

  private static final int MAX_FAILURE_COUNT = 100;
  private static final int MAX_DEFAULT_THREAD_COUNT = 12;

  private final Coverage coverage = new Coverage();
  private final SortedMap<Long, Throwable> failuresBySeed = new TreeMap<>();
  private final long endSeed;
  private long nextSeed;

  SeedRunner(long firstSeed, long seedCount) {
    nextSeed = firstSeed;
    endSeed = firstSeed + seedCount;
  }

  /** Takes the first seed, the number of seeds and optionally the number of threads. */
  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    if (arguments.length < 2
        || arguments.length > 3
        || !Stream.of(arguments).allMatch(argument -> argument.matches("[1-9]\\d{0,8}"))) {
      System.err.println(
          "usage: simulate FIRST_SEED SEED_COUNT [THREAD_COUNT] (positive integers)");
      System.exit(2);
    }
    SeedRunner runner = new SeedRunner(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
    runner.runSeeds(
        arguments.length == 3 ? Integer.parseInt(arguments[2]) : getDefaultThreadCount());
    System.out.print(runner.coverage);
    runner.listFailures().forEach(failure -> System.out.println(failure.getMessage()));
    runner.listFailures().stream()
        .findFirst()
        .ifPresent(failure -> failure.getCause().printStackTrace(System.out));
    System.exit(runner.listFailures().isEmpty() ? 0 : 1);
  }

  static int getDefaultThreadCount() {
    return Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
  }

  /** Returns when all seeds have run, or after the first {@value #MAX_FAILURE_COUNT} failures. */
  void runSeeds(int threadCount) throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      for (Future<?> worker :
          executor.invokeAll(
              Collections.nCopies(threadCount, Executors.callable(this::runRemainingSeeds)))) {
        worker.get();
      }
    } finally {
      executor.shutdown();
    }
  }

  Coverage getCoverage() {
    return coverage;
  }

  List<AssertionError> listFailures() {
    return failuresBySeed.entrySet().stream()
        .map(
            entry ->
                new AssertionError(
                    "FAILED seed=%d: %s".formatted(entry.getKey(), entry.getValue()),
                    entry.getValue()))
        .toList();
  }

  private void runRemainingSeeds() {
    for (long seed = claimSeed(); seed < endSeed; seed = claimSeed()) {
      SeededRun run = new SeededRun(seed, PlantedBug.NONE);
      if (seed % WATCH_SEED_INTERVAL == 0) {
        run.enableWatches();
      }
      if (seed % SNAPSHOT_SEED_INTERVAL == 0) {
        run.enableSnapshots();
      }
      try {
        run.run();
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        recordFailure(seed, e);
      }
      recordCoverage(run);
    }
  }

  private synchronized long claimSeed() {
    return failuresBySeed.size() < MAX_FAILURE_COUNT ? nextSeed++ : endSeed;
  }

  private synchronized void recordFailure(long seed, Throwable failure) {
    failuresBySeed.put(seed, failure);
  }

  private synchronized void recordCoverage(SeededRun run) {
    coverage.count("seeds");
    coverage.addAll(run.getCoverage());
  }
}
