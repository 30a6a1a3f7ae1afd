import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures goodput, each writer's share and rebuilds under overload; see separate-machines.md.
 *
 * <p>Arguments: URI TLS_DIRECTORY WRITER_COUNT RECORD_BYTES WARMUP_SECONDS SECONDS. A record is due
 * every 5 ms. RECORD_BYTES=0 selects one greedy client whose streams never wait for a flush.
 */
public final class Overload {
  private static final long INTERVAL_NANOS = 5_000_000;

  /** A flushAsync follows each chunk, so that progress within a large batch is visible. */
  private static final int CHUNK_BYTES = 60_000;

  private static final int CONTENT_PERIOD = 1_000_003;
  private static final byte[] CONTENT = new byte[CONTENT_PERIOD + CHUNK_BYTES];
  private static final int VERIFIED_FILE_STRIDE = 10;

  private static volatile boolean stopped;

  private interface Task {
    void run(int index) throws IOException;
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          System.exit(1);
        });
    int writerCount = Integer.parseInt(arguments[2]);
    int recordBytes = Integer.parseInt(arguments[3]);
    int seconds = Integer.parseInt(arguments[5]);
    new Random().nextBytes(CONTENT);
    System.arraycopy(CONTENT, 0, CONTENT, CONTENT_PERIOD, CHUNK_BYTES);

    Map<String, Integer> rebuildCounts = new ConcurrentHashMap<>();
    List<ChainFsClient> clients = new ArrayList<>();
    while (clients.size() < (recordBytes == 0 ? 1 : writerCount)) {
      var client = ChainFsClient.connect(arguments[0], Map.of("tls.directory", arguments[1]));
      client.setRecoveryListener(
          recovery -> rebuildCounts.merge(recovery.cause().replaceAll("\\d+", "N"), 1, Integer::sum));
      clients.add(client);
    }
    String directory = "/overload-" + UUID.randomUUID();
    var outputs = new ChainFsOutputStream[writerCount];
    Task create =
        index -> {
          outputs[index] = clients.get(index % clients.size()).create(directory + "/" + index);
          // The first flush opens the pipeline, so that no TLS handshake falls into the run.
          outputs[index].write(CONTENT, getContentOffset(index, 0), 1);
          outputs[index].flush();
        };
    awaitTasks(startTasks(writerCount, 64, create));

    AtomicLongArray flushedLengths = new AtomicLongArray(writerCount);
    Task write = index -> writeLog(outputs[index], index, recordBytes, flushedLengths);
    List<Future<?>> writers = startTasks(writerCount, writerCount, write);
    Thread.sleep(1000L * Integer.parseInt(arguments[4]));
    long[] startLengths = IntStream.range(0, writerCount).mapToLong(flushedLengths::get).toArray();
    Thread.sleep(1000L * seconds);
    long[] byteCounts =
        IntStream.range(0, writerCount)
            .mapToLong(index -> flushedLengths.get(index) - startLengths[index])
            .sorted()
            .toArray();
    double meanBytes = Arrays.stream(byteCounts).average().orElseThrow();
    System.out.printf(
        "offered=%d MB/s goodput=%.1f MB/s share min=%.2f p10=%.2f p50=%.2f max=%.2f rebuilds=%s%n",
        writerCount * (recordBytes * 1000L) / INTERVAL_NANOS,
        meanBytes * writerCount / seconds / 1e6,
        byteCounts[0] / meanBytes,
        byteCounts[writerCount / 10] / meanBytes,
        byteCounts[writerCount / 2] / meanBytes,
        byteCounts[writerCount - 1] / meanBytes,
        rebuildCounts);

    stopped = true;
    Arrays.stream(outputs).forEach(ChainFsOutputStream::abort);
    awaitTasks(writers);
    Task verify =
        index -> {
          if (index % VERIFIED_FILE_STRIDE == 0) {
            verifyLog(clients.get(0), directory + "/" + index, index, flushedLengths.get(index));
          }
        };
    awaitTasks(startTasks(writerCount, 16, verify));
    clients.get(0).delete(directory, true);
    System.exit(0);
  }

  private static void writeLog(
      ChainFsOutputStream output, int index, int recordBytes, AtomicLongArray flushedLengths)
      throws IOException {
    long startNanos = System.nanoTime();
    long length = output.getLength();
    try {
      while (!stopped) {
        long dueCount = (System.nanoTime() - startNanos) / INTERVAL_NANOS + 1;
        long dueLength = recordBytes == 0 ? Long.MAX_VALUE : dueCount * recordBytes;
        while (length < dueLength) {
          int byteCount = (int) Math.min(CHUNK_BYTES, dueLength - length);
          output.write(CONTENT, getContentOffset(index, length), byteCount);
          length += byteCount;
          output
              .flushAsync()
              .thenAccept(flushed -> flushedLengths.accumulateAndGet(index, flushed, Math::max));
        }
        output.flush();
        LockSupport.parkNanos(startNanos + dueCount * INTERVAL_NANOS - System.nanoTime());
      }
    } catch (IOException error) {
      if (!stopped) {
        throw error;
      }
    }
  }

  private static void verifyLog(ChainFsClient client, String path, int index, long length)
      throws IOException {
    try (InputStream input = client.open(path)) {
      for (long offset = 0; offset < length; offset += CHUNK_BYTES) {
        int byteCount = (int) Math.min(CHUNK_BYTES, length - offset);
        byte[] actual = input.readNBytes(byteCount);
        int start = getContentOffset(index, offset);
        if (!Arrays.equals(actual, 0, actual.length, CONTENT, start, start + byteCount)) {
          throw new IOException("wrong content in path=%s at offset=%d".formatted(path, offset));
        }
      }
    }
  }

  private static int getContentOffset(int index, long fileOffset) {
    return (int) ((fileOffset + 997L * index) % CONTENT_PERIOD);
  }

  private static List<Future<?>> startTasks(int taskCount, int threadCount, Task task) {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    List<Future<?>> futures =
        IntStream.range(0, taskCount)
            .<Future<?>>mapToObj(
                index ->
                    executor.submit(
                        () -> {
                          task.run(index);
                          return null;
                        }))
            .toList();
    executor.shutdown();
    return futures;
  }

  private static void awaitTasks(List<Future<?>> futures) throws Exception {
    for (Future<?> future : futures) {
      future.get();
    }
  }
}
