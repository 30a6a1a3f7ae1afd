package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.directory.SegmentFile;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFaultTest extends GroupTestBase {
  @Test
  void failedSyncStopsTheMemberWithoutAnAcknowledgment() throws IOException {
    TestMember member = group.start(1).get(0);
    group.commitBatch(3, ReplicatedLog.MAX_ENTRY_BYTES);
    member.failNextSync();

    // This entry starts a new segment.
    assertFailsWith(ErrorCode.NOT_LEADER, member.commit("y".repeat(ReplicatedLog.MAX_ENTRY_BYTES)));
    assertFailsWith(ErrorCode.NOT_LEADER, member.commit("after the failure"));
    assertThat(awaitFailure(member)).hasMessageContaining("injected sync failure");

    member.start();
    group.awaitConvergence();
  }

  @Test
  void tornUnacknowledgedRecordIsDiscardedAtRestart() throws IOException {
    List<TestMember> members = group.start(3);
    TestMember leader = group.awaitLeader();
    String memberId = leader.getStatus().getMemberId();
    group.isolate(leader);
    assertFailsWith(ErrorCode.NOT_LEADER, leader.commit("unacknowledged"));
    group.crashAll();
    Path segment = getOpenSegment(leader);
    byte[] content = Files.readAllBytes(segment);
    byte[] prefix = Arrays.copyOf(content, findOffset(content, "unacknowledged"));
    Files.write(segment, Arrays.copyOf(prefix, 1 << 20));

    for (TestMember member : members) {
      member.start();
    }
    group.commitValues(1);
    group.awaitConvergence();
    assertThat(leader.getStatus().getMemberId()).isEqualTo(memberId);
  }

  @Test
  void corruptCommittedRecordIsRepairedFromPeers() throws IOException {
    TestMember member = group.start(3).get(0);
    String oldId = member.getStatus().getMemberId();

    restartWithCorruptRecord(member);

    group.awaitConvergence();
    assertThat(member.getStatus().getMemberId()).isNotEqualTo(oldId);
  }

  @Test
  void soleMemberWithACorruptCommittedRecordRefusesToStart() throws IOException {
    TestMember member = group.start(1).get(0);

    restartWithCorruptRecord(member);

    assertThat(awaitFailure(member)).hasMessageContaining("is corrupt at offset");
  }

  @Test
  void corruptTableIsRepairedFromPeersAlthoughTheReaderAbsorbsTheError() throws IOException {
    TestMember member = group.start(3).get(0);
    String oldId = member.getStatus().getMemberId();
    readCorruptTable(member);
    awaitCondition()
        .untilAsserted(() -> assertThat(member.getStatus().getMemberId()).isNotIn("", oldId));
    group.commitValues(1);
    group.awaitConvergence();
  }

  @Test
  void soleMemberWithACorruptTableStops() throws IOException {
    TestMember member = group.start(1).get(0);
    readCorruptTable(member);
    assertThat(awaitFailure(member)).isInstanceOf(CorruptStateException.class);
  }

  /** Damages an uncached data block after the member has verified its snapshot. */
  private void readCorruptTable(TestMember member) throws IOException {
    group.commitValues(2000);
    group.awaitConvergence();
    member.stop();
    Path table =
        member.findFiles("").stream()
            .filter(file -> file.toString().matches(".*/snapshots/.*sst"))
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    byte[] content = Files.readAllBytes(table);
    content[content.length / 2] ^= 1;
    member.start();
    awaitCondition().until(() -> member.getStatus().getVoting());
    assertThatThrownBy(
            () ->
                member.readValuesAfter(() -> Files.write(table, content, StandardOpenOption.WRITE)))
        .hasRootCauseInstanceOf(CorruptStateException.class);
  }

  private void restartWithCorruptRecord(TestMember member) throws IOException {
    group.commitValues(10);
    group.awaitConvergence();
    member.crash();
    Path segment = getOpenSegment(member);
    byte[] content = Files.readAllBytes(segment);
    content[findOffset(content, "value-")] ^= 1;
    Files.write(segment, content);
    member.start();
  }

  private static Path getOpenSegment(TestMember member) throws IOException {
    return member.findFiles(SegmentFile.OPEN_PREFIX).get(0);
  }

  private static int findOffset(byte[] content, String text) {
    return new String(content, ISO_8859_1).indexOf(text);
  }
}
