package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On three nodes, one of a member's two data disks stops accepting the file of a bulk stream. */
class UnwritableDataDiskScenarioTest extends Scenario {
  private static final int WRITE_BYTES = 2_000_000;

  private ScenarioFile bulkFile;
  private StorageHost member;
  private SimulatedDisk disk;

  UnwritableDataDiskScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).setSeparateDataDiskCount(2));
  }

  /** With 2 MiB blocks, the next block is already open. */
  @ParameterizedTest
  @CsvSource({"true, 8", "false, 8", "true, 2", "false, 2"})
  void writerContinuesOnTheOtherDisk(boolean full, int blockMebibytes) {
    openBulkFile(blockMebibytes);
    if (full) {
      disk.setCapacityBytes(disk.getUsedBytes());
      simulation.runFor(Duration.ofSeconds(3));
    } else {
      disk.setWritesBlocked(true);
    }
    CompletableFuture<Long> flush = startBulkFlush();
    simulation.runUntil(flush::isDone, Duration.ofSeconds(20));
    assertThat(flush).isCompletedWithValue(2L * WRITE_BYTES);
    simulation.await(bulkFile.startClose());
    assertThat(bulkFile.verifyContent()).isEqualTo(2 * WRITE_BYTES);
  }

  @Test
  void hungDiskCountsAsFailedUntilItWritesAgain() {
    openBulkFile(8);
    disk.setWritesBlocked(true);
    CompletableFuture<Long> flush = startBulkFlush();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(flush).isNotDone();
    bulkFile.getClient().crash();
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(countFailedDisks()).isOne();
    simulation.await(bulkFile.startLeaseRecovery());
    bulkFile.verifyReplicas();

    disk.setWritesBlocked(false);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(countFailedDisks()).isZero();
    bulkFile.verifyReplicas();
  }

  @Test
  void blockWithoutAckedBytesMovesToTheOtherDisk() {
    int blockBytes = 1 << 20;
    bulkFile = new ScenarioFile(cluster, "bulk", blockBytes, 2 * WRITE_BYTES);
    member = cluster.getStorageHosts().get(0);
    // The test uses the second block, because the journal may ack a stream's first bytes.
    simulation.await(bulkFile.startWrite(blockBytes));
    bulkFile.writeAndFlush(0);
    simulation.runUntil(() -> findDiskWithOpenFile().isEmpty());
    simulation.runFor(Duration.ofSeconds(3));

    // The disk fills after the replica has queued its first write, which creates an empty file.
    member.getDataDisks().forEach(dataDisk -> dataDisk.setWritesBlocked(true));
    simulation.await(bulkFile.startWrite(WRITE_BYTES - blockBytes));
    simulation.runFor(Duration.ofMillis(100));
    member
        .getDataDisks()
        .forEach(dataDisk -> dataDisk.setCapacityBytes(dataDisk.getUsedBytes() + 1));
    member.getDataDisks().forEach(dataDisk -> dataDisk.setWritesBlocked(false));
    simulation.runUntil(() -> findDiskWithOpenFile().isPresent(), Duration.ofSeconds(5));
    disk = findDiskWithOpenFile().orElseThrow();
    member.getDataDisks().forEach(dataDisk -> dataDisk.setCapacityBytes(1L << 40));
    assertFlushCompletesWithFullDisk(0);
  }

  @Test
  void fileMovesToTheOtherDisk() {
    openBulkFile(8);
    assertFlushCompletesWithFullDisk(WRITE_BYTES);
  }

  /** Frees the disk before the last assertion, so a stall with another cause fails differently. */
  private void assertFlushCompletesWithFullDisk(long expectedDurableLength) {
    assertThat(
            member.listReplicas().stream()
                .filter(replica -> !replica.isSealed())
                .mapToLong(Replica::getDurableLength)
                .max())
        .hasValue(expectedDurableLength);
    member.getDataDisks().forEach(dataDisk -> dataDisk.setFull(dataDisk.equals(disk)));
    simulation.runFor(Duration.ofSeconds(3));
    CompletableFuture<Long> flush = startBulkFlush();
    boolean completed = simulation.tryRunUntil(flush::isDone, Duration.ofSeconds(20));

    disk.setFull(false);
    assertThat(simulation.await(flush)).isEqualTo(2L * WRITE_BYTES);
    simulation.await(bulkFile.startClose());
    assertThat(bulkFile.verifyContent()).isEqualTo(2 * WRITE_BYTES);
    assertThat(completed).as("flush completed while one data disk was full").isTrue();
  }

  private void openBulkFile(int blockMebibytes) {
    bulkFile = new ScenarioFile(cluster, "bulk", (long) blockMebibytes << 20, 2 * WRITE_BYTES);
    simulation.await(startBulkFlush());
    member = bulkFile.locateChain().get(1);
    disk = findDiskWithOpenFile().orElseThrow();
  }

  private Optional<SimulatedDisk> findDiskWithOpenFile() {
    return member.getDataDisks().stream()
        .filter(
            candidate -> candidate.listFiles().stream().anyMatch(name -> name.endsWith(".open")))
        .findFirst();
  }

  private CompletableFuture<Long> startBulkFlush() {
    return bulkFile.startWrite(WRITE_BYTES).thenCompose(written -> bulkFile.startFlush(0));
  }

  private int countFailedDisks() {
    NodeLoad.Builder load = NodeLoad.newBuilder();
    member.getStore().collectLoad(load);
    return load.getFailedDiskCount();
  }
}
