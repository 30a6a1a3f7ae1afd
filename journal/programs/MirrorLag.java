import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the time from when a record is due in the source until a follower of the mirror has it.
 * Start {@code chainfs sync --follow} for the directory first. Every tenth log is ten times busier.
 *
 * <p>Arguments: SOURCE_URI MIRROR_URI DIRECTORY LOG_COUNT RECORDS_PER_SECOND WARMUP_SECONDS SECONDS
 */
public class MirrorLag {
  private static final int RECORD_BYTES = 304;

  public static void main(String[] arguments) throws Exception {
    ChainFsClient source = ChainFsClient.connect(arguments[0]);
    ChainFsClient mirror = ChainFsClient.connect(arguments[1]);
    String directory = arguments[2];
    int logCount = Integer.parseInt(arguments[3]);
    int rate = Integer.parseInt(arguments[4]);
    int warmupCount = rate * Integer.parseInt(arguments[5]);
    int recordCount = warmupCount + rate * Integer.parseInt(arguments[6]);
    List<ChainFsOutputStream> schedule = new ArrayList<>();
    List<ChainFsOutputStream> logs = new ArrayList<>();
    for (int index = 0; index < logCount; index++) {
      logs.add(source.create(directory + "/" + index));
    }
    for (int round = 0; round < 10; round++) {
      for (int index = 0; index < logCount; index++) {
        if (index % 10 == 0 || index % 9 == round) {
          schedule.add(logs.get(index));
        }
      }
    }
    long startNanos = System.nanoTime();
    long intervalNanos = 1_000_000_000L / rate;
    long[] flushNanos = new long[recordCount];
    long[] lagNanos = new long[recordCount];
    Thread writer =
        new Thread(
            () -> {
              for (int index = 0; index < recordCount; index++) {
                long dueNanos = startNanos + index * intervalNanos;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                ChainFsOutputStream log = schedule.get(index % schedule.size());
                ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
                while (record.hasRemaining()) {
                  record.putInt(index);
                }
                try {
                  log.write(record.flip());
                } catch (java.io.IOException e) {
                  throw new IllegalStateException(e);
                }
                int recordIndex = index;
                log.flushAsync().thenRun(() -> flushNanos[recordIndex] = System.nanoTime() - dueNanos);
              }
            });
    writer.start();
    int receivedCount = 0;
    try (DirectoryFollower follower = mirror.followDirectory(directory, new DirectoryPosition())) {
      while (receivedCount < recordCount) {
        for (LogUpdate update : follower.poll(Duration.ofSeconds(1))) {
          for (int offset = 0; offset < update.data().limit(); offset++) {
            if ((update.offset() + offset) % RECORD_BYTES == RECORD_BYTES - 4) {
              int index = update.data().getInt(offset);
              if (lagNanos[index] != 0) {
                throw new IllegalStateException("duplicate record " + index);
              }
              lagNanos[index] = System.nanoTime() - startNanos - index * intervalNanos;
              receivedCount++;
            }
          }
        }
      }
    }
    printPercentiles("source flush", Arrays.copyOfRange(flushNanos, warmupCount, recordCount));
    printPercentiles("mirror lag", Arrays.copyOfRange(lagNanos, warmupCount, recordCount));
    logs.stream().map(ChainFsOutputStream::closeAsync).toList().forEach(closed -> closed.join());
    System.exit(0);
  }

  private static void printPercentiles(String name, long[] nanos) {
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50=%d p99=%d max=%d ms%n",
        name,
        nanos[nanos.length / 2] / 1_000_000,
        nanos[(int) (nanos.length * 0.99)] / 1_000_000,
        nanos[nanos.length - 1] / 1_000_000);
  }
}
