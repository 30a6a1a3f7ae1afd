package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.EarlySuspicion;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The silence that justifies a cheap change follows the pauses of running nodes. */
class PauseHistoryTest {
  private final LeaderFixture cluster = new LeaderFixture(6, Map.of("lease.timeout", "600s"));
  private final OpenWriterResponse writer = cluster.writeOpenFile("/log", 0, 0, 0);
  private final List<FakeStorageNode> members = cluster.getMembers(writer.getPipeline());

  @Test
  void commonPausesStopChangingChainsUntilTheyHaveFaded() {
    members.forEach(member -> assertThat(isReplacedInPause(member, 40)).isTrue());

    members.forEach(member -> assertThat(isReplacedInPause(member, 40)).isFalse());
    assertThat(isReplacedInPause(members.get(0), 100)).isTrue();

    cluster.runForSeconds(180);
    assertThat(isReplacedInPause(members.get(0), 10)).isTrue();
  }

  @Test
  void everLongerPausesDelayNoChangeBeyondTheLimit() {
    for (int pauseMillis : List.of(50, 150, 240)) {
      members.forEach(member -> isReplacedInPause(member, pauseMillis));
    }

    assertThat(isReplacedInPause(members.get(0), 130)).isTrue();
  }

  @Test
  void freezesAmongShortPausesDoNotRaiseTheTimeout() {
    members.forEach(member -> isReplacedInPause(member, 20));
    members.forEach(member -> isReplacedInPause(member, 900));

    assertThat(isReplacedInPause(members.get(0), 60)).isTrue();
  }

  @Test
  void pausesOfTwoNodesDelayNoChange() {
    for (int round = 0; round < 6; round++) {
      isReplacedInPause(members.get(round % 2), 40);
    }

    assertThat(isReplacedInPause(members.get(2), 10)).isTrue();
  }

  @Test
  void longPausesOnAQuietNetworkDelayNoChange() {
    members.forEach(member -> isReplacedInPause(member, 150));

    assertThat(isReplacedInPause(members.get(0), 10)).isTrue();
  }

  @Test
  void commonPausesOfAllNodesAtOnceDelayNoLaterChange() {
    for (FakeStorageNode suspect : members) {
      cluster.nodes.stream()
          .filter(node -> !node.equals(suspect))
          .forEach(node -> pauseNode(node, 35));
      isReplacedInPause(suspect, 40);
    }
    cluster.runForSeconds(30);

    assertThat(isReplacedInPause(members.get(0), 15)).isTrue();
  }

  private boolean isReplacedInPause(FakeStorageNode suspect, int pauseMillis) {
    pauseNode(suspect, pauseMillis);
    CompletableFuture<Pipeline> pipeline =
        cluster.allocatePipeline(
            AllocatePipelineRequest.newBuilder()
                .setHandle(writer.getHandle())
                .addSuspectStorageIds(suspect.storageId)
                .setEarly(
                    EarlySuspicion.newBuilder()
                        .addStorageIds(suspect.storageId)
                        .setWaitMicros(8000)));
    cluster.runForSeconds(1);
    return pipeline.join().getStamp() != 0;
  }

  private void pauseNode(FakeStorageNode node, int pauseMillis) {
    node.process.pause();
    cluster.simulation.schedule(Duration.ofMillis(pauseMillis), node.process::resume);
  }
}
