package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleReplicaScenarioTest extends Scenario {

  @Test
  void returningReplicaIsNotListedServedOrUsedForALength() {
    file.writeAndFlush(1000);
    StorageHost stale = file.locateChain().get(1);
    stale.crash();
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    file.getClient().crash();
    chain.forEach(StorageHost::crash);
    stale.start();
    simulation.runUntil(stale::isReady);

    assertThat(stale.listReplicas()).isEmpty();
    assertThat(file.locateChain()).isEqualTo(chain).doesNotContain(stale);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.awaitFailure(cluster.getDefaultClient().readFile(file.getPath()));
    assertThat(recovery).isNotDone();
    chain.get(0).start();
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inventoryFromBeforeARebuildInvalidatesNoReplica(boolean deliverBeforeClose) {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    SimulatedFrame oldReport =
        holdNextFrame(
            frame ->
                frame.isResponse(StorageMethods.LIST_REPLICAS)
                    && frame.getSource().equals(chain.get(1).getName()));
    interceptOnce(
        frame ->
            frame.getType() == FrameType.ACK && frame.getSource().equals(chain.get(0).getName()),
        SimulatedFrame::resetConnection);
    file.writeAndFlush(1000);
    List<StorageHost> rebuiltChain = file.locateChain();
    assertThat(rebuiltChain).contains(chain.get(1)).doesNotContain(chain.get(0));
    if (!deliverBeforeClose) {
      file.closeAndVerify();
    }
    oldReport.release();
    simulation.runFor(REPAIR_DURATION);

    file.closeAndVerify();
    assertThat(file.locateChain()).containsExactlyInAnyOrderElementsOf(rebuiltChain);
    assertThat(chain.get(0).listReplicas()).isEmpty();
  }

  @Test
  void deletionFromAFormerLeaderDoesNotRemoveANewerCopy() {
    file.writeAndFlush(1000);
    StorageHost reused = file.locateChain().get(0);
    CompletableFuture<SimulatedFrame> deletion =
        interceptOnce(
            frame ->
                frame.isRequest(StorageMethods.UPDATE_REPLICAS)
                    && frame.getDestination().equals(reused.getName()),
            SimulatedFrame::drop);
    interceptOnce(matchDataPacketTo(reused), SimulatedFrame::resetConnection);
    file.writeAndFlush(1000);
    file.closeAndVerify();
    UpdateReplicasRequest.Builder oldCommand =
        simulation.await(deletion).parseRequest(StorageMethods.UPDATE_REPLICAS).toBuilder();
    cluster.changeLeader();
    List<StorageHost> holders = file.locateChain().subList(0, 2);
    cluster.getStorageHosts().stream()
        .filter(host -> !holders.contains(host) && !host.equals(reused))
        .forEach(StorageHost::crash);
    simulation.runFor(REPAIR_DURATION);
    assertThat(file.locateChain()).contains(reused);

    RpcClient rpc = new RpcClient(cluster.getDefaultClient().getProcess());
    Supplier<CompletableFuture<Empty>> sendCommand =
        () ->
            rpc.call(
                reused.getAddress(),
                StorageMethods.UPDATE_REPLICAS,
                oldCommand.build(),
                Duration.ofSeconds(5));
    assertThat(simulation.awaitFailure(sendCommand.get()).getCode())
        .isEqualTo(ErrorCode.STALE_HISTORY);
    // Even without the history check, the command names only the old instance.
    oldCommand.setAuthority(
        simulation.await(
            rpc.call(
                reused.getAddress(),
                StorageMethods.GET_WITNESSED_HISTORY,
                Empty.getDefaultInstance(),
                Duration.ofSeconds(5))));
    simulation.await(sendCommand.get());
    file.verifyReplicas();
  }

  @ParameterizedTest
  @ValueSource(strings = {"first flush", "new stamp", "close"})
  void powerLossOfAllNodesKeepsAcknowledgedState(String step) {
    file.writeAndFlush(1000);
    if (step.equals("new stamp")) {
      file.locateChain().get(1).crash();
      file.writeAndFlush(1000);
    } else if (step.equals("close")) {
      file.write(1000);
      simulation.await(file.startClose());
    }
    cluster.listHosts().forEach(SimulatedHost::losePower);
    cluster.listHosts().forEach(SimulatedHost::start);
    simulation.runUntil(() -> cluster.getStorageHosts().stream().allMatch(StorageHost::isReady));

    assertThat(file.locateChain()).hasSize(3);
    file.verifyContent();
    simulation.await(file.startLeaseRecovery());
    file.verifyReplicas();
  }
}
