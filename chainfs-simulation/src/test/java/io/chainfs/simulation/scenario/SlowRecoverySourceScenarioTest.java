package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A writer dies while only the head holds its unflushed bytes. */
class SlowRecoverySourceScenarioTest extends Scenario {
  private static final int FLUSHED_BYTES = 1000;
  private static final int UNFLUSHED_BYTES = 512 << 10;

  @Test
  void recoveryDropsTheUnflushedBytesOfASlowHead() {
    ScenarioFile log = new ScenarioFile(cluster, "large", 4 << 20, FLUSHED_BYTES + UNFLUSHED_BYTES);
    log.writeAndFlush(FLUSHED_BYTES);
    List<StorageHost> chain = log.locateChain();
    network.addInterceptor(
        frame -> {
          if (frame.getDestination().startsWith("storage")
              && !frame.getDestination().equals(chain.get(0).getName())
              && frame.getBytes().length >= FLUSHED_BYTES
              && (frame.getSource().equals(chain.get(0).getName())
                  || frame.getSource().equals(log.getClient().getName()))) {
            frame.delay(Duration.ofSeconds(30));
          }
        });
    var flush = log.startFlush(UNFLUSHED_BYTES);
    simulation.runFor(Duration.ofMillis(10));
    log.getClient().crash();

    var recovery = log.startLeaseRecovery();
    simulation.runUntil(recovery::isDone, Duration.ofSeconds(7));

    assertThat(flush).isNotCompleted();
    assertThat(recovery).isCompleted();
    assertThat(log.locateChain()).containsExactlyInAnyOrderElementsOf(chain);
    assertThat(log.verifyReplicas()).isEqualTo(FLUSHED_BYTES);
  }
}
