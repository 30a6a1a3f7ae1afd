package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.SuspectLink;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that send to all three members, so that no packet travels between nodes. */
class FanOutScenarioTest extends Scenario {
  FanOutScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(8).set("client.write.fan.out", "true"));
  }

  @Test
  void nodeWithASlowNetworkLeavesAllChains() {
    List<ScenarioFile> logs =
        IntStream.range(0, 16).mapToObj(index -> new ScenarioFile(cluster, "log" + index)).toList();
    flushRepeatedly(logs, Duration.ofSeconds(15));
    StorageHost slow = logs.get(0).locateChain().get(1);
    Stream.concat(cluster.getStorageHosts().stream(), logs.stream().map(ScenarioFile::getClient))
        .forEach(peer -> network.setDelay(slow.getName(), peer.getName(), Duration.ofMillis(20)));

    flushRepeatedly(logs, Duration.ofSeconds(10));

    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(slow);
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writerBlamesNoLinkBetweenNodesForItsOwn(int memberIndex) {
    file.writeAndFlush(100);
    List<StorageHost> reachableMembers = new ArrayList<>(file.locateChain());
    StorageHost cutOff = reachableMembers.remove(memberIndex);
    List<SuspectLink> blamedLinks = new ArrayList<>();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)) {
            blamedLinks.addAll(
                frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).getSuspectLinksList());
          }
        });
    network.partition(file.getClient().getName(), cutOff.getName());

    simulation.runUntil(file.startFlush(100)::isDone, Duration.ofSeconds(1));

    assertThat(blamedLinks).noneMatch(link -> link.getUpstreamStorageId() != 0);
    assertThat(file.locateChain()).containsAll(reachableMembers).doesNotContain(cutOff);
    file.closeAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void bytesThatAPausedWriterHasNotSentToOneMemberLeaveItsCopyReadable(int memberIndex) {
    file.writeAndFlush(100);
    List<StorageHost> otherMembers = new ArrayList<>(file.locateChain());
    StorageHost shortest = otherMembers.remove(memberIndex);
    file.startFlush(50);
    holdNextFrame(matchDataPacketTo(shortest));
    file.getClient().pause();
    simulation.runFor(Duration.ofMillis(100));
    long length = file.verifyContent();

    otherMembers.forEach(StorageHost::crash);

    assertThat(file.verifyContent()).isEqualTo(length).isEqualTo(100);
  }
}
