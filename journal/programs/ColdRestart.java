import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Kills and restarts a local cluster under many open logs, and prints when they flush again. Each
 * log appends one record per {@code -Dinterval} milliseconds, also during the outage.
 *
 * <p>Usage: {@code java -cp 'HOME/lib/*' ColdRestart.java HOME DIRECTORY [OPTIONS OF cluster start]}.
 * The servers count as ready when the leader has logged the last registration.
 */
final class ColdRestart {
  private static final int LOG_COUNT = Integer.getInteger("logs", 10_000);
  private static final int CLIENT_COUNT = Integer.getInteger("clients", 20);
  private static final int INTERVAL_MILLIS = Integer.getInteger("interval", 1000);
  private static final int RECORD_BYTES = 300;

  private interface Operation {
    void run(int index) throws Exception;
  }

  private static final ChainFsClient[] clients = new ChainFsClient[CLIENT_COUNT];
  private static final ChainFsOutputStream[] logs = new ChainFsOutputStream[LOG_COUNT];
  private static final int[] recordCounts = new int[LOG_COUNT];
  private static final AtomicLongArray resumeMillis = new AtomicLongArray(LOG_COUNT);
  private static volatile long killMillis = Long.MAX_VALUE;
  private static String clusterCommand;

  public static void main(String[] arguments) throws Exception {
    String directory = arguments[1];
    clusterCommand = arguments[0] + "/bin/chainfs cluster %s -d " + directory;
    int exitStatus = 0;
    try {
      long startMillis = System.currentTimeMillis();
      runCluster("start " + String.join(" ", List.of(arguments).subList(2, arguments.length)));
      System.out.printf("first start at %s took %d ms%n", Instant.ofEpochMilli(startMillis), System.currentTimeMillis() - startMillis);
      runRestarts(directory);
    } catch (Exception e) {
      e.printStackTrace();
      exitStatus = 1;
    }
    runCluster("stop");
    runCommand(Boolean.getBoolean("keep") ? "true" : "rm -rf " + directory);
    Runtime.getRuntime().halt(exitStatus);
  }

  private static void runRestarts(String directory) throws Exception {
    String uri = findAll(runCluster("status --json"), "\"uri\" ?: ?\"([^\"]+)\"").get(0);
    runParallel(CLIENT_COUNT, index -> clients[index] = ChainFsClient.connect(uri));
    runParallel(LOG_COUNT, index -> {
      logs[index] = clients[index % CLIENT_COUNT].create("/logs/" + index);
      appendRecord(index).join();
    });
    ScheduledExecutorService timer = Executors.newScheduledThreadPool(1);
    for (int index = 0; index < LOG_COUNT; index++) {
      int logIndex = index;
      timer.scheduleAtFixedRate(() -> appendRecord(logIndex), 1000L * INTERVAL_MILLIS * index / LOG_COUNT, 1000L * INTERVAL_MILLIS, TimeUnit.MICROSECONDS);
    }
    for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
      Thread.sleep(1000L * Integer.getInteger("seconds", 10));
      measureRestart(directory);
    }
    timer.shutdown();
    timer.awaitTermination(10, TimeUnit.SECONDS);
    runParallel(LOG_COUNT, ColdRestart::verifyLog);
    System.out.println("verified " + Arrays.stream(recordCounts).sum() + " records");
  }

  private static void measureRestart(String directory) throws Exception {
    killCluster();
    Thread.sleep(100);
    IntStream.range(0, LOG_COUNT).forEach(index -> resumeMillis.set(index, 0));
    killMillis = System.currentTimeMillis();
    Thread.sleep(3000);
    long startMillis = System.currentTimeMillis();
    Process hook = new ProcessBuilder("sh", "-c", System.getProperty("hook", "true")).inheritIO().start();
    runCluster("start");
    while (IntStream.range(0, LOG_COUNT).anyMatch(index -> resumeMillis.get(index) == 0) && System.currentTimeMillis() - startMillis < 1000L * Integer.getInteger("timeout", 120)) {
      Thread.sleep(50);
    }
    hook.waitFor();
    long readyMillis = runCommand("grep -h 'Node .* registered' " + directory + "/metadata-*/*.log").lines()
        .mapToLong(line -> OffsetDateTime.parse(line.split(" ")[0]).toInstant().toEpochMilli()).max().orElseThrow();
    long[] millis = IntStream.range(0, LOG_COUNT).mapToLong(index -> (resumeMillis.get(index) == 0 ? System.currentTimeMillis() : resumeMillis.get(index)) - readyMillis).sorted().toArray();
    System.out.printf("ready at %s after %d ms; then first/p50/p90/last=%d/%d/%d/%d ms%n", Instant.ofEpochMilli(readyMillis), readyMillis - startMillis,
        millis[0], millis[LOG_COUNT / 2], millis[LOG_COUNT * 9 / 10], millis[LOG_COUNT - 1]);
  }

  private static void killCluster() throws Exception {
    runCommand("kill -KILL " + String.join(" ", findAll(runCluster("status --json"), "\"pid\" ?: ?(\\d+)")));
  }

  private static byte[] createRecord(int index, int recordIndex) {
    byte[] record = new byte[RECORD_BYTES];
    new Random((long) index << 32 | recordIndex).nextBytes(record);
    return record;
  }

  private static CompletableFuture<?> appendRecord(int index) {
    long startMillis = System.currentTimeMillis();
    try {
      logs[index].write(createRecord(index, recordCounts[index]++));
      return logs[index].flushAsync().thenRun(() -> {
        if (startMillis >= killMillis) {
          resumeMillis.compareAndSet(index, 0, System.currentTimeMillis());
        }
      });
    } catch (IOException e) {
      e.printStackTrace();
      return CompletableFuture.failedFuture(e);
    }
  }

  private static void verifyLog(int index) throws IOException {
    logs[index].close();
    try (InputStream input = clients[index % CLIENT_COUNT].open("/logs/" + index)) {
      for (int count = 0; count <= recordCounts[index]; count++) {
        if (!Arrays.equals(input.readNBytes(RECORD_BYTES), count < recordCounts[index] ? createRecord(index, count) : new byte[0])) {
          throw new IOException("/logs/" + index + " differs at record " + count);
        }
      }
    }
  }

  private static void runParallel(int count, Operation operation) throws Exception {
    var executor = Executors.newFixedThreadPool(200);
    for (var future : IntStream.range(0, count).mapToObj(index -> executor.submit(() -> {
      operation.run(index);
      return null;
    })).toList()) {
      future.get();
    }
    executor.shutdown();
  }

  private static List<String> findAll(String text, String pattern) {
    return Pattern.compile(pattern).matcher(text).results().map(result -> result.group(1)).toList();
  }

  private static String runCluster(String command) throws Exception {
    return runCommand(clusterCommand.formatted(command));
  }

  private static String runCommand(String command) throws Exception {
    Process process = new ProcessBuilder("sh", "-c", command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes());
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed");
    }
    return output;
  }
}
