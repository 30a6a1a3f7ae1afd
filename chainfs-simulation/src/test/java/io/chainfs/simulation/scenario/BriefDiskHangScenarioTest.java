package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member that its node has reported because of a blocked data disk counts again afterward. */
class BriefDiskHangScenarioTest extends Scenario {
  private static final int WRITE_BYTES = 1_000_000;

  BriefDiskHangScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(5).setSeparateDataDiskCount(2));
  }

  @Test
  void lastMemberIsValidAgainOnceItsDiskCompletesWrites() {
    ScenarioFile log = createFile("bulk");
    // A large first write gives the replicas files on the data disks.
    simulation.await(log.startWrite(WRITE_BYTES));
    log.writeAndFlush(200);
    List<StorageHost> chain = log.locateChain();
    SimulatedDisk disk = findDiskWithOpenFile(chain.get(0));
    List<ScenarioFile> otherFiles =
        IntStream.range(0, 12).mapToObj(index -> createFile("batch" + index)).toList();
    disk.setWritesBlocked(true);
    otherFiles.forEach(other -> other.startWrite(WRITE_BYTES));
    simulation.runFor(Duration.ofSeconds(5));
    chain.subList(1, 3).forEach(StorageHost::crash);
    CompletableFuture<Long> flush = log.startFlush(200);
    simulation.runUntil(() -> hasInvalidMember(log), Duration.ofSeconds(10));

    disk.setWritesBlocked(false);

    simulation.runUntil(flush::isDone, Duration.ofSeconds(30));
    assertThat(log.verifyContent()).isEqualTo(WRITE_BYTES + 400);
  }

  private ScenarioFile createFile(String name) {
    return new ScenarioFile(cluster, name, 8 << 20, 2 * WRITE_BYTES);
  }

  private static SimulatedDisk findDiskWithOpenFile(StorageHost host) {
    return host.getDataDisks().stream()
        .filter(disk -> disk.listFiles().stream().anyMatch(name -> name.endsWith(".open")))
        .findFirst()
        .orElseThrow();
  }

  private boolean hasInvalidMember(ScenarioFile log) {
    return cluster.getMetadataHosts().get(0).readState().listBlocks(0, 100).stream()
        .filter(block -> block.getFileId() == log.getHandle().getFileId())
        .flatMap(block -> block.getReplicasList().stream())
        .anyMatch(ReplicaRecord::hasIntactSequences);
  }
}
