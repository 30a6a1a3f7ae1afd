package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer whose ack timeout is the final one waits for pauses, as the default of 0.4.0 did. */
class BriefPauseScenarioTest extends Scenario {
  BriefPauseScenarioTest() {
    super(
        new ClusterOptions().set("repair.delay", "600s").set("client.write.ack.timeout", "600ms"));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 150, 450})
  void briefPauseOfAMemberChangesNoChain(int pauseMillis) {
    file.writeAndFlush(20_000);
    simulation.runFor(Duration.ofMillis(100));
    var copy =
        interceptOnce(
            frame ->
                frame.isRequest(StorageMethods.READ_REPLICA)
                    && frame.getSource().startsWith("storage"),
            frame -> {});
    StorageHost member = file.locateChain().get(1);
    member.pause();
    simulation.schedule(Duration.ofMillis(pauseMillis), member::resume);

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(pauseMillis + 20L));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(file.getMetrics().recoveryCount()).isZero();
    assertThat(copy).isNotDone();
  }

  @Test
  void briefPauseOfEachNewMemberRepeatsNoFirstPipeline() {
    ScenarioFile log = new ScenarioFile(cluster, "second");
    network.addInterceptor(
        frame -> {
          if (frame.getType() == FrameType.OPEN_STREAM) {
            var host = cluster.getHost(frame.getDestination());
            host.pause();
            simulation.schedule(Duration.ofMillis(400), host::resume);
          }
        });

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(1300));

    assertThat(log.getMetrics().recoveryCount()).isZero();
  }
}
