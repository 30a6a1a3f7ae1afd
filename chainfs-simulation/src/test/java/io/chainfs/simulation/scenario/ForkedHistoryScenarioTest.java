package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.protocol.HistoryTerms;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.rpc.RpcClient;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Storage nodes protect their replicas from a leader that continues an old disk's log. */
class ForkedHistoryScenarioTest extends Scenario {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  @Test
  void deletionFromAnotherHistoryIsRefusedDespiteItsHigherIndex() {
    file.writeAndFlush(1000);
    file.closeAndVerify();
    StorageHost holder = file.locateChain().get(0);
    RpcClient rpc = new RpcClient(cluster.getDefaultClient().getProcess());
    Authority witnessed =
        simulation.await(
            rpc.call(
                holder.getAddress(),
                StorageMethods.GET_WITNESSED_HISTORY,
                Empty.getDefaultInstance(),
                CALL_TIMEOUT));
    UpdateReplicasRequest deletion =
        UpdateReplicasRequest.newBuilder()
            .setAuthority(
                witnessed.toBuilder()
                    .setLogIndex(witnessed.getLogIndex() + 100)
                    .setLogTerm(witnessed.getLogTerm() ^ (1L << 40)))
            .addDeletedReplicaIds(holder.listReplicas().get(0).getReplicaId())
            .build();

    assertThat(
            simulation
                .awaitFailure(
                    rpc.call(
                        holder.getAddress(),
                        StorageMethods.UPDATE_REPLICAS,
                        deletion,
                        CALL_TIMEOUT))
                .getCode())
        .isEqualTo(ErrorCode.STALE_HISTORY);
    file.verifyReplicas();
  }

  @Test
  void restoreAfterAForkTakesNoReplicaOfTheForkForItsOwn() {
    List<StorageHost> currentHosts = cluster.getStorageHosts().subList(0, 3);
    List<StorageHost> staleHosts = cluster.getStorageHosts().subList(3, 6);
    staleHosts.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(10));
    InMemoryKeyValueStore snapshot = cluster.backUpMetadata();
    ScenarioFile kept = new ScenarioFile(cluster, "kept");
    kept.writeAndFlush(1000);
    InMemoryKeyValueStore keptHistory = cluster.backUpMetadata();
    kept.getClient().crash();
    currentHosts.forEach(StorageHost::crash);
    cluster.rollBackMetadata(snapshot);
    staleHosts.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(10));
    ScenarioFile forked = new ScenarioFile(cluster, "forked");
    forked.writeAndFlush(2000);
    forked.closeAndVerify();

    cluster.restoreMetadata(keptHistory);
    currentHosts.forEach(StorageHost::start);

    simulation.await(kept.startLeaseRecovery());
    assertThat(kept.verifyReplicas()).isEqualTo(1000);
  }

  @Test
  void nodeRecordsEachLeadershipWithoutDelay() {
    for (int round = 0; round < 3; round++) {
      cluster.getMetadataHosts().forEach(member -> member.restart());
      new ScenarioFile(cluster, "round-" + round).writeAndFlush(1000);
      simulation.runFor(Duration.ofSeconds(2));

      assertThat(cluster.getStorageHosts())
          .map(host -> HistoryTerms.getHistoryId(host.getStore().getWitnessedLogTerm()))
          .containsOnly(cluster.awaitLeader().readState().getSummary().getHistoryId());
    }
  }

  @Test
  void firstPipelineDoesNotAdoptTheBytesOfAReplicaWithTheSameId() throws IOException {
    StateSummary summary = cluster.awaitLeader().readState().getSummary();
    for (StorageHost host : cluster.getStorageHosts()) {
      for (int offset = 1; offset <= 3; offset++) {
        host.getStore()
            .createReplica(summary.getLastReplicaId() + offset, summary.getLastBlockId() + 1, 1)
            .append(Unpooled.wrappedBuffer(new byte[1000]), 0, 1000, false);
      }
    }

    ScenarioFile reissued = new ScenarioFile(cluster, "reissued");
    reissued.writeAndFlush(1000);

    reissued.closeAndVerify();
  }
}
