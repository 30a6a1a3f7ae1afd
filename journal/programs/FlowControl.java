import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Runs logs through phases of overload, and prints each phase's goodput, shares, latency from the due
 * time and rebuilds. See credits.md.
 *
 * <p>Arguments: URI WRITER_COUNT blocking|pipelined GREEDY_STREAM_COUNT PHASE... A phase is
 * SECONDS:RECORD_BYTES:GREEDY_RECORD_BYTES[:SHELL_COMMAND], and the command runs at its start. Each
 * writer has its own client; the greedy streams share one and never wait for a flush. A record is due
 * every 5 ms, and is skipped if the stream's buffer is full. Every tenth file is read back.
 */
public final class FlowControl {
  private static final long INTERVAL_NANOS = 5_000_000;
  private static final int CHUNK_BYTES = 60_000;

  /** A flush follows each chunk, so that progress within a large batch is visible. */
  private static final int LOG_CHUNK_BYTES = 4000;

  private static final int CONTENT_PERIOD = 1_000_003;
  private static final byte[] CONTENT = new byte[CONTENT_PERIOD + CHUNK_BYTES];
  private static final int PACER_COUNT = 3;

  private static final Recorder LATENCY_MICROS = new Recorder(2);
  private static final Map<String, Integer> REBUILD_COUNTS = new ConcurrentHashMap<>();
  private static volatile int recordBytes;
  private static volatile int greedyRecordBytes;
  private static volatile boolean stopped;

  private static final class Writer {
    final ChainFsClient client;
    final String path;
    final int index;
    final boolean greedy;
    final boolean blocking;
    final ChainFsOutputStream output;
    long dueNanos;
    long length;
    volatile long flushedLength;
    volatile long requestedLength;

    Writer(ChainFsClient client, String path, int index, boolean greedy, boolean blocking) {
      this.client = client;
      this.path = path;
      this.index = index;
      this.greedy = greedy;
      this.blocking = blocking;
      try {
        output = client.create(path);
        output.write(CONTENT, getContentOffset(0), 1);
        output.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      length = flushedLength = requestedLength = 1;
    }

    void writeDueRecords(long nowNanos) throws IOException {
      if (nowNanos < dueNanos || (blocking && flushedLength < requestedLength)) {
        return;
      }
      long firstDueNanos = dueNanos;
      long dueCount = (nowNanos - dueNanos) / INTERVAL_NANOS + 1;
      dueNanos += dueCount * INTERVAL_NANOS;
      long dueLength = length + dueCount * (greedy ? greedyRecordBytes : recordBytes);
      while (length < dueLength) {
        int byteCount = (int) Math.min(greedy ? CHUNK_BYTES : LOG_CHUNK_BYTES, dueLength - length);
        int count = output.tryWrite(ByteBuffer.wrap(CONTENT, getContentOffset(length), byteCount));
        if (count == 0) {
          return;
        }
        length += count;
        requestedLength = length;
        output
            .flushAsync()
            .thenAccept(
                durableLength -> {
                  flushedLength = Math.max(flushedLength, durableLength);
                  if (!greedy) {
                    LATENCY_MICROS.recordValue((System.nanoTime() - firstDueNanos) / 1000);
                  }
                });
      }
    }

    void verifyContent(ChainFsClient client) {
      try (InputStream input = client.open(path)) {
        for (long offset = 0; offset < flushedLength; offset += CHUNK_BYTES) {
          int byteCount = (int) Math.min(CHUNK_BYTES, flushedLength - offset);
          byte[] actual = input.readNBytes(byteCount);
          int start = getContentOffset(offset);
          if (!Arrays.equals(actual, 0, actual.length, CONTENT, start, start + byteCount)) {
            throw new IOException("wrong content in path=%s at offset=%d".formatted(path, offset));
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    int getContentOffset(long fileOffset) {
      return (int) ((fileOffset + 997L * index) % CONTENT_PERIOD);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          System.exit(1);
        });
    new Random().nextBytes(CONTENT);
    System.arraycopy(CONTENT, 0, CONTENT, CONTENT_PERIOD, CHUNK_BYTES);
    int writerCount = Integer.parseInt(arguments[1]);
    int streamCount = writerCount + Integer.parseInt(arguments[3]);
    List<ChainFsClient> clients = new ArrayList<>();
    while (clients.size() <= writerCount) {
      ChainFsClient client = ChainFsClient.connect(arguments[0]);
      client.setRecoveryListener(
          recovery ->
              REBUILD_COUNTS.merge(recovery.cause().replaceAll("[\\d.:]{2,}|\\d", ""), 1, Integer::sum));
      clients.add(client);
    }
    String directory = "/overload-" + UUID.randomUUID();
    ForkJoinPool pool = new ForkJoinPool(32);
    List<Writer> writers =
        pool.submit(
                () ->
                    IntStream.range(0, streamCount)
                        .parallel()
                        .mapToObj(
                            index ->
                                new Writer(
                                    clients.get(Math.min(index, writerCount)),
                                    directory + "/" + index,
                                    index,
                                    index >= writerCount,
                                    index < writerCount && arguments[2].equals("blocking")))
                        .toList())
            .get();
    for (int pacerIndex = 0; pacerIndex < PACER_COUNT; pacerIndex++) {
      int remainder = pacerIndex;
      List<Writer> group =
          writers.stream().filter(writer -> writer.index % PACER_COUNT == remainder).toList();
      new Thread(() -> paceWriters(group)).start();
    }
    for (String phase : Arrays.copyOfRange(arguments, 4, arguments.length)) {
      runPhase(phase.split(":", 4), writers, writerCount);
    }
    stopped = true;
    writers.forEach(writer -> writer.output.abort());
    pool.submit(
            () ->
                writers.parallelStream()
                    .filter(writer -> writer.index % 10 == 0)
                    .forEach(writer -> writer.verifyContent(clients.get(0))))
        .get();
    System.out.println("verified");
    System.exit(0);
  }

  private static void runPhase(String[] fields, List<Writer> writers, int writerCount)
      throws Exception {
    if (fields.length > 3) {
      new ProcessBuilder("sh", "-c", fields[3]).start().waitFor();
    }
    recordBytes = Integer.parseInt(fields[1]);
    greedyRecordBytes = Integer.parseInt(fields[2]);
    LATENCY_MICROS.reset();
    long[] byteCounts = writers.stream().mapToLong(writer -> -writer.flushedLength).toArray();
    long startNanos = System.nanoTime();
    Thread.sleep(1000L * Integer.parseInt(fields[0]));
    writers.forEach(writer -> byteCounts[writer.index] += writer.flushedLength);
    double micros = (System.nanoTime() - startNanos) / 1e3;
    Histogram latencies = LATENCY_MICROS.getIntervalHistogram();
    var logs = Arrays.stream(byteCounts, 0, writerCount).summaryStatistics();
    System.out.printf(
        "%ss %sB: %.1f MB/s minShare=%.2f p50=%.1f p99=%.1f ms greedy=%.0f MB/s rebuilds=%s%n",
        fields[0],
        fields[1],
        logs.getSum() / micros,
        logs.getMin() / logs.getAverage(),
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3,
        Arrays.stream(byteCounts, writerCount, byteCounts.length).sum() / micros,
        REBUILD_COUNTS);
    REBUILD_COUNTS.clear();
    if (Boolean.getBoolean("heads")) {
      printSharesByHead(writers.subList(0, writerCount), byteCounts, logs.getAverage());
    }
  }

  private static void printSharesByHead(List<Writer> writers, long[] byteCounts, double meanBytes)
      throws IOException {
    Map<String, List<Double>> sharesByHead = new TreeMap<>();
    for (Writer writer : writers) {
      var blocks = writers.get(0).client.getBlockLocations(writer.path);
      sharesByHead
          .computeIfAbsent(blocks.get(blocks.size() - 1).addresses().get(0), head -> new ArrayList<>())
          .add(byteCounts[writer.index] / meanBytes);
    }
    sharesByHead.forEach(
        (head, shares) -> {
          shares.sort(null);
          System.out.printf(
              "  %s: writers=%d share min/p10/p50/max=%.2f/%.2f/%.2f/%.2f%n",
              head,
              shares.size(),
              shares.get(0),
              shares.get(shares.size() / 10),
              shares.get(shares.size() / 2),
              shares.get(shares.size() - 1));
        });
  }

  private static void paceWriters(List<Writer> writers) {
    for (Writer writer : writers) {
      writer.dueNanos = System.nanoTime() + new Random().nextLong(INTERVAL_NANOS);
    }
    try {
      while (!stopped) {
        for (Writer writer : writers) {
          writer.writeDueRecords(System.nanoTime());
        }
        LockSupport.parkNanos(100_000);
      }
    } catch (IOException error) {
      if (!stopped) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
