package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The unsent responses to stalled clients fill the read buffer of every member. */
class PausedReaderScenarioTest extends Scenario {
  private static final int FLUSH_BYTES = 32 << 10;
  private static final int PREFIX_BYTES = 1 << 20;

  PausedReaderScenarioTest() {
    super(new ClusterOptions().set("storage.read.buffer.size", "64KiB"));
  }

  @Test
  void rebuildDoesNotWaitForTheReadBuffer() {
    ScenarioFile log = new ScenarioFile(cluster, "large", 4 << 20, PREFIX_BYTES + 50);
    for (int length = 0; length < PREFIX_BYTES; length += FLUSH_BYTES) {
      log.writeAndFlush(FLUSH_BYTES);
    }
    LocatedBlock block =
        simulation.await(cluster.getDefaultClient().locateBlocks(log.getPath())).get(0);
    ReadReplicaRequest.Builder request =
        ReadReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setStamp(block.getStamp())
            .setToken(block.getToken())
            .setLength(PREFIX_BYTES);
    RpcClient reader = new RpcClient(cluster.startClient("reader").getProcess());
    for (ReplicaLocation member : block.getReplicasList()) {
      Supplier<CompletableFuture<RpcReply<ReadReplicaResponse>>> read =
          () ->
              reader.callWithAttachment(
                  Shards.getShardAddress(member, block.getBlockId()),
                  TrafficClass.BULK,
                  StorageMethods.READ_REPLICA,
                  request.setReplicaId(member.getReplicaId()).build(),
                  Duration.ofMinutes(1));
      simulation.await(read.get()).attachment().release();
      network.block(cluster.getStorageHost(member).getName(), "reader");
      assertThat(read.get()).isNotDone();
    }
    simulation.runFor(Duration.ofSeconds(1));

    log.locateChain().get(1).crash();
    var flush = log.startFlush(50);
    simulation.runUntil(flush::isDone, Duration.ofSeconds(1));

    assertThat(flush).isCompleted();
  }
}
