package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.volume.VolumeMarker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder of a closed file loses its replica or cannot serve it, although its process runs. */
class NodeFailureScenarioTest extends Scenario {
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(10);

  private final StorageHost holder;

  NodeFailureScenarioTest() {
    super(
        new ClusterOptions()
            .setSeparateDataDiskCount(1)
            .set("repair.delay", REPAIR_DELAY.toSeconds() + "s")
            .set("inventory.interval", "1h")
            .set("storage.rewrite.delay", "10ms"));
    file.writeAndFlush(1000);
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(20));
    holder = file.locateChain().get(0);
  }

  @Test
  void diskThatIsReplacedBetweenTwoHeartbeatsIsRepaired() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(MembershipMethods.HEARTBEAT)
              && frame.parseRequest(MembershipMethods.HEARTBEAT).getLoad().getFailedDiskCount()
                  > 0) {
            frame.drop();
          }
        });
    var disk = holder.getDataDisks().get(0);
    disk.setUnmounted(true);
    simulation.runFor(Duration.ofSeconds(2));
    disk.wipe();
    holder.getOperator().watchHost(/* acceptDataLoss= */ false);
    disk.setUnmounted(false);
    simulation.runUntil(() -> disk.listFiles().contains(VolumeMarker.NAME));

    assertThat(checkFile().getProblemsList()).hasSize(1);
    simulation.runFor(REPAIR_DELAY);
    assertThat(checkFile().getProblemsList()).isEmpty();
    file.verifyReplicas();
  }

  @Test
  void nodeWithoutItsJournalIsReportedAndRepaired() {
    holder.getJournalDisk().setUnmounted(true);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(checkFile().getProblemsList()).hasSize(1);

    simulation.runFor(REPAIR_DELAY);

    assertThat(file.locateChain()).hasSize(3).doesNotContain(holder);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 5000})
  void nodeThatExitsBeforeEachFirstHeartbeatIsRepaired(int restartMillis) {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(MembershipMethods.HEARTBEAT)
              && frame.getSource().equals(holder.getName())) {
            frame.drop();
          }
        });

    restartRepeatedly(Duration.ZERO, Duration.ofMillis(restartMillis));

    assertThat(file.locateChain()).hasSize(3).doesNotContain(holder);
  }

  @Test
  void nodeThatExitsSoonAfterEachFirstHeartbeatIsRepaired() {
    restartRepeatedly(Duration.ofMillis(100), Duration.ofSeconds(5));

    assertThat(file.locateChain()).hasSize(3).doesNotContain(holder);
  }

  private void restartRepeatedly(Duration uptime, Duration downtime) {
    long endNanos = simulation.nanoTime() + 3 * REPAIR_DELAY.toNanos();
    while (simulation.nanoTime() < endNanos) {
      holder.crash();
      simulation.runFor(downtime);
      holder.start();
      simulation.runUntil(holder::isReady);
      simulation.runFor(uptime);
    }
  }

  private CheckFileResponse checkFile() {
    CheckFileRequest request = CheckFileRequest.newBuilder().setPath(file.getPath()).build();
    return simulation.await(
        cluster.getDefaultClient().getClient().call(AdminMethods.CHECK_FILE, request));
  }
}
