package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.OpenWriterResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A planned move waits for a standby that never becomes ready, but only for a limited time. */
class DeferredMoveTest {
  private final LeaderFixture cluster =
      new LeaderFixture(6, Map.of("block.size", "128MiB", "lease.timeout", "600s"));
  private final OpenWriterResponse writer = cluster.writeOpenFile("/log", 0, 0, 0);
  private final FakeStorageNode leaving = cluster.getMembers(writer.getPipeline()).get(1);

  DeferredMoveTest() {
    cluster.nodes.forEach(node -> node.standbyState = FollowReplicaResponse.State.COPYING);
  }

  /** A node asks 32 of its 256 writers at a time, for 3 s each. */
  @Test
  void moveIsGrantedAlthoughItsNodeAsksOnlyEvery24Seconds() {
    leaving.tailStreamCount = 256;
    cluster.runForSeconds(5);

    for (int seconds = 0; !requestMove(); seconds += 24) {
      assertThat(seconds).as("the time for which the move is deferred").isLessThan(120);
      cluster.runForSeconds(24);
    }
  }

  @Test
  void moveThatWasWithdrawnDoesNotShortenTheWaitOfTheNextOne() {
    leaving.tailStreamCount = 15;
    cluster.runForSeconds(5);

    for (int round = 0; round < 8; round++) {
      assertThat(requestMove()).isFalse();
      cluster.runForSeconds(24);
    }
  }

  private boolean requestMove() {
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(writer.getHandle())
            .setAckedLength(64 << 20)
            .addSuspectStorageIds(leaving.storageId)
            .setPlanned(true);
    return cluster.simulation.await(cluster.allocatePipeline(request)).getStamp() != 0;
  }
}
