package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.slf4j.LoggerFactory;

/**
 * Drives several stores on real files, without a network. Each log appends 300 bytes every 5 ms,
 * open-loop, and every byte that is read is verified. chainfs-storage/benchmark-store runs it.
 */
public final class StoreBenchmark {
  /** What happens to the bytes of a log. */
  private enum Workload {
    /** A follower reads each log every 100 ms. Rolled logs are deleted. */
    TAILED,
    /** Rolled logs are read and then deleted. */
    READ_ONCE,
    /** Rolled logs stay. */
    KEPT,
    /** No log rolls. After the restart, a third of them are read. */
    REPLAYED
  }

  private static final int RECORD_BYTES = 300;
  private static final long INTERVAL_NANOS = 5_000_000;
  private static final int ROUNDS_PER_SECOND = 200;
  private static final int WARM_UP_ROUND_COUNT = 3 * ROUNDS_PER_SECOND;
  private static final int READ_BYTES = 1 << 20;
  private static final int PATTERN_BYTES = 1_000_003;

  private final Workload workload;
  private final int roundCount;
  private final int rollRoundCount;
  private final Settings settings;
  private final MeterRegistry meters;
  private final NettyTransport transport =
      NettyTransport.create("store", 1, StoreBenchmark::haltProcess);
  private final Network network;
  private final EventLoop loop;
  private final ByteBuf pattern = createPattern();
  private final Histogram latencyMicros = new Histogram(2);
  private final Replica[] logs;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final List<CompletableFuture<Void>> operations = new ArrayList<>();
  private ReplicaStore store;
  private long nextId = 1;
  private long startNanos;
  private long recordCount;

  private StoreBenchmark(
      Workload workload,
      int logCount,
      int seconds,
      int rollSeconds,
      Settings settings,
      MeterRegistry meters)
      throws IOException {
    this.workload = workload;
    this.settings = settings;
    this.meters = meters;
    roundCount = seconds * ROUNDS_PER_SECOND;
    rollRoundCount = rollSeconds * ROUNDS_PER_SECOND;
    logs = new Replica[logCount];
    network = transport.createNetwork(settings);
    loop = network.getEventLoop();
  }

  /**
   * Arguments: DIRECTORY WORKLOAD STORE_COUNT LOGS_PER_STORE SECONDS ROLL_SECONDS [KEY=VALUE]...
   */
  public static void main(String[] arguments) throws IOException {
    Workload workload = Workload.valueOf(arguments[1]);
    int logCount = Integer.parseInt(arguments[3]);
    int seconds = Integer.parseInt(arguments[4]);
    Map<String, String> values = new HashMap<>();
    Arrays.stream(arguments)
        .skip(6)
        .map(text -> text.split("=", 2))
        .forEach(pair -> values.put(pair[0], pair[1]));
    MeterRegistry meters = new SimpleMeterRegistry();
    List<StoreBenchmark> nodes = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      values.put(StoreSettings.DATA_DIRECTORIES.key(), arguments[0] + "/store-" + index);
      nodes.add(
          new StoreBenchmark(
              workload,
              logCount,
              seconds,
              Integer.parseInt(arguments[5]),
              Settings.of(values),
              meters));
    }
    double replicaBytes =
        (double) nodes.size() * logCount * seconds * ROUNDS_PER_SECOND * RECORD_BYTES;

    runPhase(nodes, StoreBenchmark::openStore);
    long writtenBytes = readIoCounter("write_bytes");
    long readBytes = readIoCounter("read_bytes");
    runPhase(nodes, StoreBenchmark::writeLogs);
    runPhase(nodes, node -> node.store.close());
    Histogram latency = new Histogram(2);
    nodes.forEach(node -> latency.add(node.latencyMicros));
    System.out.printf(
        "%s ms=%.1f/%.1f/%.1f device_w/r=%.2f/%.2f rewritten=%.2f",
        workload,
        latency.getValueAtPercentile(50) / 1e3,
        latency.getValueAtPercentile(99) / 1e3,
        latency.getValueAtPercentile(99.9) / 1e3,
        (readIoCounter("write_bytes") - writtenBytes) / replicaBytes,
        (readIoCounter("read_bytes") - readBytes) / replicaBytes,
        meters.counter("chainfs.storage.rewritten.bytes").count() / replicaBytes);
    System.out.printf(" restart_s=%.2f", runPhase(nodes, StoreBenchmark::openStore));
    System.out.printf(
        " checkpoint_kb=%d", Files.size(Path.of(arguments[0], "store-0", "checkpoint")) / 1000);
    if (workload == Workload.REPLAYED) {
      System.out.printf(
          " first_log_s=%.2f",
          runPhase(nodes.subList(0, 1), node -> node.verifyReplica(node.store.getReplica(1), 0)));
      readBytes = readIoCounter("read_bytes");
      System.out.printf(" replay_s=%.1f", runPhase(nodes, StoreBenchmark::replayLogs));
      System.out.printf(
          " replay_device_r=%.2f", (readIoCounter("read_bytes") - readBytes) / replicaBytes);
    }
    System.out.printf(" log_reads=%.0f%n", meters.counter("chainfs.storage.journal.reads").count());
    runPhase(nodes, node -> node.store.close());
    nodes.forEach(node -> node.transport.close());
  }

  /** Returns the seconds until every node has finished. */
  private static double runPhase(
      List<StoreBenchmark> nodes, Function<StoreBenchmark, CompletableFuture<Void>> phase) {
    long phaseStartNanos = System.nanoTime();
    nodes.stream()
        .map(
            node ->
                CompletableFuture.completedFuture(node)
                    .thenComposeAsync(phase, node.loop)
                    .exceptionally(StoreBenchmark::haltProcess))
        .toList()
        .forEach(CompletableFuture::join);
    return (System.nanoTime() - phaseStartNanos) / 1e9;
  }

  private CompletableFuture<Void> openStore() {
    return ReplicaStores.openLocalShards(1, index -> loop, network.getAllocator(), settings, meters)
        .thenCompose(
            stores -> {
              store = stores.get(0);
              return store.completeRegistration("benchmark", store.getDurableSequence());
            });
  }

  private CompletableFuture<Void> writeLogs() {
    startNanos = loop.nanoTime();
    appendDueRecords();
    return finished;
  }

  private void appendDueRecords() {
    long dueCount =
        Math.min(
            (long) roundCount * logs.length,
            (loop.nanoTime() - startNanos) * logs.length / INTERVAL_NANOS);
    try {
      for (; recordCount < dueCount; recordCount++) {
        int index = (int) (recordCount % logs.length);
        if (logs[index] != null && logs[index].isSaturated(false)) {
          break;
        }
        appendRecord(index, (int) (recordCount / logs.length));
      }
    } catch (ChainFsException error) {
      haltProcess(error);
    }
    if (recordCount < (long) roundCount * logs.length) {
      loop.schedule(Duration.ofNanos(250_000), this::appendDueRecords);
    } else {
      operations.add(logs[logs.length - 1].sync());
      CompletableFuture.allOf(operations.toArray(CompletableFuture<?>[]::new))
          .thenAccept(finished::complete);
    }
  }

  private void appendRecord(int index, int round) throws ChainFsException {
    if (round == 0
        || (workload != Workload.REPLAYED
            && round % rollRoundCount == index * rollRoundCount / logs.length)) {
      if (round > 0) {
        operations.add(retireLog(logs[index]).exceptionally(StoreBenchmark::haltProcess));
      }
      logs[index] = createLog(index, round);
    }
    Replica log = logs[index];
    log.append(pattern, getPatternIndex(log, log.getLength()), RECORD_BYTES, false);
    if (workload == Workload.TAILED && isReadLocally(log) && (round + index) % 20 == 0) {
      // A read that overlaps the deletion of its log fails.
      verifyReplica(log, Math.max(0, log.getDurableLength() - 20 * RECORD_BYTES));
    }
  }

  private Replica createLog(int index, int firstRound) throws ChainFsException {
    Replica log = store.createReplica(nextId, nextId, 1);
    nextId++;
    long firstDueNanos = startNanos + index * INTERVAL_NANOS / logs.length;
    log.setDurabilityListener(
        new Runnable() {
          private int nextRound = firstRound;

          @Override
          public void run() {
            for (; nextRound < firstRound + log.getDurableLength() / RECORD_BYTES; nextRound++) {
              if (nextRound >= WARM_UP_ROUND_COUNT) {
                latencyMicros.recordValue(
                    (loop.nanoTime() - firstDueNanos - nextRound * INTERVAL_NANOS) / 1000);
              }
            }
          }
        });
    return log;
  }

  private CompletableFuture<Void> retireLog(Replica log) {
    CompletableFuture<Void> result = log.seal(log.getLength());
    if (workload == Workload.READ_ONCE && isReadLocally(log)) {
      result = result.thenCompose(unused -> verifyReplica(log, 0));
    }
    return workload == Workload.KEPT
        ? result
        : result.thenCompose(unused -> store.deleteReplica(log.getReplicaId()));
  }

  private CompletableFuture<Void> replayLogs() {
    return CompletableFuture.allOf(
        store.listOpenReplicas().stream()
            .filter(StoreBenchmark::isReadLocally)
            .map(log -> verifyReplica(log, 0))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A reader uses one of a block's three replicas. */
  private static boolean isReadLocally(Replica log) {
    return log.getReplicaId() % Limits.REPLICA_COUNT == 0;
  }

  private CompletableFuture<Void> verifyReplica(Replica log, long offset) {
    int length = (int) Math.min(READ_BYTES, log.getDurableLength() - offset);
    return log.read(offset, length)
        .thenCompose(
            chunks -> {
              ByteBuf data = chunks.data();
              if (!data.equals(
                  pattern.slice(getPatternIndex(log, chunks.offset()), data.readableBytes()))) {
                haltProcess(new AssertionError("wrong bytes at offset=" + offset));
              }
              data.release();
              return length < READ_BYTES
                  ? CompletableFuture.completedFuture(null)
                  : verifyReplica(log, offset + length);
            });
  }

  private static int getPatternIndex(Replica log, long offset) {
    return (int) ((log.getBlockId() * 7919 + offset) % PATTERN_BYTES);
  }

  /** Repeats random bytes, so that any read is a contiguous range. */
  private static ByteBuf createPattern() {
    byte[] bytes = new byte[PATTERN_BYTES];
    new Random().nextBytes(bytes);
    return Unpooled.directBuffer(3 * PATTERN_BYTES)
        .writeBytes(bytes)
        .writeBytes(bytes)
        .writeBytes(bytes);
  }

  private static long readIoCounter(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
        .sum();
  }

  private static Void haltProcess(Throwable error) {
    LoggerFactory.getLogger(StoreBenchmark.class).error("The benchmark has failed", error);
    Runtime.getRuntime().halt(1);
    return null;
  }
}
