package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata leader does not reach one of three storage nodes. */
class LeaderLinkScenarioTest extends Scenario {
  private static final Duration OBSERVATION_DURATION = Duration.ofMinutes(3);

  LeaderLinkScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3));
    file.writeAndFlush(1000);
    file.closeAndVerify();
  }

  @Test
  void followerThatReachesTheNodeTakesOverOnce() {
    network.partition(cluster.awaitLeader().getName(), cluster.getStorageHosts().get(0).getName());

    assertLaterFileIsWritten(Duration.ofSeconds(30));
    assertLeaderStays();
  }

  private void assertLaterFileIsWritten(Duration delay) {
    simulation.runFor(delay);
    ScenarioFile laterFile = new ScenarioFile(cluster, "later");
    assertThat(simulation.tryRunUntil(laterFile.startFlush(1000)::isDone, Duration.ofSeconds(10)))
        .as("the first flush of a new file returns")
        .isTrue();
    laterFile.closeAndVerify();
  }

  @Test
  void writesContinueIfEachMemberMissesAnotherNode() {
    for (int index = 0; index < 3; index++) {
      network.partition(
          cluster.getMetadataHosts().get(index).getName(),
          cluster.getStorageHosts().get(index).getName());
    }

    assertLaterFileIsWritten(Duration.ofSeconds(45));
  }

  @Test
  void idleFileClosesIfEachMemberMissesAnotherNode() {
    writesContinueIfEachMemberMissesAnotherNode();
    ScenarioFile idleFile = new ScenarioFile(cluster, "idle");
    idleFile.writeAndFlush(1000);
    simulation.runFor(Duration.ofSeconds(5));

    simulation.runUntil(idleFile.startClose()::isDone, Duration.ofSeconds(10));

    assertThat(idleFile.verifyReplicas()).isEqualTo(1000);
  }

  @Test
  void writerClosesIfEachMemberMissesAnotherNode() {
    assertFileCloses(createFileInPartition());
  }

  @Test
  void writerClosesBeforeTheLeaderHasDetectedThePartition() {
    ScenarioFile openFile = new ScenarioFile(cluster, "open");
    openFile.writeAndFlush(1000);
    simulation.runFor(Duration.ofSeconds(5));
    for (int index = 0; index < 3; index++) {
      String memberName = cluster.getMetadataHosts().get(index).getName();
      String nodeName = cluster.getStorageHosts().get(index).getName();
      network.addInterceptor(
          frame -> {
            if (frame.getSource().equals(memberName)
                && frame.getDestination().equals(nodeName)
                && !frame.isSuccessfulResponse(MembershipMethods.HEARTBEAT)) {
              frame.drop();
            }
          });
    }

    assertFileCloses(openFile);
  }

  private void assertFileCloses(ScenarioFile openFile) {

    assertThat(simulation.tryRunUntil(openFile.startClose()::isDone, Duration.ofSeconds(10)))
        .as("the close returns")
        .isTrue();
    assertThat(openFile.verifyReplicas()).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void relayConfirmsNoPausedMember(int memberIndex) {
    ScenarioFile openFile = createFileInPartition();

    StorageHost member = openFile.locateChain().get(memberIndex);
    member.pause();

    CompletableFuture<Long> close = openFile.startClose();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(close).isNotDone();

    member.resume();
    assertThat(simulation.await(close)).isEqualTo(1000);
    openFile.verifyReplicas();
  }

  /** The members from {@code firstShortIndex} on miss the last write. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leaseRecoveryEndsIfEachMemberMissesAnotherNode(int firstShortIndex) {
    ScenarioFile openFile = new ScenarioFile(cluster, "open");
    openFile.writeAndFlush(1000);
    List<StorageHost> chain = openFile.locateChain();
    int leaderIndex = cluster.getMetadataHosts().indexOf(cluster.awaitLeader());
    for (int index = 0; index < 3; index++) {
      // The leader misses the middle member.
      network.partition(
          cluster.getMetadataHosts().get((leaderIndex + index) % 3).getName(),
          chain.get((1 + index) % 3).getName());
    }
    simulation.runFor(Duration.ofSeconds(45));
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.getSource().equals(chain.get(firstShortIndex - 1).getName())
                  && frame.getDestination().equals(chain.get(firstShortIndex).getName())) {
                frame.drop();
              }
            });
    openFile.startFlush(500);
    simulation.runFor(Duration.ofMillis(50));
    openFile.getClient().crash();
    removeInterceptor.run();

    openFile.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.awaitLeader().readState().getOpenFiles())
        .as("open files after the recovery")
        .isEmpty();
    assertThat(openFile.verifyReplicas()).isEqualTo(1500);
  }

  private ScenarioFile createFileInPartition() {
    writesContinueIfEachMemberMissesAnotherNode();
    ScenarioFile openFile = new ScenarioFile(cluster, "open");
    openFile.writeAndFlush(1000);
    simulation.runFor(Duration.ofSeconds(5));
    return openFile;
  }

  @Test
  void leaderStaysIfNoMemberReachesTheNode() {
    cluster.getStorageHosts().get(0).crash();

    assertLeaderStays();
  }

  private void assertLeaderStays() {
    MetadataHost leader = cluster.awaitLeader();
    for (int second = 0; second < OBSERVATION_DURATION.toSeconds(); second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(cluster.awaitLeader()).isEqualTo(leader);
    }
  }
}
