package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks in virtual time that the leader's schedule lets a repair use the whole cluster. */
class RepairRateTest {
  private static final Logger logger = LoggerFactory.getLogger(RepairRateTest.class);
  private static final int NODE_COUNT = Integer.getInteger("nodeCount", 40);
  private static final int BLOCK_COUNT = Integer.getInteger("blockCount", 10_000);
  private static final int BATCH_SIZE = 500;

  /** 128 MiB at the default {@code storage.repair.rate} of 80 MiB/s. */
  private static final Duration COPY_DURATION = Duration.ofMillis(1600);

  @Test
  void repairOfBulkBlocksKeepsMostTargetsBusy() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(
        NODE_COUNT,
        node -> {
          node.copyDuration = COPY_DURATION;
          node.serialCopies = true;
        });
    for (int start = 0; start < BLOCK_COUNT; start += BATCH_SIZE) {
      IntStream.range(start, start + BATCH_SIZE)
          .mapToObj(index -> cluster.writeBulkFile("/" + index))
          .toList()
          .forEach(cluster.simulation::await);
    }
    FakeStorageNode failed = cluster.nodes.get(0);
    failed.process.crash();
    waitUntil(cluster, LeaderEvent.NODE_DEAD, 1);

    int repairSeconds = waitUntil(cluster, LeaderEvent.REPLICA_REPAIRED, failed.replicas.size());

    long sourceCount =
        cluster.nodes.stream()
            .flatMap(node -> node.copyRequests.stream())
            .map(request -> request.getSources(0).getStorageId())
            .distinct()
            .count();
    logger.info(
        "blockCount={} repairSeconds={} sourceCount={}",
        failed.replicas.size(),
        repairSeconds,
        sourceCount);
    double busySeconds = (double) failed.replicas.size() * COPY_DURATION.toMillis() / 1000;
    assertThat(busySeconds / repairSeconds / (NODE_COUNT - 1)).isGreaterThan(0.8);
  }

  /** Returns the seconds until the event has occurred {@code expectedCount} times. */
  private static int waitUntil(LeaderFixture cluster, LeaderEvent event, int expectedCount) {
    int seconds = 0;
    while (cluster.getEventCount(event) < expectedCount) {
      assertThat(++seconds).isLessThan(3600);
      cluster.runForSeconds(1);
    }
    return seconds;
  }
}
