package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.MetadataHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How logs and bulk streams differ in their connections and blocks, and change into each other. */
class StreamClassScenarioTest extends Scenario {
  private static final int FILE_BLOCK_BYTES = 8 << 20;
  private static final Duration MAX_FLUSH_LATENCY = Duration.ofMillis(50);

  private final ScenarioFile log = new ScenarioFile(cluster, "large", FILE_BLOCK_BYTES, 10 << 20);

  @Test
  void logFillsItsBlocksAndNoFlushWaitsForSlowMetadata() {
    file.writeAndFlush(300);
    cluster
        .getMetadataHosts()
        .forEach(
            member ->
                network.setDelay(
                    member.getName(), file.getClient().getName(), Duration.ofMillis(100)));

    flushRecords(file, 700);

    assertThat(simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath())))
        .filteredOn(LocatedBlock::getSealed)
        .hasSize(3)
        .allMatch(block -> block.getLength() == BLOCK_BYTES);
    file.closeAndVerify();
  }

  @Test
  void logContinuesInItsBlockWithoutAQuorum() {
    log.writeAndFlush(300);
    cluster.getMetadataHosts().forEach(MetadataHost::pause);
    flushRecords(log, 500);
    cluster.getMetadataHosts().forEach(MetadataHost::resume);
    flushRecords(log, 300);

    log.closeAndVerify();
  }

  @Test
  void bytesAfterAFullUnsealedBlockAreVisibleAndRecovered() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.COMMIT)
              && frame.parseRequest(NamespaceMethods.COMMIT).getBlock().getSeal()) {
            frame.drop();
          }
        });
    file.writeAndFlush(300);
    flushRecords(file, 299);

    assertThat(file.verifyContent()).isEqualTo(90_000);
    file.getClient().crash();
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(90_000);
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
    flushRecords(log, 20);

    assertThat(resumedAsBulk).containsExactly(true, false);
    cluster.getMetadataHosts().forEach(MetadataHost::resume);
    log.closeAndVerify();
  }

  @Test
  void backlogFromOverloadDoesNotMakeALogBulk() {
    log.writeAndFlush(300);
    cluster.getStorageHosts().forEach(host -> host.getJournalDisk().setWriteBandwidth(1_500_000));
    var bulkRequest =
        interceptOnce(
            frame ->
                frame.getType() == FrameType.OPEN_STREAM
                    && Frames.parseControlMessage(frame, OpenStream.parser()).getBulk(),
            frame -> {});

    simulation.await(log.startWrite(5 << 20));
    log.writeAndFlush(300);

    assertThat(bulkRequest).isNotDone();
    log.closeAndVerify();
  }

  private void flushRecords(ScenarioFile target, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      simulation.runUntil(target.startFlush(300)::isDone, MAX_FLUSH_LATENCY);
      simulation.runFor(Duration.ofMillis(20));
    }
  }
}
