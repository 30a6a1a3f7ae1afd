package io.chainfs.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.internal.read.FakeCluster.Block;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FollowerTest {
  private static final int BLOCK_BYTES = 4096;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final FakeCluster cluster = new FakeCluster(BLOCK_BYTES);
  private final Simulation simulation = cluster.simulation;
  private final Block firstBlock = cluster.addOpenBlock(100);
  private final FileReader reader = cluster.openReader();

  @AfterEach
  void checkNoLeaks() {
    cluster.checkNoLeaks();
  }

  @Test
  void flushWakesTheFollower() {
    assertThat(followChange(() -> firstBlock.flush(200), 200)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void busyFollowerMakesNoMetadataCalls() {
    for (int length = 101; length < 200; length++) {
      CompletableFuture<Long> growth = reader.awaitGrowth(length - 1, TIMEOUT);
      simulation.runFor(Duration.ofMillis(5));
      firstBlock.flush(length);
      assertThat(simulation.await(growth)).isEqualTo(length);
    }

    assertThat(cluster.locateCount).isEqualTo(1);
  }

  @Test
  void crossesBlocksAndAppends() {
    followChange(() -> firstBlock.flush(BLOCK_BYTES), BLOCK_BYTES);
    followChange(() -> cluster.addOpenBlock(10), BLOCK_BYTES + 10);
    followChange(
        () -> {
          firstBlock.seal(BLOCK_BYTES);
          closeFile(cluster.blocks.get(1), 20);
        },
        BLOCK_BYTES + 20);
    simulation.await(reader.awaitGrowth(reader.getLength(), TIMEOUT));
    assertThat(reader.getFile().getOpen()).isFalse();
    followChange(() -> cluster.addOpenBlock(5), BLOCK_BYTES + 25);
  }

  @Test
  void closeEndsTheWait() {
    assertThat(followChange(() -> closeFile(firstBlock, 100), 100))
        .isLessThan(Duration.ofMillis(100));
    assertThat(reader.getFile().getOpen()).isFalse();
  }

  @Test
  void lateReportOfACloseDoesNotEndAWaitThatBeganAfterAnAppend() {
    requestDelayedClose();
    cluster.addOpenBlock(50);

    assertThat(simulation.await(reader.awaitGrowth(100, TIMEOUT))).isEqualTo(150);
  }

  @Test
  void lateReportOfACloseEndsTheWaitOnceConfirmed() {
    requestDelayedClose();

    assertThat(cluster.measureDuration(() -> simulation.await(reader.awaitGrowth(100, TIMEOUT))))
        .isLessThan(Duration.ofSeconds(2));
    assertThat(reader.getFile().getOpen()).isFalse();
  }

  @Test
  void waitOnAFileKnownToBeClosedOutlastsAnEarlierPoll() {
    cluster.nodes.forEach(node -> node.process.pause());
    simulation.await(reader.awaitGrowth(100, Duration.ofMillis(10)));
    closeFile(firstBlock, 100);
    simulation.await(reader.refreshMetadata());
    cluster.nodes.forEach(node -> node.process.resume());

    followChange(() -> cluster.addOpenBlock(50), 150);
  }

  @Test
  void idleFollowerTimesOutAndStopsPolling() {
    assertThat(followChange(() -> {}, 100)).isGreaterThan(TIMEOUT.dividedBy(2));
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(cluster.locateCount).isLessThan(60);
  }

  @Test
  void passesAFrozenHead() {
    Duration delay =
        followChange(
            () -> {
              cluster.nodes.get(0).process.pause();
              firstBlock.flush(200);
            },
            200);

    assertThat(delay).isLessThan(Duration.ofMillis(600));
    assertThat(followChange(() -> firstBlock.flush(300), 300)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void leavesSupersededMembersThatStillAnswer() {
    assertThat(followChange(() -> cluster.moveBlock(firstBlock, 200), 200))
        .isLessThan(Duration.ofMillis(600));
  }

  @Test
  void lagCoversAFlushThatAFrozenHeadHides() {
    assertLagCoversChange(
        () -> {
          cluster.nodes.get(0).process.pause();
          firstBlock.flush(200);
        });
  }

  @Test
  void lagCoversAFlushThatSupersededMembersHide() {
    assertLagCoversChange(() -> cluster.moveBlock(firstBlock, 200));
  }

  @Test
  void lagCoversAFlushInANewBlock() {
    followChange(() -> firstBlock.flush(BLOCK_BYTES), BLOCK_BYTES);

    assertLagCoversChange(() -> cluster.addOpenBlock(10));
  }

  @Test
  void lagGrowsWhileNoMemberAnswers() {
    cluster.nodes.forEach(node -> node.process.pause());
    simulation.await(reader.awaitGrowth(100, TIMEOUT));

    assertThat(reader.getFollowerLag()).isGreaterThanOrEqualTo(TIMEOUT);
  }

  @Test
  void lagCountsFromTheRequestOfADelayedAnswer() {
    simulation.await(reader.awaitGrowth(100, Duration.ofMillis(100)));
    cluster.nodes.forEach(node -> node.process.pause());
    CompletableFuture<Long> growth = reader.awaitGrowth(100, TIMEOUT);
    firstBlock.flush(200);
    simulation.runFor(Duration.ofMillis(300));
    cluster.nodes.forEach(node -> node.process.resume());
    simulation.await(growth);
    simulation.await(reader.awaitGrowth(200, Duration.ofMillis(1)));

    assertThat(reader.getFollowerLag()).isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void lagOfABusyFileStaysSmall() {
    for (int length = 101; length < 200; length++) {
      CompletableFuture<Long> growth = reader.awaitGrowth(length - 1, TIMEOUT);
      simulation.runFor(Duration.ofMillis(5));
      firstBlock.flush(length);
      simulation.await(growth);
      assertThat(reader.getFollowerLag()).isLessThan(Duration.ofMillis(50));
    }
  }

  @Test
  void failsWhenTheFileIsDeleted() {
    cluster.fileDeleted = true;

    assertThat(simulation.awaitFailure(reader.awaitGrowth(100, TIMEOUT)).getCode())
        .isEqualTo(ErrorCode.FILE_NOT_FOUND);
  }

  @Test
  void readerBeyondTheRecoveredLengthFailsPermanently() {
    cluster.verifyContent(reader);
    closeFile(firstBlock, 60);
    cluster.addOpenBlock(500);

    assertThat(simulation.awaitFailure(reader.awaitGrowth(100, TIMEOUT)).getCode())
        .isEqualTo(ErrorCode.STALE_STAMP);
    assertThat(simulation.awaitFailure(reader.createCursor(Long.MAX_VALUE).read(100, 1)))
        .hasMessageContainingAll("length=60", "offset=100");
  }

  @Test
  void readerInADroppedBlockFails() {
    cluster.verifyContent(reader);
    cluster.blocks.clear();
    cluster.addOpenBlock(500);

    assertThat(simulation.awaitFailure(reader.refreshLength()).getCode())
        .isEqualTo(ErrorCode.STALE_STAMP);
  }

  @Test
  void readerBelowTheRecoveredLengthContinuesWithTheAppendedBytes() {
    cluster.verifyContent(reader.createCursor(50), 0);
    closeFile(firstBlock, 60);
    cluster.addOpenBlock(500);

    assertThat(cluster.verifyContent(reader)).isEqualTo(60);
    assertThat(simulation.await(reader.awaitGrowth(60, TIMEOUT))).isEqualTo(560);
    assertThat(cluster.verifyContent(reader)).isEqualTo(560);
  }

  /** Applies a change when the polls have slowed down, and checks the lag until it is delivered. */
  private void assertLagCoversChange(Runnable change) {
    Duration maxPollWait = Duration.ofMillis(3200);
    reader.setMaxPollWait(maxPollWait);
    CompletableFuture<Long> growth = reader.awaitGrowth(reader.getLength(), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(reader.getFollowerLag()).isLessThan(maxPollWait);

    Duration delay =
        cluster.measureDuration(
            () -> {
              change.run();
              simulation.await(growth);
            });

    assertThat(delay).isGreaterThan(Duration.ofSeconds(1));
    assertThat(reader.getFollowerLag()).isGreaterThanOrEqualTo(delay);
    simulation.await(reader.awaitGrowth(reader.getLength(), Duration.ofSeconds(1)));
    assertThat(reader.getFollowerLag()).isLessThan(Duration.ofSeconds(1));
  }

  /** Leaves a response in flight that reports the file as closed, and no waiter. */
  private void requestDelayedClose() {
    closeFile(firstBlock, 100);
    cluster.locateDelay = Duration.ofMillis(300);
    simulation.await(reader.awaitGrowth(100, Duration.ofMillis(100)));
    assertThat(cluster.locateCount).isEqualTo(2);
    cluster.locateDelay = Duration.ZERO;
  }

  private void closeFile(Block lastBlock, int length) {
    lastBlock.seal(length);
    cluster.fileOpen = false;
  }

  /** Applies a change while the follower waits, and returns the time until it has read the file. */
  private Duration followChange(Runnable change, long expectedLength) {
    CompletableFuture<Long> growth = reader.awaitGrowth(reader.getLength(), TIMEOUT);
    simulation.runFor(Duration.ofMillis(1250));
    assertThat(growth).isNotDone();
    return cluster.measureDuration(
        () -> {
          change.run();
          assertThat(simulation.await(growth)).isEqualTo(expectedLength);
          assertThat(cluster.verifyContent(reader)).isEqualTo(expectedLength);
        });
  }
}
