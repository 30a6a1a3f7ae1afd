package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.config.Settings;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClientOutageScenarioTest extends Scenario {
  @Test
  void writerOutlastsFullDisks() {
    file.writeAndFlush(1000);
    setDisksFull(true);
    simulation.runFor(Duration.ofSeconds(10));

    CompletableFuture<Long> flush = file.startFlush(BLOCK_BYTES);
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(flush).isNotDone();
    setDisksFull(false);

    simulation.await(flush);
    file.closeAndVerify();
  }

  @Test
  void idleClientOutlivesTheOnlyMemberThatItWasGiven() {
    MetadataHost member = cluster.getMetadataHosts().get(0);
    SimulatedProcess process = simulation.startProcess("standby");
    AsyncClient client =
        ClientHost.createClient(process, List.of(member.getAddress()), Settings.empty());
    simulation.runFor(Duration.ofSeconds(30));

    member.getProcess().crash();

    assertThat(simulation.await(client.getStatus("/", LengthMode.SEALED)).directory()).isTrue();
  }

  private void setDisksFull(boolean full) {
    cluster.getStorageHosts().forEach(host -> host.getJournalDisk().setFull(full));
  }
}
