package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;

import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowLinkTest extends GroupTestBase {
  /** The largest entry then needs 7 s, and a request's timeout is 5 s. */
  private static final int BYTES_PER_SECOND = 600_000;

  @Test
  void followerReceivesABatchThatOutlastsTheRequestTimeout() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    group.start(3);
    TestMember lagging = group.getOthers(group.awaitLeader()).get(0);
    lagging.crash();
    long lastIndex =
        awaitCondition()
            .ignoreException(ChainFsException.class)
            .until(() -> group.commitBatch(1, ReplicatedLog.MAX_ENTRY_BYTES), index -> true);

    try (ThrottlingProxy proxy =
        new ThrottlingProxy(GroupPeers.toRaftAddress(lagging.getAddress()), BYTES_PER_SECOND)) {
      for (TestMember member : group.getOthers(lagging)) {
        member.setProxy(lagging, proxy.getAddress());
      }
      lagging.start();

      awaitCondition()
          .atMost(Duration.ofMinutes(2))
          .until(() -> lagging.getStatus().getAppliedLogIndex() >= lastIndex);
    }
  }
}
