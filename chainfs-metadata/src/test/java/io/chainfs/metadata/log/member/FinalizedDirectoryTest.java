package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Earlier releases refuse a directory by its format version, before they change its log. */
class FinalizedDirectoryTest extends GroupTestBase {
  private List<TestMember> members;

  @BeforeEach
  void prepareFinalization() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    members = group.start(3);
    long nextIndex = group.awaitLeader().getLastIndex() + 1;
    for (TestMember member : members) {
      member.setFinalizationIndex(nextIndex);
      assertFormatVersion(member, 2);
    }
  }

  @Test
  void memberThatHasAppliedTheLevelHasTheRaisedFormat() throws IOException {
    long index = group.commitValues(1);

    for (TestMember member : members) {
      awaitCondition().until(() -> member.getStatus().getAppliedLogIndex() >= index);
      assertFormatVersion(member, 3);
    }
  }

  @Test
  void leaderWaitsUntilASlowFollowerHasTheRaisedFormat() throws IOException {
    TestMember leader = group.awaitLeader();
    group.getOthers(leader).get(0).setApplyDelay(Duration.ofMillis(500));
    group.commitValues(1);

    Tasks.await(group.awaitLeader().awaitFollowers());

    for (TestMember member : members) {
      assertFormatVersion(member, 3);
    }
  }

  private static void assertFormatVersion(TestMember member, int expected) throws IOException {
    assertThat(Files.readAllLines(member.getDirectory().resolve("member.properties")))
        .contains("format.version=" + expected);
  }
}
