package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DamagedJournalScenarioTest extends Scenario {
  @Test
  void nodeKeepsADamagedJournalUntilAnOperatorAcceptsIt() {
    file.writeAndFlush(1000);
    StorageHost host = file.locateChain().get(0);
    host.crash();
    host.getJournalDisk()
        .flipBit("checkpoint", host.getJournalDisk().getFileSize("checkpoint") - 1);
    byte[] damagedCheckpoint = host.getJournalDisk().readFile("checkpoint").clone();

    host.start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(host.isReady()).isFalse();
    assertThat(host.getJournalDisk().readFile("checkpoint")).isEqualTo(damagedCheckpoint);
    NodeInfo change = simulation.await(host.getOperator().findChange()).orElseThrow();
    assertThat(change.getStateReason()).contains("its journal is damaged");
    simulation.await(host.getOperator().acceptChange(change, /* acceptDataLoss= */ false));
    simulation.runUntil(host::isReady);
    host.crash();
    host.start();
    simulation.runUntil(host::isReady);
    file.closeAndVerify();
  }
}
