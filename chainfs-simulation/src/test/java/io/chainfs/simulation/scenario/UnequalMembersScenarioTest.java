package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.LengthMode;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With fan-out, a member that the leader cannot fence shows bytes that the others never get. */
class UnequalMembersScenarioTest extends Scenario {
  UnequalMembersScenarioTest() {
    super(new ClusterOptions().set("client.write.fan.out", "true"));
  }

  @Test
  void readerGetsNoLengthAboveThatOfAFinishedRecovery() {
    file.writeAndFlush(100);
    List<StorageHost> chain = file.locateChain();
    chain
        .subList(1, 3)
        .forEach(host -> network.partition(file.getClient().getName(), host.getName()));
    file.startFlush(50);
    simulation.runFor(Duration.ofMillis(10));
    file.getClient().pause();
    // A reader that reaches all members takes the shortest length.
    var reader = cluster.startClient("reader");
    chain.subList(1, 3).forEach(host -> network.partition(reader.getName(), host.getName()));
    var status = reader.getClient().getStatus(file.getPath(), LengthMode.FLUSHED);
    var request = holdNextFrame(frame -> frame.isRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH));
    assertThat(request.parseRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH).getAnswer().getLength())
        .isEqualTo(150);

    cluster
        .getMetadataHosts()
        .forEach(member -> network.partition(member.getName(), chain.get(0).getName()));
    simulation.await(file.startLeaseRecovery());
    request.release();
    assertThat(simulation.await(status).length()).isEqualTo(100);
  }
}
