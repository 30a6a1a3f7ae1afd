package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.MetadataHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How logs and bulk streams differ in their connections and blocks, and change into each other. */
class StreamClassScenarioTest extends Scenario {
  private static final int LOG_BLOCK_BYTES = 64 << 10;
  private static final int FILE_BLOCK_BYTES = 8 << 20;
  private static final Duration MAX_FLUSH_LATENCY = Duration.ofMillis(50);

  private final ScenarioFile log = new ScenarioFile(cluster, "large", FILE_BLOCK_BYTES, 10 << 20);

  StreamClassScenarioTest() {
    super(new ClusterOptions().set("client.write.log.block.size", LOG_BLOCK_BYTES + "B"));
  }

  @Test
  void logGetsSmallBlocksAndNoFlushWaitsForSlowMetadata() {
    log.writeAndFlush(300);
    cluster
        .getMetadataHosts()
        .forEach(
            member ->
                network.setDelay(
                    member.getName(), log.getClient().getName(), Duration.ofMillis(100)));

    flushRecords(700);

    assertThat(listSealedLengths())
        .hasSize(3)
        .allMatch(length -> length >= LOG_BLOCK_BYTES && length < LOG_BLOCK_BYTES * 9 / 8);
    log.closeAndVerify();
  }

  @Test
  void logContinuesInItsBlockWithoutAQuorum() {
    log.writeAndFlush(300);
    cluster.getMetadataHosts().forEach(MetadataHost::pause);

    flushRecords(500);
    cluster.getMetadataHosts().forEach(MetadataHost::resume);
    flushRecords(300);

    assertThat(listSealedLengths()).hasSize(2);
    assertThat(listSealedLengths().get(0)).isGreaterThan(150_000);
    log.closeAndVerify();
  }

  @Test
  void bytesAfterAShortenedUnsealedBlockAreVisibleAndRecovered() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.COMMIT)
              && frame.parseRequest(NamespaceMethods.COMMIT).getBlock().getSeal()) {
            frame.drop();
          }
        });
    log.writeAndFlush(300);
    flushRecords(299);

    assertThat(log.verifyContent()).isEqualTo(90_000);
    log.getClient().crash();
    simulation.await(log.startLeaseRecovery());
    assertThat(log.verifyReplicas()).isEqualTo(90_000);
  }

  @Test
  void bulkStreamKeepsLargeBlocksUntilItBecomesALog() {
    simulation.await(log.startWrite(9 << 20));
    log.writeAndFlush(300);

    flushRecords(100);

    assertThat(listSealedLengths()).hasSize(2).startsWith((long) FILE_BLOCK_BYTES);
    log.closeAndVerify();
  }

  @Test
  void nearlyFullBulkBlockEndsWhenItsStreamBecomesALog() {
    simulation.await(log.startWrite(7 << 20));
    log.writeAndFlush(300);

    flushRecords(100);

    assertThat(listSealedLengths()).hasSize(1);
    log.closeAndVerify();
  }

  @Test
  void classChangesInBothDirectionsWithoutMetadata() {
    List<Boolean> resumedAsBulk = new ArrayList<>();
    log.writeAndFlush(300);
    network.addInterceptor(
        frame -> {
          if (frame.getType() == FrameType.OPEN_STREAM
              && frame.getSource().equals(log.getClient().getName())) {
            resumedAsBulk.add(Frames.parseControlMessage(frame, OpenStream.parser()).getBulk());
          }
        });
    cluster.getMetadataHosts().forEach(MetadataHost::pause);

    simulation.await(log.startWrite(5 << 20));
    log.writeAndFlush(300);
    flushRecords(20);

    assertThat(resumedAsBulk).containsExactly(true, false);
    cluster.getMetadataHosts().forEach(MetadataHost::resume);
    log.closeAndVerify();
  }

  private void flushRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      simulation.runUntil(log.startFlush(300)::isDone, MAX_FLUSH_LATENCY);
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  private List<Long> listSealedLengths() {
    return simulation.await(cluster.getDefaultClient().locateBlocks(log.getPath())).stream()
        .filter(LocatedBlock::getSealed)
        .map(LocatedBlock::getLength)
        .toList();
  }
}
