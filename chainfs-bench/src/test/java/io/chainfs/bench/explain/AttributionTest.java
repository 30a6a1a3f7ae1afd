package io.chainfs.bench.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.backend.RecoveryEvent;
import io.chainfs.bench.support.Report;
import io.chainfs.client.BlockLocation;
import io.chainfs.protocol.message.ListStallsResponse;
import io.chainfs.protocol.message.ShardStalls;
import io.chainfs.protocol.message.Stall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AttributionTest {
  private static final long NODE_CLOCK_OFFSET = 5000;
  private static final List<BlockLocation> BLOCKS =
      List.of(createBlock(1, 0, "member"), createBlock(2, 100, "successor"));

  @Test
  void eachInstantCountsOnceForItsFirstCause() {
    Attribution attribution =
        new Attribution(
            IntervalSet.of(2, 10),
            List.of(createRecovery(1, 5, 25), createRecovery(2, 0, 100)),
            Map.of(
                "member",
                createStalls(
                    createStall(Stall.Cause.PAUSE, 0, 20, 45),
                    createStall(Stall.Cause.DISK, 0, 30, 60),
                    createStall(Stall.Cause.DISK, 0, 50, 70),
                    createStall(Stall.Cause.CREDIT, 1, 0, 82),
                    createStall(Stall.Cause.CREDIT, 7, 0, 100)),
                "successor",
                createStalls(createStall(Stall.Cause.PAUSE, 0, 0, 100))));
    SlowFlushes flushes = new SlowFlushes();
    flushes.addFlush(new SlowFlushes.Flush(0, 4, 100, 10, 20, false));
    attribution.addFile(flushes, BLOCKS);

    Report report = attribution.getExplanation().createReport();
    assertThat(List.of("client_pause", "chain_change", "node_pause", "disk", "credit", "other"))
        .map(cause -> report.getNumber("/percent_by_cause/" + cause))
        .containsExactly(10.0, 10.0, 25.0, 25.0, 12.0, 18.0);
    assertThat(report.getNumber("/percent_by_node/member")).isEqualTo(62);
  }

  @Test
  void chainChangeThatWaitsForPausedMemberNamesIt() {
    Attribution attribution =
        new Attribution(
            new IntervalSet(),
            List.of(createRecovery(1, 0, 100)),
            Map.of(
                "member",
                createStalls(createStall(Stall.Cause.PAUSE, 0, 0, 90)),
                "replaced",
                createStalls(createStall(Stall.Cause.PAUSE, 0, 0, 100))));
    SlowFlushes flushes = new SlowFlushes();
    flushes.addFlush(new SlowFlushes.Flush(0, 0, 100, 10, 20, false));
    attribution.addFile(flushes, BLOCKS);

    Report report = attribution.getExplanation().createReport();
    assertThat(report.getNumber("/percent_by_cause/chain_change")).isEqualTo(10);
    assertThat(report.getNumber("/percent_by_node/member")).isEqualTo(90);
  }

  @Test
  void sampledFlushesIntoANewBlockCountAsRollsWithTheirExactTotal() {
    Attribution attribution = new Attribution(new IntervalSet(), List.of(), Map.of());
    SlowFlushes flushes = new SlowFlushes();
    for (int index = 0; index < 1000; index++) {
      flushes.addFlush(new SlowFlushes.Flush(0, 0, 1_000_000_000, 100, 110, false));
    }
    attribution.addFile(flushes, BLOCKS);

    Report report = attribution.getExplanation().createReport();
    assertThat(report.getNumber("/count")).isEqualTo(1000);
    assertThat(report.getNumber("/total_s")).isEqualTo(1000);
    assertThat(report.getNumber("/percent_by_cause/roll")).isEqualTo(100);
  }

  private static BlockLocation createBlock(long blockId, long offset, String address) {
    return new BlockLocation(blockId, 1, offset, 100, true, List.of(address), List.of(""));
  }

  private static RecoveryEvent createRecovery(long blockId, long startNanos, long endNanos) {
    return new RecoveryEvent(
        blockId, endNanos, "", "", false, 1, List.of(Duration.ofNanos(endNanos - startNanos)));
  }

  private static Stall createStall(Stall.Cause cause, long blockId, long start, long end) {
    return Stall.newBuilder()
        .setCause(cause)
        .setBlockId(blockId)
        .setStartNanos(start + NODE_CLOCK_OFFSET)
        .setEndNanos(end + NODE_CLOCK_OFFSET)
        .build();
  }

  private static NodeStalls createStalls(Stall... stalls) {
    NodeStalls node = new NodeStalls();
    node.addResponse(
        ListStallsResponse.newBuilder()
            .setNowNanos(NODE_CLOCK_OFFSET + 200)
            .addShards(ShardStalls.newBuilder().addAllStalls(List.of(stalls)))
            .build(),
        190,
        210);
    return node;
  }
}
