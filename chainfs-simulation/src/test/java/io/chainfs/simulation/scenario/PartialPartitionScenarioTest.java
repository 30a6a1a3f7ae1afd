package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that leave a usable chain and a quorum. They never heal, and no writer may stall. */
class PartialPartitionScenarioTest {
  private static final Duration MAX_STALL = Duration.ofSeconds(3);

  /** Each unreachable head or side costs a writer one final timeout. */
  private static final Duration MAX_RANDOM_STALL = Duration.ofSeconds(4);

  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);

  /** Longer than the default lease.timeout. Each writer fills two blocks and rolls its log. */
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(80);

  private static final Duration RANDOM_PARTITION_DURATION = Duration.ofSeconds(25);

  private static final int WRITER_COUNT = 16;
  private static final int RECORD_BYTES = 400;
  private static final int RECORDS_PER_FILE = 380;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private final List<LogWriter> writers = new ArrayList<>();
  private boolean stopping;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void storageNodesAreSplitInHalves(long seed) {
    startWriters(seed);
    List<StorageHost> nodes = new ArrayList<>(cluster.getStorageHosts());
    Collections.shuffle(nodes, new Random(seed));

    verifyProgressDuringPartition(nodes.subList(0, 4), nodes.subList(4, 8));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneLinkOfAChainIsBroken(long seed) {
    startWriters(seed);
    List<StorageHost> chain = cluster.locateLastBlock(writers.get(0).getPath(0));

    verifyProgressDuringPartition(chain.subList(1, 2), chain.subList(2, 3));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneClientDoesNotReachTwoMembersOfItsChain(long seed) {
    startWriters(seed);
    LogWriter writer = writers.get(0);

    verifyProgressDuringPartition(
        cluster.locateLastBlock(writer.getPath(0)).subList(0, 2), List.of(writer.client));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leaderReachesNoStorageNode(long seed) {
    startWriters(seed);

    verifyProgressDuringPartition(List.of(cluster.awaitLeader()), cluster.getStorageHosts());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneClientDoesNotReachTheLeader(long seed) {
    startWriters(seed);

    verifyProgressDuringPartition(List.of(cluster.awaitLeader()), List.of(writers.get(0).client));
  }

  /** Exempts the writers whose open block has no replica on a side that they can use. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomPartitionStallsNoWriterThatHasAConnectedChain(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    startCluster(
        seed,
        new ClusterOptions()
            .setStorageNodeCount(
                4 + random.nextInt(Integer.getInteger("partition.extra.node.count", 7)))
            .setRackCount(random.nextInt(4)));
    // Most writers start a block and a file during the partition.
    addWriters(6, Duration.ofSeconds(5), RECORDS_PER_FILE / 2);
    RandomPartition partition = new RandomPartition(cluster, random);
    List<List<StorageHost>> chains = writers.stream().map(LogWriter::locateChain).toList();
    partition.separateSides();
    for (LogWriter writer : List.copyOf(writers)) {
      if (!partition.placeClient(writer.client, chains.get(writer.index))) {
        writer.client.crash();
        writers.remove(writer);
      }
    }
    for (int faultCount = random.nextInt(3); faultCount > 0; faultCount--) {
      StorageHost node = cluster.getStorageHosts().get(random.nextInt(4));
      simulation.schedule(
          Duration.ofMillis(random.nextLong(RANDOM_PARTITION_DURATION.toMillis() / 2)),
          random.nextBoolean()
              ? cluster::changeLeader
              : () -> cluster.getDefaultClient().startMaintenance(node));
    }
    if (random.nextBoolean()) {
      // By then, each chain has all its replicas on one side.
      partition
          .findExpendableNode()
          .ifPresent(
              node ->
                  simulation.schedule(
                      RANDOM_PARTITION_DURATION.dividedBy(2),
                      random.nextBoolean() ? node::crash : node::pause));
    }

    verifyProgress(RANDOM_PARTITION_DURATION, MAX_RANDOM_STALL);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("partition.seed.count", 20));
  }

  private void startWriters(long seed) {
    startCluster(seed, new ClusterOptions().setStorageNodeCount(8));
    addWriters(WRITER_COUNT, Duration.ofSeconds(2), RECORDS_PER_FILE);
  }

  private void startCluster(long seed, ClusterOptions options) {
    simulation = new Simulation(seed);
    cluster = SimulatedCluster.start(simulation, options.set("repair.delay", "600s"));
  }

  private void addWriters(int writerCount, Duration interval, int recordsPerFile) {
    for (int index = 0; index < writerCount; index++) {
      writers.add(new LogWriter(cluster.startClient("writer-" + index), recordsPerFile));
      // Staggers the block boundaries.
      simulation.runFor(interval);
    }
  }

  private void verifyProgressDuringPartition(
      List<? extends SimulatedHost> firstSide, List<? extends SimulatedHost> secondSide) {
    for (SimulatedHost first : firstSide) {
      secondSide.forEach(
          second -> cluster.getNetwork().partition(first.getName(), second.getName()));
    }
    verifyProgress(PARTITION_DURATION, MAX_STALL);
  }

  private void verifyProgress(Duration duration, Duration maxStall) {
    long endNanos = simulation.nanoTime() + duration.toNanos();
    while (!writers.stream().allMatch(writer -> writer.result.isDone())) {
      stopping = simulation.nanoTime() >= endNanos;
      simulation.runFor(Duration.ofMillis(10));
      for (LogWriter writer : writers) {
        if (!writer.result.isDone()
            && simulation.nanoTime() - writer.dueNanos > maxStall.toNanos()) {
          throw new AssertionError(
              "%s has stalled since %s"
                  .formatted(writer.client, Duration.ofNanos(writer.dueNanos)));
        }
      }
    }
    writers.forEach(LogWriter::verifyFiles);
  }

  private final class LogWriter {
    final int index = writers.size();
    final ClientHost client;
    final byte[] content;
    final List<Long> closedLengths = new ArrayList<>();
    final CompletableFuture<Void> result;

    /** The time at which the oldest unflushed record was, or will be, due. */
    long dueNanos = simulation.nanoTime();

    LogWriter(ClientHost client, int recordsPerFile) {
      content = new byte[RECORD_BYTES * recordsPerFile];
      this.client = client;
      simulation.getRandom().nextBytes(content);
      result = writeFiles();
    }

    String getPath(int fileIndex) {
      return "/" + client + "/" + fileIndex;
    }

    /** Must run before the first block is full. */
    List<StorageHost> locateChain() {
      LocatedBlock block =
          simulation.await(cluster.getDefaultClient().locateBlocks(getPath(0))).get(0);
      return block.getReplicasList().stream().map(cluster::getStorageHost).toList();
    }

    void verifyFiles() {
      result.join();
      for (int index = 0; index < closedLengths.size(); index++) {
        assertThat(simulation.await(cluster.getDefaultClient().readFile(getPath(index))))
            .isEqualTo(Arrays.copyOf(content, closedLengths.get(index).intValue()));
      }
    }

    private CompletableFuture<Void> writeFiles() {
      if (stopping) {
        return CompletableFuture.completedFuture(null);
      }
      return client
          .create(getPath(closedLengths.size()), 0)
          .thenCompose(opened -> writeRecords(opened.writer(), 0))
          .thenAccept(closedLengths::add)
          .thenCompose(closed -> writeFiles());
    }

    private CompletableFuture<Long> writeRecords(FileWriter writer, int offset) {
      if (stopping || offset == content.length) {
        return writer.close().thenApply(length -> (long) offset);
      }
      try {
        assertThat(writer.write(ByteBuffer.wrap(content, offset, RECORD_BYTES)))
            .isEqualTo(RECORD_BYTES);
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
      return writer
          .flush()
          .thenCompose(
              length -> {
                dueNanos = simulation.nanoTime() + FLUSH_INTERVAL.toNanos();
                return client.getProcess().getEventLoop().sleep(FLUSH_INTERVAL);
              })
          .thenCompose(elapsed -> writeRecords(writer, offset + RECORD_BYTES));
    }
  }
}
