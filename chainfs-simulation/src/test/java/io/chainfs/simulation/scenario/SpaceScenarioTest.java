package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** How space is exhausted and freed beside a running log. */
class SpaceScenarioTest extends Scenario {
  private static final int DISK_BYTES = 64 << 20;
  private static final int BATCH_FILE_BYTES = 4 << 20;

  private final AsyncClient client = cluster.getDefaultClient().getClient();

  SpaceScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).set("trash.retention", "5m"));
  }

  @Test
  void trashFreesReplicasOnlyAfterItsRetention() {
    file.writeAndFlush(100);
    file.closeAndVerify();
    simulation.await(client.moveToTrash("/log", /* recursive= */ false));

    simulation.runFor(Duration.ofMinutes(4));
    assertThat(cluster.getStorageHosts()).flatMap(StorageHost::listReplicas).hasSize(3);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getStorageHosts()).flatMap(StorageHost::listReplicas).isEmpty();
  }

  @Test
  void retentionClockAdvancesWithoutAnyMutation() {
    // The sequence numbers of running nodes would cause log entries.
    cluster.getStorageHosts().forEach(StorageHost::crash);

    simulation.runFor(Duration.ofMinutes(10));

    assertThat(Duration.ofMillis(cluster.awaitLeader().readState().getSummary().getElapsedMillis()))
        .isGreaterThan(Duration.ofMinutes(9));
  }

  @Test
  void batchJobThatFillsTheClusterStopsNoLog() throws ChainFsException {
    cluster.getStorageHosts().forEach(host -> host.getJournalDisk().setCapacityBytes(DISK_BYTES));
    file.writeAndFlush(100);
    simulation.runFor(Duration.ofMinutes(1));

    int fileCount = 0;
    while (tryWriteBatchFile("/batch/" + fileCount)) {
      fileCount++;
    }

    assertThat(fileCount * BATCH_FILE_BYTES).isGreaterThan(DISK_BYTES / 2);
    ScenarioFile rolled = new ScenarioFile(cluster, "rolled");
    long startNanos = simulation.nanoTime();
    for (int flushCount = 0; flushCount < 24; flushCount++) {
      file.writeAndFlush(BLOCK_BYTES / 16);
      rolled.writeAndFlush(BLOCK_BYTES / 16);
    }
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    file.closeAndVerify();
    rolled.closeAndVerify();
  }

  @Test
  void leaseRecoveryExtendsAShorterMemberOnFullDisks() {
    file.writeAndFlush(1000);
    interceptOnce(matchDataPacketTo(file.locateChain().get(2)), SimulatedFrame::hold);
    file.startFlush(1000);
    simulation.runFor(Duration.ofMillis(20));
    file.getClient().crash();
    for (StorageHost host : cluster.getStorageHosts()) {
      host.getJournalDisk().setCapacityBytes(host.getJournalDisk().getUsedBytes() + 200_000);
    }
    simulation.runFor(Duration.ofSeconds(15));

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  /** Returns false if the writer still waits for space after 30 s. It then keeps waiting. */
  private boolean tryWriteBatchFile(String path) throws ChainFsException {
    FileWriter writer = simulation.await(client.create(path, CreateOptions.DEFAULT));
    ByteBuffer content = ByteBuffer.allocate(BATCH_FILE_BYTES);
    do {
      writer.write(content);
    } while (content.hasRemaining() && tryAwait(writer.whenWritable()));
    return !content.hasRemaining() && tryAwait(writer.close());
  }

  private boolean tryAwait(CompletableFuture<?> future) {
    return simulation.tryRunUntil(future::isDone, Duration.ofSeconds(30))
        && !future.isCompletedExceptionally();
  }
}
