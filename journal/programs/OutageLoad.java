import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Loads a running cluster with 2,000 clients, and reports the stalls that faults from outside cause.
 * Uses only the public API: {@code java -Dtls.directory=D -cp "LIB/*" OutageLoad.java URI MODE...}.
 *
 * <p>{@code lease} recovers 1, 200 and 2,000 files. {@code mutate} creates five directories per
 * client and second for {@code -Dseconds}. {@code write} flushes logs until each has had a stall of
 * 2 s, continues for 3 s, and verifies them.
 */
final class OutageLoad {
  private static final int CLIENT_COUNT = Integer.getInteger("clients", 2000);
  private static final int INTERVAL_MILLIS = Integer.getInteger("interval", 100);
  private static final long MIN_STALL_MILLIS = 300;

  private interface Operation {
    void run(int index) throws Exception;
  }

  private record Stall(long startMillis, long endMillis) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ChainFsClient[] clients = new ChainFsClient[CLIENT_COUNT];
  private final byte[] record = new byte[300];
  private final String directory = "/" + System.nanoTime() + "/";
  private volatile boolean running = true;

  public static void main(String[] arguments) {
    try {
      new OutageLoad().runModes(arguments[0], List.of(arguments));
      System.exit(0);
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private void runModes(String uri, List<String> modes) throws Exception {
    new Random(1).nextBytes(record);
    Map<String, String> settings = Map.of("tls.directory", System.getProperty("tls.directory", ""));
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients[index] = ChainFsClient.connect(uri, settings);
    }
    writeFile(0, directory + "first").close();
    awaitAll(startThreads(CLIENT_COUNT, index -> clients[index].createDirectories(directory)));
    if (modes.contains("mutate")) {
      measureMutations();
    }
    if (modes.contains("lease")) {
      for (int fileCount : List.of(1, 200, CLIENT_COUNT)) {
        long[] millis = new long[5];
        for (int round = 0; round < millis.length; round++) {
          millis[round] = measureLeaseRecovery(directory + fileCount + "-" + round + "/", fileCount);
        }
        System.out.println("lease recovery of " + fileCount + ": " + Arrays.toString(millis) + " ms");
      }
    }
    if (modes.contains("write")) {
      measureWriters();
    }
  }

  private ChainFsOutputStream writeFile(int index, String path) throws IOException {
    ChainFsOutputStream output = clients[index].create(path);
    output.write(record);
    output.flush();
    return output;
  }

  /** Another client recovers each file, all at the same moment. */
  private long measureLeaseRecovery(String prefix, int fileCount) throws Exception {
    awaitAll(startThreads(fileCount, index -> writeFile(index, prefix + index).abort()));
    CountDownLatch start = new CountDownLatch(1);
    List<Future<?>> recoveries = startThreads(fileCount, index -> {
      start.await();
      clients[(index + 1) % fileCount].recoverLease(prefix + index);
    });
    Thread.sleep(200);
    long startNanos = System.nanoTime();
    start.countDown();
    awaitAll(recoveries);
    long millis = (System.nanoTime() - startNanos) / 1_000_000;
    awaitAll(startThreads(fileCount, index -> verifyRecords(index, prefix + index, 1)));
    return millis;
  }

  private void measureMutations() throws Exception {
    Queue<Stall> stalls = new ConcurrentLinkedQueue<>();
    long endMillis = System.currentTimeMillis() + 1000L * Integer.getInteger("seconds", 30);
    System.out.println("mutating from " + Instant.now());
    awaitAll(startThreads(CLIENT_COUNT, index -> {
      for (Thread.sleep(index % 200); System.currentTimeMillis() < endMillis; Thread.sleep(200)) {
        long startMillis = System.currentTimeMillis();
        clients[index].createDirectories(directory + index + "-" + startMillis);
        if (System.currentTimeMillis() - startMillis >= MIN_STALL_MILLIS) {
          stalls.add(new Stall(startMillis, System.currentTimeMillis()));
        }
      }
    }));
    List<Stall> episode = new ArrayList<>();
    for (Stall stall : stalls.stream().sorted(Comparator.comparing(Stall::startMillis)).toList()) {
      if (!episode.isEmpty() && stall.startMillis() > episode.get(episode.size() - 1).endMillis() + 2000) {
        printStalls(episode);
        episode.clear();
      }
      episode.add(stall);
    }
    printStalls(episode);
  }

  private void measureWriters() throws Exception {
    // Earlier rolls leave a metadata log to replay.
    awaitAll(startThreads(CLIENT_COUNT, index -> {
      for (int roll = 0; roll < Integer.getInteger("rolls", 5); roll++) {
        writeFile(index, directory + "rolled/" + index + "-" + roll).close();
      }
    }));
    ChainFsOutputStream[] logs = new ChainFsOutputStream[CLIENT_COUNT];
    awaitAll(startThreads(CLIENT_COUNT, index -> logs[index] = writeFile(index, directory + index)));
    int[] recordCounts = new int[CLIENT_COUNT];
    Stall[] stalls = new Stall[CLIENT_COUNT];
    CountDownLatch resumed = new CountDownLatch(CLIENT_COUNT);
    List<Future<?>> writers = startThreads(CLIENT_COUNT, index -> {
      for (Thread.sleep(index % INTERVAL_MILLIS); running; Thread.sleep(INTERVAL_MILLIS)) {
        long startMillis = System.currentTimeMillis();
        logs[index].write(record);
        logs[index].flush();
        recordCounts[index]++;
        if (System.currentTimeMillis() - startMillis >= 2000) {
          boolean first = stalls[index] == null;
          stalls[index] = new Stall(startMillis, System.currentTimeMillis());
          if (first) {
            resumed.countDown();
          }
        }
      }
    });
    System.out.println("writing from " + Instant.now());
    while (resumed.getCount() > 0 && writers.stream().noneMatch(Future::isDone)) {
      Thread.sleep(50);
    }
    Thread.sleep(3000);
    running = false;
    awaitAll(writers);
    printStalls(List.of(stalls));
    awaitAll(startThreads(CLIENT_COUNT, index -> {
      logs[index].close();
      verifyRecords(index, directory + index, 1 + recordCounts[index]);
    }));
    System.out.println("verified");
  }

  private void verifyRecords(int index, String path, int recordCount) throws IOException {
    try (InputStream input = clients[index].open(path)) {
      for (int count = 0; count <= recordCount; count++) {
        if (!Arrays.equals(input.readNBytes(record.length), count < recordCount ? record : new byte[0])) {
          throw new IOException(path + " differs at record " + count + " of " + recordCount);
        }
      }
    }
  }

  private static void printStalls(List<Stall> stalls) {
    int count = stalls.size();
    if (count > 0) {
      long[] ends = stalls.stream().mapToLong(Stall::endMillis).sorted().toArray();
      System.out.printf(
          "stalls=%d longest_ms=%d start=%s first_end=%s median_end=%s p99_end=%s last_end=%s%n",
          count,
          stalls.stream().mapToLong(stall -> stall.endMillis() - stall.startMillis()).max().orElseThrow(),
          formatTime(stalls.stream().mapToLong(Stall::startMillis).min().orElseThrow()),
          formatTime(ends[0]), formatTime(ends[count / 2]), formatTime(ends[count * 99 / 100]), formatTime(ends[count - 1]));
    }
  }

  private static String formatTime(long millis) {
    return "%tT.%<tL".formatted(millis);
  }

  private List<Future<?>> startThreads(int threadCount, Operation operation) {
    List<Future<?>> futures = new ArrayList<>();
    while (futures.size() < threadCount) {
      int index = futures.size();
      futures.add(threads.submit(() -> {
        operation.run(index);
        return null;
      }));
    }
    return futures;
  }

  private static void awaitAll(List<Future<?>> futures) throws Exception {
    for (Future<?> future : futures) {
      future.get();
    }
  }
}
