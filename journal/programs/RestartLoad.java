import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Measures lease recovery, leader failover, and the restart of all servers under 2,000 writers, on
 * a local cluster with TLS. The arguments select among {@code lease}, {@code failover} and {@code
 * restart}. Uses only the public API, so it runs in the checkout of any commit: {@code java -cp
 * "$(bin/build-runtime)/*" RestartLoad.java restart}.
 *
 * <p>SIGKILL stands in for the power loss, so the page cache survives. Each server restarts through
 * {@code bin/chainfs} on {@code -Dcores} cores, and has a class archive only with {@code -Darchive=on}.
 */
final class RestartLoad {
  private static final int CLIENT_COUNT = Integer.getInteger("clients", 2000);
  private static final int CORES_PER_SERVER = Integer.getInteger("cores", 2);
  private static final int RECORD_BYTES = 300;
  private static final long MILLISECOND = 1_000_000;

  private interface Operation {
    void run(int index) throws Exception;
  }

  private static final List<Process> restartedServers = new ArrayList<>();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ChainFsClient[] clients = new ChainFsClient[CLIENT_COUNT];
  private final byte[] record = new byte[RECORD_BYTES];
  private final String directory;
  private volatile boolean running;
  private volatile long restartNanos = Long.MAX_VALUE;

  private RestartLoad(String directory) {
    this.directory = directory;
    new Random(1).nextBytes(record);
  }

  public static void main(String[] arguments) throws Exception {
    String directory = Files.createTempDirectory("restart-load").toString();
    int exitStatus = 0;
    try {
      runCommand("bin/chainfs cluster start --tls --storage-nodes 8 --set block.size=128MiB --directory " + directory);
      new RestartLoad(directory).runMeasurements(List.of(arguments));
    } catch (Exception e) {
      e.printStackTrace();
      exitStatus = 1;
    }
    restartedServers.forEach(server -> server.destroyForcibly().onExit().join());
    runCommand("bin/chainfs cluster stop --directory " + directory);
    runCommand(Boolean.getBoolean("keep") ? "true" : "rm -rf " + directory);
    System.exit(exitStatus);
  }

  private void runMeasurements(List<String> names) throws Exception {
    String uri = findAll(readStatus(), "\"uri\":\"([^\"]+)\"").get(0);
    Map<String, String> settings = Map.of("tls.directory", runCommand("ls -d " + directory + "/tls/admin/*").strip());
    awaitAll(startThreads(CLIENT_COUNT, index -> clients[index] = ChainFsClient.connect(uri, settings)));
    awaitAll(startThreads(CLIENT_COUNT, index -> clients[index].createDirectories("/connected")));
    if (names.contains("lease")) {
      // The first round of each size is reported too, and runs cold code.
      for (int fileCount : List.of(1, 200, CLIENT_COUNT)) {
        long[] millis = new long[Integer.getInteger("rounds", 4)];
        for (int round = 0; round < millis.length; round++) {
          millis[round] = measureLeaseRecovery("/lease/" + fileCount + "-" + round + "/", fileCount);
        }
        System.out.println("lease recovery of " + fileCount + ": " + Arrays.toString(millis) + " ms");
      }
    }
    if (names.contains("failover")) {
      measureFailover("STOP");
      measureFailover("KILL");
    }
    if (names.contains("restart")) {
      measureRestart();
    }
  }

  /** Another client recovers each file, all at the same moment. */
  private long measureLeaseRecovery(String prefix, int fileCount) throws Exception {
    awaitAll(startThreads(fileCount, index -> {
      ChainFsOutputStream output = clients[index].create(prefix + index);
      output.write(record);
      output.flush();
      output.abort();
    }));
    CountDownLatch start = new CountDownLatch(1);
    List<Future<?>> recoveries = startThreads(fileCount, index -> {
      start.await();
      clients[(index + 1) % fileCount].recoverLease(prefix + index);
    });
    Thread.sleep(200);
    long startNanos = System.nanoTime();
    start.countDown();
    awaitAll(recoveries);
    long millis = (System.nanoTime() - startNanos) / MILLISECOND;
    awaitAll(startThreads(fileCount, index -> verifyRecords(index, prefix + index, 1)));
    return millis;
  }

  private void measureFailover(String signal) throws Exception {
    String leader = findAll(readStatus(), "(\\{[^{}]*\"leader\":true[^{}]*})").get(0);
    String pid = findAll(leader, "\"pid\":(\\d+)").get(0);
    long[] longestMillis = new long[CLIENT_COUNT];
    running = true;
    List<Future<?>> writers = startThreads(CLIENT_COUNT, index -> {
      for (Thread.sleep(index % 200); running; Thread.sleep(200)) {
        long startNanos = System.nanoTime();
        clients[index].createDirectories("/" + signal + "/" + index + "-" + startNanos);
        longestMillis[index] = Math.max(longestMillis[index], (System.nanoTime() - startNanos) / MILLISECOND);
      }
    });
    Thread.sleep(2000);
    Arrays.fill(longestMillis, 0);
    runCommand("kill -" + signal + " " + pid);
    try {
      Thread.sleep(2000);
      running = false;
      awaitAll(writers);
    } finally {
      String name = findAll(leader, "\"name\":\"([^\"]+)\"").get(0);
      runCommand(signal.equals("STOP") ? "kill -CONT " + pid : "bin/chainfs cluster start-node " + name + " --directory " + directory);
    }
    printMillis("longest call after " + signal, longestMillis);
    Thread.sleep(2000);
  }

  private void measureRestart() throws Exception {
    int[] recordCounts = new int[CLIENT_COUNT];
    long[] resumeMillis = new long[CLIENT_COUNT];
    // Earlier rolls leave a metadata log to replay.
    awaitAll(startThreads(CLIENT_COUNT, index -> {
      for (int roll = 0; roll < Integer.getInteger("rolls", 10); roll++) {
        try (ChainFsOutputStream output = clients[index].create("/rolled/" + index + "-" + roll)) {
          output.write(record);
          output.flush();
        }
      }
    }));
    ChainFsOutputStream[] logs = new ChainFsOutputStream[CLIENT_COUNT];
    awaitAll(startThreads(CLIENT_COUNT, index -> logs[index] = clients[index].create("/logs/" + index)));
    List<Future<?>> writers = startThreads(CLIENT_COUNT, index -> {
      do {
        Thread.sleep(Integer.getInteger("interval", 5));
        logs[index].write(record);
        logs[index].flush();
        recordCounts[index]++;
      } while (System.nanoTime() < restartNanos);
      resumeMillis[index] = (System.nanoTime() - restartNanos) / MILLISECOND;
      // Resumed writers keep loading the cluster.
      while (running) {
        Thread.sleep(Integer.getInteger("interval", 5));
        logs[index].write(record);
        logs[index].flush();
        recordCounts[index]++;
      }
    });
    running = true;
    String status = readStatus();
    Thread.sleep(5000);
    runCommand("kill -KILL " + String.join(" ", findAll(status, "\"pid\":(\\d+)")));
    Thread.sleep(4000);
    restartServers(findAll(status, "\"name\":\"([^\"]+)\""));
    while (Arrays.stream(resumeMillis).anyMatch(millis -> millis == 0) && writers.stream().noneMatch(Future::isDone)) {
      Thread.sleep(50);
    }
    running = false;
    awaitAll(writers);
    printMillis("first flush after the restart", resumeMillis);
    awaitAll(startThreads(CLIENT_COUNT, index -> {
      logs[index].close();
      verifyRecords(index, "/logs/" + index, recordCounts[index]);
    }));
  }

  private void restartServers(List<String> names) throws IOException {
    System.out.println("restart at " + Instant.now());
    restartNanos = System.nanoTime();
    for (int index = 0; index < names.size(); index++) {
      String nodeDirectory = directory + "/" + names.get(index);
      String cores = index * CORES_PER_SERVER + "-" + ((index + 1) * CORES_PER_SERVER - 1);
      String role = names.get(index).replaceAll("-.*", "");
      ProcessBuilder builder = new ProcessBuilder(
          "setsid", "taskset", "-c", cores, "bin/chainfs", role, "--exit-on-eof",
          "--config", nodeDirectory + "/node.properties", "--log-directory", nodeDirectory);
      builder.environment().put("CHAINFS_CLASS_ARCHIVE", System.getProperty("archive", "off"));
      builder.environment().put("CHAINFS_OPTS", "-Xmx2g");
      restartedServers.add(builder.redirectErrorStream(true).redirectOutput(Path.of(nodeDirectory, "console.log").toFile()).start());
    }
  }

  private void verifyRecords(int index, String path, int recordCount) throws IOException {
    try (InputStream input = clients[index].open(path)) {
      for (int count = 0; count <= recordCount; count++) {
        if (!Arrays.equals(input.readNBytes(RECORD_BYTES), count < recordCount ? record : new byte[0])) {
          throw new IOException(path + " differs at record " + count + " of " + recordCount);
        }
      }
    }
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

  private String readStatus() throws Exception {
    return runCommand("bin/chainfs cluster status --json --directory " + directory).replaceAll("\\s", "");
  }

  private static void awaitAll(List<Future<?>> futures) throws Exception {
    for (Future<?> future : futures) {
      future.get();
    }
  }

  private static void printMillis(String name, long[] values) {
    long[] millis = Arrays.stream(values).sorted().toArray();
    int count = millis.length;
    System.out.printf("%s: min=%d p50=%d p99=%d max=%d ms%n", name, millis[0], millis[count / 2], millis[count * 99 / 100], millis[count - 1]);
  }

  private static List<String> findAll(String text, String pattern) {
    return Pattern.compile(pattern).matcher(text).results().map((MatchResult result) -> result.group(1)).toList();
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
