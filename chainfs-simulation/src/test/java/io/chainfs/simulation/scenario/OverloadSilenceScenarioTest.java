package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A link is silent beyond the writer's final timeout, while its nodes answer the leader. */
class OverloadSilenceScenarioTest extends Scenario {
  private static final int BULK_FILE_BYTES = 8 << 20;
  private static final Duration SILENCE = Duration.ofMillis(1500);

  @Test
  void bulkStreamKeepsItsChain() {
    ScenarioFile bulk = startBulkFile();
    verifySilence(bulk, /* expectedChange= */ false);
  }

  @Test
  void logOfAnIdleClusterChangesItsChain() {
    file.writeAndFlush(300);
    verifySilence(file, /* expectedChange= */ true);
  }

  @Test
  void logKeepsItsChainWhileAllNodesWaitForCores() {
    file.writeAndFlush(300);
    for (int round = 0; round < 100; round++) {
      simulation.schedule(
          Duration.ofMillis(100L * round),
          () -> cluster.getStorageHosts().forEach(StorageHost::pause));
      simulation.schedule(
          Duration.ofMillis(100L * round + 90),
          () -> cluster.getStorageHosts().forEach(StorageHost::resume));
    }
    for (int round = 0; round < 30; round++) {
      file.writeAndFlush(300);
    }
    verifySilence(file, /* expectedChange= */ false);
  }

  @Test
  void bulkStreamLeavesALinkThatStaysSilent() {
    ScenarioFile bulk = startBulkFile();
    List<StorageHost> chain = bulk.locateChain();
    network.partition(bulk.getClient().getName(), chain.get(0).getName());

    simulation.runUntil(bulk.startFlush(1 << 20)::isDone, Duration.ofSeconds(5));

    assertThat(bulk.getMetrics().recoveryCount()).isOne();
    network.heal();
    bulk.closeAndVerify();
  }

  private ScenarioFile startBulkFile() {
    ScenarioFile bulk = new ScenarioFile(cluster, "bulk", BULK_FILE_BYTES, BULK_FILE_BYTES);
    simulation.await(bulk.startWrite(BULK_FILE_BYTES / 2));
    simulation.runFor(Duration.ofMillis(100));
    return bulk;
  }

  private void verifySilence(ScenarioFile written, boolean expectedChange) {
    long recoveryCount = written.getMetrics().recoveryCount();
    network.partition(written.getClient().getName(), written.locateChain().get(0).getName());
    CompletableFuture<Long> flush = written.startFlush(300);
    simulation.runFor(SILENCE);
    network.heal();
    simulation.await(flush);

    assertThat(written.getMetrics().recoveryCount() - recoveryCount)
        .isEqualTo(expectedChange ? 1 : 0);
    written.closeAndVerify();
  }
}
