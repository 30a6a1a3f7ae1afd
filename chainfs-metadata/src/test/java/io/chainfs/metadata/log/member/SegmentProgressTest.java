package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisInternals;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SegmentProgressTest extends GroupTestBase {
  /** A term's first entry needs three syncs, which together may outlast the stall timeout. */
  @Test
  void eachSyncOfANewSegmentCountsAsProgress() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    TestMember member = group.start(1).get(0);
    RaftNode node = member.getNode();
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    member.forceDirectorySync();
    try {
      long stepNanos;
      // The monitor delays the log writer as the sync of the segment's header does.
      synchronized (node.getDirectorySyncer()) {
        member.commit("delayed");
        awaitCondition().until(() -> node.getLastIndex() > node.getSyncedIndex());
        awaitCondition()
            .until(() -> System.nanoTime() - RatisInternals.getProgressNanos(node) > 500_000_000);
        member.blockDisk(recovery);
        stepNanos = System.nanoTime();
      }

      awaitCondition().until(() -> RatisInternals.getProgressNanos(node) - stepNanos > 0);
      assertThat(node.getSyncedIndex()).isLessThan(node.getLastIndex());
    } finally {
      recovery.complete(null);
    }
  }
}
