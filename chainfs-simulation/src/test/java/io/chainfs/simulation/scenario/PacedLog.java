package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.transport.simulation.Simulation;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * A log that writes and flushes a record every 5 ms without waiting for earlier flushes. It skips
 * what its buffer does not accept.
 */
final class PacedLog {
  static final Duration INTERVAL = Duration.ofMillis(5);

  private static final int CONTENT_PERIOD = 65_521;
  private static final byte[] CONTENT = new byte[2 * CONTENT_PERIOD];

  static {
    new Random(1).nextBytes(CONTENT);
    System.arraycopy(CONTENT, 0, CONTENT, CONTENT_PERIOD, CONTENT_PERIOD);
  }

  private final Simulation simulation;
  private final ClientHost client;
  private final String path;
  private final FileWriter writer;
  private final List<Duration> latencies = new ArrayList<>();
  private final Queue<Long> pendingStartNanos = new ArrayDeque<>();
  private int recordBytes;
  private long flushedLength;
  private long intervalStartLength;

  PacedLog(Simulation simulation, ClientHost client, String path) {
    this.simulation = simulation;
    this.client = client;
    this.path = path;
    writer = simulation.await(client.create(path, 0)).writer();
    simulation.schedule(
        Duration.ofNanos(simulation.getRandom().nextLong(INTERVAL.toNanos())), this::writeRecord);
  }

  void setRecordBytes(int recordBytes) {
    this.recordBytes = recordBytes;
  }

  void startInterval() {
    intervalStartLength = flushedLength;
    latencies.clear();
  }

  long getIntervalBytes() {
    return flushedLength - intervalStartLength;
  }

  List<Duration> getIntervalLatencies() {
    return latencies;
  }

  /** Returns the longest latency of the interval, or the age of a flush that has not succeeded. */
  Duration getLongestStall() {
    Duration pendingAge =
        Duration.ofNanos(
            pendingStartNanos.isEmpty() ? 0 : simulation.nanoTime() - pendingStartNanos.element());
    return latencies.stream().reduce(pendingAge, BinaryOperator.maxBy(Duration::compareTo));
  }

  CompletableFuture<Long> startClose() {
    recordBytes = 0;
    return writer.close();
  }

  void verifyContent() {
    byte[] actual = simulation.await(client.readFile(path));
    assertThat(actual.length).isEqualTo(writer.getLength());
    for (int offset = 0; offset < actual.length; offset += CONTENT_PERIOD) {
      int byteCount = Math.min(CONTENT_PERIOD, actual.length - offset);
      assertThat(Arrays.mismatch(actual, offset, offset + byteCount, CONTENT, 0, byteCount))
          .isEqualTo(-1);
    }
  }

  private void writeRecord() {
    simulation.schedule(INTERVAL, this::writeRecord);
    int contentOffset = (int) (writer.getLength() % CONTENT_PERIOD);
    try {
      if (recordBytes == 0
          || writer.write(ByteBuffer.wrap(CONTENT, contentOffset, recordBytes)) == 0) {
        return;
      }
    } catch (ChainFsException e) {
      throw new UncheckedIOException(e);
    }
    long startNanos = simulation.nanoTime();
    pendingStartNanos.add(startNanos);
    writer
        .flush()
        .thenAccept(
            length -> {
              pendingStartNanos.remove();
              flushedLength = length;
              latencies.add(Duration.ofNanos(simulation.nanoTime() - startNanos));
            });
  }
}
