package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDevice;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A slow member asks to leave, and stalls while the leader defers that move. */
class StalledMoveScenarioTest extends Scenario {
  private final PacedLog log;

  StalledMoveScenarioTest() {
    super(
        new ClusterOptions()
            .setMetadataMemberCount(1)
            .setSeparateDataDiskCount(1)
            .set("block.size", "16MiB")
            .set("storage.journal.size", "1MiB")
            .set("storage.journal.max.size", "2MiB"));
    keepStandbysEmpty();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)
              && frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).getPlanned()) {
            frame.forgeResponse(Pipeline.getDefaultInstance());
            frame.drop();
          }
        });
    log = new PacedLog(simulation, cluster.startClient("paced-writer"), "/paced");
    log.setRecordBytes(4000);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void deferredMoveDoesNotDelayTheReplacementOfAHungMember() {
    log.setRecordBytes(30);
    for (int round = 0; round < 2; round++) {
      StorageHost member = cluster.locateLastBlock("/paced").get(1);
      member.getJournalDisk().setWritesBlocked(true);
      simulation.runFor(Duration.ofSeconds(3));
      member.getJournalDisk().setWritesBlocked(false);

      assertThat(log.getLongestStall()).isLessThan(Duration.ofMillis(1600));
    }
  }

  @Test
  void slowMemberWithAFullJournalIsReplaced() {
    StorageHost member = cluster.locateLastBlock("/paced").get(1);
    member.getJournalDisk().setDevice(createDevice(Duration.ofMillis(30)));
    member.getDataDisks().get(0).setDevice(createDevice(Duration.ofSeconds(8)));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(log.getLongestStall()).isLessThan(Duration.ofSeconds(2));
  }

  private SimulatedDevice createDevice(Duration syncLatency) {
    return new SimulatedDevice(simulation, 200_000_000, syncLatency);
  }
}
