package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer rebuilds its block, and waits for the copy. */
class BlockRebuildScenarioTest extends Scenario {

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void crashOfTheCopyTargetOrSourceSelectsAnother(boolean crashTarget) {
    file.writeAndFlush(BLOCK_BYTES - 100);
    file.locateChain().get(1).crash();
    SimulatedFrame read = holdNextFrame(frame -> frame.isRequest(StorageMethods.READ_REPLICA));
    cluster.getHost(crashTarget ? read.getSource() : read.getDestination()).crash();

    file.writeAndFlush(50);
    file.closeAndVerify();
  }

  @Test
  void slowCopyIsNotMistakenForAStall() {
    List<PipelineRecovery> recoveries = new ArrayList<>();
    file.getClient().getClient().setRecoveryListener(recoveries::add);
    file.writeAndFlush(BLOCK_BYTES - 100);
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.READ_REPLICA)
              && frame.getSource().startsWith("storage")) {
            frame.delay(Duration.ofSeconds(3));
          }
        });
    StorageHost crashed = file.locateChain().get(1);
    // The next block is already open, and may also have that member.
    List<Long> affectedBlockIds =
        crashed.listReplicas().stream().map(replica -> replica.getBlockId()).toList();
    crashed.crash();

    file.writeAndFlush(50);
    assertThat(recoveries)
        .map(PipelineRecovery::blockId)
        .containsExactlyInAnyOrderElementsOf(affectedBlockIds);
    assertThat(recoveries).map(PipelineRecovery::blamedAddress).containsOnly(crashed.getAddress());
    assertThat(recoveries).map(PipelineRecovery::attemptCount).containsOnly(1);
    assertThat(recoveries)
        .filteredOn(recovery -> recovery.copy().compareTo(Duration.ofSeconds(3)) > 0)
        .hasSize(1);
    file.closeAndVerify();
  }

  @Test
  void fileSurvivesCrashesBeforeDuringAndAfterClose() {
    file.writeAndFlush(1);
    List<StorageHost> chain = file.locateChain();
    file.write(30_000);
    chain.get(0).crash();
    CompletableFuture<Long> close = file.startClose();
    holdNextFrame(matchDataPacketTo(chain.get(1)));
    chain.get(1).crash();
    simulation.await(close);
    chain.get(2).crash();

    assertThat(file.verifyContent()).isEqualTo(30_001);
  }

  @Test
  void briefSilenceDuringALongWaitForAllDisksCausesNoRebuild() {
    file.writeAndFlush(40_000);
    StorageHost member = file.locateChain().get(1);
    cluster
        .getStorageHosts()
        .forEach(host -> host.getJournalDisk().setAddedLatency(Duration.ofSeconds(3)));
    simulation.schedule(Duration.ofSeconds(2), member::pause);
    simulation.schedule(Duration.ofMillis(2300), member::resume);

    file.writeAndFlush(300);

    assertThat(file.getClient().getClient().getMetrics().recoveryCount()).isZero();
  }
}
