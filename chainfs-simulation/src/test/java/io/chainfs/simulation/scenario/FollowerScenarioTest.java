package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SequentialReader;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower gets every flushed byte, and no byte that a recovery discards. */
class FollowerScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerOmitsBytesThatOnlyTheHeadHolds(boolean openAfterFailure) {
    FollowedLog log = new FollowedLog(new ClusterOptions());
    if (!openAfterFailure) {
      log.openFollower();
    }
    log.leaveBytesOnTheHead();
    if (openAfterFailure) {
      log.openFollower();
    }
    log.verifyFollowerEndsAtTheRecoveredLength();
  }

  @Test
  void followerGetsTheLastFlushOfAFrozenHeadAndAnIdleWriter() {
    FollowedLog log = new FollowedLog(new ClusterOptions());
    log.openFollower();
    log.file.writeAndFlush(500);
    log.chain.get(0).pause();

    assertThat(log.awaitGrowth(1000)).isEqualTo(1500);
  }

  @Test
  void followerGetsFlushedBytesAfterAllMembersRestart() {
    FollowedLog log = new FollowedLog(new ClusterOptions());
    log.openFollower();
    log.file.writeAndFlush(500);
    log.file.getClient().crash();
    log.chain.forEach(StorageHost::restart);

    assertThat(log.awaitGrowth(1000)).isEqualTo(1500);
  }

  @Test
  void followerOfAFanOutStreamGetsTheShortestLengthWithoutAMetadataWrite() {
    FollowedLog log = new FollowedLog(new ClusterOptions().set("client.write.fan.out", "true"));
    log.openFollower();
    var record =
        log.interceptOnce(
            frame -> frame.isRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH), frame -> {});
    log.file.writeAndFlush(500);
    assertThat(log.awaitGrowth(1000)).isEqualTo(1500);

    log.file.startFlush(500);
    log.holdNextFrame(Scenario.matchDataPacketTo(log.chain.get(2)));
    log.holdNextFrame(frame -> frame.getType() == FrameType.ACK);
    log.file.getClient().pause();

    assertThat(log.awaitGrowth(1500)).isEqualTo(1500);
    assertThat(record).isNotDone();
  }

  @Test
  void followerOfAFanOutStreamContinuesWithoutOneLink() {
    FollowedLog log = new FollowedLog(new ClusterOptions().set("client.write.fan.out", "true"));
    log.openFollower();
    log.network.partition(log.client.getName(), log.chain.get(1).getName());
    log.file.writeAndFlush(500);

    assertThat(log.awaitGrowth(1000)).as("the follower of a fan-out log").isEqualTo(1500);
  }

  @Test
  void followerWithoutAnyLinkFailsAfterTheReadTimeout() {
    FollowedLog log = new FollowedLog(new ClusterOptions());
    log.openFollower();
    log.chain.forEach(node -> log.network.partition(log.client.getName(), node.getName()));
    log.file.writeAndFlush(500);
    var growth = log.reader.getFile().awaitGrowth(1000, Duration.ofHours(1));
    log.simulation.runFor(Duration.ofMinutes(3));

    assertThat(growth).as("the wait after the read timeout").isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void shortWaitsWithoutAnyLinkFailAndResumeAfterTheHeal(int waitMillis) {
    FollowedLog log = new FollowedLog(new ClusterOptions());
    log.openFollower();
    log.chain.forEach(node -> log.network.partition(log.client.getName(), node.getName()));
    log.file.writeAndFlush(500);
    int failureCount = 0;
    for (int index = 0; index < 50; index++) {
      var growth = log.reader.getFile().awaitGrowth(1000, Duration.ofMillis(waitMillis));
      log.simulation.runFor(Duration.ofSeconds(2));
      failureCount += growth.isCompletedExceptionally() ? 1 : 0;
    }
    log.network.heal();

    assertThat(failureCount).isEqualTo(1);
    assertThat(log.awaitGrowth(1000)).isEqualTo(1500);
  }

  private static final class FollowedLog extends Scenario {
    final List<StorageHost> chain;
    private final ClientHost client = cluster.startClient("follower");
    private SequentialReader reader;

    FollowedLog(ClusterOptions options) {
      super(options);
      file.writeAndFlush(1000);
      chain = file.locateChain();
    }

    void openFollower() {
      reader = simulation.await(client.open(file.getPath()));
    }

    long awaitGrowth(long position) {
      return simulation.await(reader.getFile().awaitGrowth(position, TIMEOUT));
    }

    void leaveBytesOnTheHead() {
      file.startFlush(500);
      holdNextFrame(matchDataPacketTo(chain.get(1)));
      simulation.runFor(Duration.ofMillis(15));
      file.getClient().crash();
      chain.forEach(StorageHost::restart);
      simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));
    }

    void verifyFollowerEndsAtTheRecoveredLength() {
      assertThat(awaitGrowth(0)).isEqualTo(1000);
      var end = reader.advanceToEnd();
      var growth = reader.getFile().awaitGrowth(1000, TIMEOUT);
      simulation.runFor(Duration.ofSeconds(3));
      assertThat(growth).isNotDone();
      assertThat(reader.getPosition()).isEqualTo(1000);

      chain.get(0).crash();
      simulation.await(file.startLeaseRecovery());

      assertThat(file.verifyReplicas()).isEqualTo(1000);
      assertThat(simulation.await(growth)).isEqualTo(1000);
      assertThat(simulation.await(end)).isEqualTo(1000);
    }
  }
}
