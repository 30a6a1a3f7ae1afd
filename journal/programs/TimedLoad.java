import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Writes logs or streams, and prints one JSON line per second and per chain change, so that one
 * run has the percentiles of any window. See device-allocation.md.
 *
 * <p>Arguments: URI TLS_DIRECTORY logs|streams WRITER_COUNT SIZE_BYTES START END VERIFICATION, with
 * Unix times. Logs are open-loop, and are first filled uniformly up to SIZE_BYTES. For streams, it
 * is the block size. A VERIFICATION of 0 omits reading the files back.
 */
public final class TimedLoad {
  private static final long INTERVAL_NANOS = 5_000_000;
  private static final int RECORD_BYTES = 300;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int CONTENT_PERIOD = 1_000_003;
  private static final byte[] CONTENT = new byte[CONTENT_PERIOD + CHUNK_BYTES];
  private static final long EPOCH_NANOS = System.nanoTime() - System.currentTimeMillis() * 1_000_000;

  private static final Recorder latencyMicros = new Recorder(2);
  private static final LongAdder flushCount = new LongAdder();
  private static final LongAdder writtenBytes = new LongAdder();
  private static final LongAdder verifiedBytes = new LongAdder();

  public static void main(String[] arguments) throws Exception {
    boolean logs = arguments[2].equals("logs");
    int writerCount = Integer.parseInt(arguments[3]);
    long sizeBytes = Long.parseLong(arguments[4]);
    long startNanos = parseNanos(arguments[5]);
    long endNanos = parseNanos(arguments[6]);
    new Random().nextBytes(CONTENT);
    System.arraycopy(CONTENT, 0, CONTENT, CONTENT_PERIOD, CHUNK_BYTES);
    String directory = "/timed-" + UUID.randomUUID();
    List<Thread> threads = new ArrayList<>();
    for (int count = 0; count < writerCount; count++) {
      int index = count;
      Runnable task =
          () -> {
            try (var client = ChainFsClient.connect(arguments[0], Map.of("tls.directory", arguments[1]))) {
              client.setRecoveryListener(
                  change ->
                      printEvent(
                          logs ? "change" : "stream_change",
                          "\"planned\":%b,\"blamed\":\"%s\",\"cause\":\"%s\",\"ms\":[%d,%d,%d,%d]"
                              .formatted(
                                  change.planned(), change.blamedAddress(), change.cause().replaceAll("[\"\\\\\n]", " "),
                                  change.detection().toMillis(), change.stamp().toMillis(),
                                  change.copy().toMillis(), change.commit().toMillis())));
              String path = directory + "/log-" + index;
              long length;
              try (var output = client.create(path, CreateOptions.DEFAULT.withBlockSize(logs ? 0 : sizeBytes))) {
                length =
                    logs
                        ? writeLog(output, index, 1 + sizeBytes * index / writerCount, startNanos + INTERVAL_NANOS * index / writerCount, endNanos)
                        : writeStream(output, index, startNanos, endNanos);
              }
              if (!arguments[7].equals("0")) {
                sleepUntil(parseNanos(arguments[7]));
                verifyFile(client, path, index, length);
              }
            } catch (IOException | RuntimeException error) {
              error.printStackTrace();
              printEvent("error", "\"writer\":" + index);
            }
          };
      threads.add(new Thread(task));
      threads.get(index).start();
    }
    for (long nanos = startNanos; nanos <= endNanos + 2_000_000_000L; nanos += 1_000_000_000L) {
      sleepUntil(nanos);
      printSecond(latencyMicros.getIntervalHistogram());
    }
    for (Thread thread : threads) {
      thread.join();
    }
    printEvent("finished", "\"verified_bytes\":" + verifiedBytes.sum());
    System.exit(0);
  }

  private static long writeLog(ChainFsOutputStream output, int index, long length, long dueNanos, long endNanos) throws IOException {
    writeContent(output, index, 0, length);
    output.flush();
    // A prefill that ends late must not count as latency.
    dueNanos += Math.max(0, System.nanoTime() - dueNanos) / INTERVAL_NANOS * INTERVAL_NANOS;
    while (dueNanos < endNanos) {
      sleepUntil(dueNanos);
      long recordCount = (System.nanoTime() - dueNanos) / INTERVAL_NANOS + 1;
      length = writeContent(output, index, length, recordCount * RECORD_BYTES);
      output.flush();
      flushCount.increment();
      for (long nowNanos = System.nanoTime(); recordCount > 0; recordCount--, dueNanos += INTERVAL_NANOS) {
        latencyMicros.recordValue((nowNanos - dueNanos) / 1000);
      }
    }
    return length;
  }

  private static long writeStream(ChainFsOutputStream output, int index, long startNanos, long endNanos) throws IOException {
    sleepUntil(startNanos);
    long length = 0;
    while (System.nanoTime() < endNanos) {
      length = writeContent(output, index, length, CHUNK_BYTES);
    }
    return length;
  }

  /** Returns the new length. */
  private static long writeContent(ChainFsOutputStream output, int index, long length, long byteCount) throws IOException {
    long end = length + byteCount;
    for (long offset = length; offset < end; offset += CHUNK_BYTES) {
      output.write(CONTENT, getContentOffset(index, offset), (int) Math.min(CHUNK_BYTES, end - offset));
    }
    writtenBytes.add(byteCount);
    return end;
  }

  private static void verifyFile(ChainFsClient client, String path, int index, long length) throws IOException {
    long offset = 0;
    try (InputStream input = client.open(path)) {
      byte[] buffer = new byte[CHUNK_BYTES];
      for (int count; (count = input.readNBytes(buffer, 0, CHUNK_BYTES)) > 0; offset += count) {
        int start = getContentOffset(index, offset);
        if (!Arrays.equals(buffer, 0, count, CONTENT, start, start + count)) {
          throw new IOException("path=%s has wrong bytes after offset=%d".formatted(path, offset));
        }
      }
    }
    if (offset != length) {
      throw new IOException("path=%s has length=%d, expected %d".formatted(path, offset, length));
    }
    verifiedBytes.add(length);
  }

  private static int getContentOffset(int index, long offset) {
    return (int) ((offset + 7919L * index) % CONTENT_PERIOD);
  }

  private static void printSecond(Histogram histogram) {
    StringJoiner counts = new StringJoiner(",");
    histogram.recordedValues().forEach(value -> counts.add("[" + value.getValueIteratedTo() + "," + value.getCountAtValueIteratedTo() + "]"));
    printEvent("second", "\"flushes\":%d,\"bytes\":%d,\"micros\":[%s]".formatted(flushCount.sumThenReset(), writtenBytes.sumThenReset(), counts));
  }

  private static void printEvent(String kind, String fields) {
    System.out.println("{\"time\":" + System.currentTimeMillis() + "e-3,\"kind\":\"" + kind + "\"," + fields + "}");
  }

  private static long parseNanos(String unixTime) {
    return EPOCH_NANOS + (long) (Double.parseDouble(unixTime) * 1e9);
  }

  private static void sleepUntil(long nanos) {
    for (long delayNanos; (delayNanos = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(delayNanos);
    }
  }
}
