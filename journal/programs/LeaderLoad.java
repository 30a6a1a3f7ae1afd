import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures a local cluster's metadata leader under 2,000 clients: reads during bursts of closes and
 * creates, then mutations across a freeze and a kill. Uses only the public API, so it runs in the
 * checkout of any commit: {@code java -cp "$(bin/build-runtime)/*" LeaderLoad.java}.
 */
final class LeaderLoad {
  private static final int CLIENT_COUNT = 2000;
  private static final int WARM_UP_BURSTS = 3;
  private static final long MILLISECOND = 1_000_000;
  private static final byte[] CONTENT = "x".repeat(1000).getBytes();

  /** With {@code -Dfiles=true}, clients write small files without pause during the failovers. */
  private static final boolean WRITE_FILES = Boolean.getBoolean("files");

  private interface Operation {
    void run(int index) throws Exception;
  }

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ChainFsClient[] clients = new ChainFsClient[CLIENT_COUNT];
  private final String directory;
  private volatile boolean running;

  private LeaderLoad(String directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 1) {
      new LeaderLoad("").runReader(ChainFsClient.connect(arguments[0]));
      System.exit(0);
    }
    String directory = Files.createTempDirectory("leader-load").toString();
    int exitStatus = 0;
    try {
      runCommand("bin/chainfs", "cluster", "start", "--directory", directory, "--storage-nodes", "12");
      new LeaderLoad(directory).runMeasurements();
    } catch (Exception e) {
      e.printStackTrace();
      exitStatus = 1;
    }
    runCommand("bin/chainfs", "cluster", "stop", "--directory", directory);
    runCommand("rm", "-rf", directory);
    System.exit(exitStatus);
  }

  private void runMeasurements() throws Exception {
    String uri = findGroup(readStatus(), "\"uri\":\"([^\"]+)\"");
    awaitAll(startThreads(CLIENT_COUNT, index -> clients[index] = ChainFsClient.connect(uri)));
    measureBursts(uri);
    measureFailover("STOP");
    Thread.sleep(3000);
    measureFailover("KILL");
  }

  /** Runs in its own JVM. Bytes on standard input start and stop the reads of each burst. */
  private void runReader(ChainFsClient reader) throws Exception {
    try (OutputStream output = reader.create("/read")) {
      output.write(CONTENT);
    }
    for (int count = 0; count < 1000; count++) {
      verifyContent(reader);
    }
    System.out.println();
    Queue<Long> statusLatencies = new ConcurrentLinkedQueue<>();
    Queue<Long> readLatencies = new ConcurrentLinkedQueue<>();
    for (int burst = 0; System.in.read() >= 0; burst++) {
      if (burst == WARM_UP_BURSTS) {
        List.of(statusLatencies, readLatencies).forEach(Queue::clear);
      }
      running = true;
      List<Future<?>> readers = startPeriodic(50, 250, readLatencies, index -> verifyContent(reader));
      readers.addAll(startPeriodic(50, 250, statusLatencies, index -> reader.getStatus("/read")));
      System.in.read();
      running = false;
      awaitAll(readers);
      System.out.println();
    }
    printLatencies("status", statusLatencies);
    printLatencies("read", readLatencies);
  }

  private void measureBursts(String uri) throws Exception {
    String classPath = System.getProperty("java.class.path");
    String source = System.getProperty("jdk.launcher.sourcefile");
    Process reader =
        new ProcessBuilder("java", "-cp", classPath, source, uri)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    reader.getInputStream().read();
    OutputStream[] logs = new OutputStream[CLIENT_COUNT];
    Queue<Long> rollLatencies = new ConcurrentLinkedQueue<>();
    for (int burst = 0; burst < WARM_UP_BURSTS + 10; burst++) {
      if (burst == WARM_UP_BURSTS) {
        rollLatencies.clear();
      }
      signalReader(reader);
      String prefix = "/logs/" + burst + "-";
      long startNanos = System.nanoTime();
      Operation roll =
          index -> {
            if (logs[index] != null) {
              logs[index].close();
            }
            logs[index] = clients[index].create(prefix + index);
            logs[index].write(CONTENT);
            logs[index].flush();
            rollLatencies.add(System.nanoTime() - startNanos);
          };
      awaitAll(startThreads(CLIENT_COUNT, roll));
      signalReader(reader);
      reader.getInputStream().read();
      Thread.sleep(300);
    }
    reader.getOutputStream().close();
    printLatencies("roll", rollLatencies);
    reader.getInputStream().transferTo(System.out);
  }

  private static void signalReader(Process reader) throws IOException {
    reader.getOutputStream().write(0);
    reader.getOutputStream().flush();
  }

  private void measureFailover(String signal) throws Exception {
    String leader = findGroup(readStatus(), "(\\{[^{}]*\"leader\":true[^{}]*})");
    String pid = findGroup(leader, "\"pid\":(\\d+)");
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    Operation mutation =
        index -> {
          long startNanos = System.nanoTime();
          String path = "/" + signal + "/" + index + "-" + startNanos;
          if (WRITE_FILES) {
            try (OutputStream output = clients[index].create(path)) {
              output.write(CONTENT);
            }
          } else {
            clients[index].createDirectories(path);
          }
          latencies.add(System.nanoTime() - startNanos);
        };
    running = true;
    List<Future<?>> writers = startPeriodic(CLIENT_COUNT, WRITE_FILES ? 0 : 200, new ConcurrentLinkedQueue<>(), mutation);
    Thread.sleep(2000);
    runCommand("sh", "-c", "kill -" + signal + " " + pid);
    try {
      Thread.sleep(3000);
      running = false;
      awaitAll(writers);
    } finally {
      runCommand("sh", "-c", signal.equals("STOP") ? "kill -CONT " + pid : "true");
    }
    if (clients[0].listDirectory("/" + signal).size() != latencies.size()) {
      throw new IOException("the listing differs from the " + latencies.size() + " acknowledged calls");
    }
    printLatencies(signal, latencies);
  }

  /** Counts each latency from the time at which the operation was due. */
  private List<Future<?>> startPeriodic(
      int threadCount, long intervalMillis, Queue<Long> latencies, Operation operation) {
    long intervalNanos = intervalMillis * MILLISECOND;
    return startThreads(
        threadCount,
        index -> {
          long dueNanos = System.nanoTime() + intervalNanos * index / threadCount;
          for (; running; dueNanos += intervalNanos) {
            while (System.nanoTime() < dueNanos) {
              LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            operation.run(index);
            latencies.add(System.nanoTime() - dueNanos);
          }
        });
  }

  private List<Future<?>> startThreads(int threadCount, Operation operation) {
    List<Future<?>> futures = new ArrayList<>();
    while (futures.size() < threadCount) {
      int index = futures.size();
      futures.add(
          threads.submit(
              () -> {
                operation.run(index);
                return null;
              }));
    }
    return futures;
  }

  private String readStatus() throws Exception {
    return runCommand("bin/chainfs", "cluster", "status", "--directory", directory, "--json")
        .replaceAll("\\s", "");
  }

  private static void verifyContent(ChainFsClient reader) throws IOException {
    try (InputStream input = reader.open("/read")) {
      if (!Arrays.equals(input.readAllBytes(), CONTENT)) {
        throw new IOException("/read has wrong content");
      }
    }
  }

  private static void awaitAll(List<Future<?>> futures) throws Exception {
    for (Future<?> future : futures) {
      future.get();
    }
  }

  private static void printLatencies(String name, Queue<Long> latencies) {
    long[] millis = latencies.stream().mapToLong(nanos -> nanos / MILLISECOND).sorted().toArray();
    int count = millis.length;
    System.out.printf(
        "%s: count=%d p50=%d p99=%d max=%d ms%n",
        name, count, millis[count / 2], millis[count * 99 / 100], millis[count - 1]);
  }

  private static String findGroup(String text, String pattern) throws IOException {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    if (!matcher.find()) {
      throw new IOException(pattern + " does not occur in " + text);
    }
    return matcher.group(1);
  }

  private static String runCommand(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes());
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed");
    }
    return output;
  }
}
