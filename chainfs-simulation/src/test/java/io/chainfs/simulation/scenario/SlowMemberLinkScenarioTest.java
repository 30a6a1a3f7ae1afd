package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.BandwidthLimit;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The links to one member of a bulk writer's chain become slow, and spare nodes exist. */
class SlowMemberLinkScenarioTest extends Scenario {
  private static final int PREFIX_BYTES = 4 << 20;
  private static final int FILE_BYTES = 60 << 20;

  private final Map<Long, BandwidthLimit> limitsByConnection = new HashMap<>();
  private long bytesPerSecond = 3_000_000;

  SlowMemberLinkScenarioTest() {
    super(new ClusterOptions().setSeparateDataDiskCount(1));
  }

  /** The first rate lengthens the link's ping timeout beyond the interval of keepalives. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void memberIsReplacedWhenItsCongestedLinkCollapses(int memberIndex) {
    ScenarioFile bulkFile = new ScenarioFile(cluster, "bulk", 64 << 20, FILE_BYTES);
    bulkFile.scheduleProgressChecks();
    simulation.await(bulkFile.startWrite(PREFIX_BYTES));
    bulkFile.writeAndFlush(0);
    StorageHost member = bulkFile.locateChain().get(memberIndex);
    network.addInterceptor(
        frame -> {
          if (frame.getType() == FrameType.PACKET
              && frame.getDestination().equals(member.getName())) {
            sendInSegments(
                frame,
                limitsByConnection.computeIfAbsent(
                    frame.getConnectionStartNanos(), unused -> new BandwidthLimit(bytesPerSecond)));
          }
        });
    var close =
        bulkFile
            .startWrite(FILE_BYTES - PREFIX_BYTES)
            .thenCompose(written -> bulkFile.startClose());
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(close).isNotDone();

    bytesPerSecond = 10_000;
    limitsByConnection.clear();
    simulation.tryRunUntil(close::isDone, Duration.ofSeconds(14));

    assertThat(close).as("the close after the collapse").isCompleted();
    assertThat(bulkFile.locateChain()).doesNotContain(member);
    assertThat(bulkFile.verifyReplicas()).isEqualTo(FILE_BYTES);
  }
}
