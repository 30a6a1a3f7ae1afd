package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.FileDamage;
import io.chainfs.metadata.log.directory.MemberFormatter;
import io.chainfs.metadata.log.directory.RestoreSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every damage to a member's files ends in the right data or in a refusal. */
class DamagedDirectoryTest extends GroupTestBase {
  private final Random random = new Random(Long.getLong("chainfs.fault.seed", 1));

  @Test
  void damagedRecordLengthInTheRocksDbManifestLosesNothing() throws IOException {
    TestMember member = group.start(3).get(0);
    String oldId = member.getStatus().getMemberId();
    group.commitValues(10);
    group.awaitConvergence();
    member.stop();
    Path manifest =
        member.findFiles("MANIFEST").stream()
            .filter(file -> file.toString().contains("/snapshots/"))
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    ByteBuffer content =
        ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
    // A record header is a checksum, a 16-bit length and a type.
    int lastOffset = 0;
    for (int offset = 0; offset < content.limit(); offset += 7 + content.getShort(offset + 4)) {
      lastOffset = offset;
    }
    content.array()[lastOffset + 5] ^= 0x10;
    Files.write(manifest, content.array());
    member.start();
    group.awaitConvergence();
    assertThat(member.getStatus().getMemberId()).isNotEqualTo(oldId);
  }

  @Test
  void reorderedUnacknowledgedTailOnAllMembersNeedsNoOperator() throws IOException {
    List<TestMember> members = group.start(3);
    group.setWitnessedIndex(group.commitValues(10));
    group.crashAll();
    for (TestMember member : members) {
      Path segment = member.findFiles("log_inprogress_").get(0);
      byte[] records = Files.readAllBytes(segment);
      Files.write(segment, new byte[4096], StandardOpenOption.APPEND);
      Files.write(segment, records, StandardOpenOption.APPEND);
      member.start();
    }
    group.commitValues(1);
    group.awaitConvergence();
  }

  @Test
  void memberThatNeverCaughtUpIsNoRestoreSource() throws IOException {
    List<TestMember> members = group.start(3);
    group.crashAll();
    TestMember member = members.get(0);
    Files.delete(member.findFiles("log_inprogress_").get(0));
    member.start();
    awaitCondition().until(() -> !member.getStatus().getMemberId().isEmpty());
    member.crash();
    assertThatThrownBy(() -> RestoreSource.readMemberDirectory(member.getDirectory()))
        .hasMessageContaining("was never complete");

    for (TestMember stopped : members) {
      stopped.start();
    }
    long committedIndex = group.commitValues(1);
    group.awaitConvergence();
    member.crash();
    // The snapshot that follows a promotion may contain the entry. Its name is TERM_INDEX.
    RestoreSource source = RestoreSource.readMemberDirectory(member.getDirectory());
    String snapshotName = source.checkpointDirectory().getFileName().toString();
    assertThat(committedIndex)
        .satisfiesAnyOf(
            index -> assertThat(source.entriesByIndex()).containsKey(index),
            index ->
                assertThat(Long.parseLong(snapshotName.substring(snapshotName.indexOf('_') + 1)))
                    .isGreaterThanOrEqualTo(index));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWhoseStateDiffersFromTheMajorityRejoins(boolean onLeader) throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    TestMember member = onLeader ? leader : group.getOthers(leader).get(0);
    String oldId = member.getStatus().getMemberId();
    member.corruptNextWrite();
    group.commitValues(10);
    awaitCondition()
        .untilAsserted(() -> assertThat(member.getStatus().getMemberId()).isNotIn("", oldId));
    group.awaitConvergence();
  }

  @ParameterizedTest
  @EnumSource(FileDamage.class)
  void soleMemberServesTheRightDataOrNamesTheDamage(FileDamage damage) throws IOException {
    group.setSetting("metadata.election.timeout", "100ms");
    TestMember member = group.start(1).get(0);
    member.stop();
    // Leaves a closed and an open segment above the snapshot.
    for (int count = 0; count < 2; count++) {
      member.start();
      group.commitValues(10);
      member.crash();
    }
    int refusalCount = 0;
    for (Path file : member.findFiles("")) {
      if (!Files.isRegularFile(file)
          || Files.size(file) == 0
          || file.toString().matches(".*/(working-store|1_1)/.*")) {
        continue;
      }
      member.saveDiskImage();
      damage.damageFile(file, random);
      Throwable refusal = startAndVerify(member);
      if (refusal != null) {
        assertThat(refusal)
            .as("%s of %s", damage, file)
            .isInstanceOf(IOException.class)
            .hasMessageContaining(member.getDirectory().toString());
        refusalCount++;
      }
      member.restoreDiskImage();
    }
    assertThat(refusalCount).isGreaterThan(5);
    assertThat(startAndVerify(member)).isNull();
  }

  @Test
  void damagedDirectoryOfAnotherClusterStopsAndKeepsItsFiles() throws IOException {
    List<TestMember> members = group.start(3);
    group.commitValues(10);
    group.awaitConvergence();
    TestMember foreign = members.get(0);
    Path foreignFiles =
        foreign.getDirectory().resolve("member-" + foreign.getStatus().getMemberId());
    foreign.stop();
    foreign.saveDiskImage();
    group.crashAll();
    for (TestMember member : members) {
      member.wipeDisk();
      member.setClusterUuid("later-uuid");
      MemberFormatter.format(member.getSettings());
      member.start();
    }
    group.commitValues(1);
    // A member records the UUID once it has applied an entry.
    for (TestMember member : members) {
      awaitCondition()
          .until(
              () ->
                  Files.readString(member.getDirectory().resolve("member.properties"))
                      .contains("later-uuid"));
    }
    foreign.crash();
    foreign.restoreDiskImage();
    foreign.setClusterUuid("test-uuid");
    for (Path file : foreign.findFiles("CURRENT")) {
      Files.writeString(file, "damaged");
    }

    foreign.start();

    assertThat(awaitFailure(foreign)).hasMessageContaining("clusterUuid=later-uuid");
    assertThat(foreignFiles).isNotEmptyDirectory();
  }

  /** Returns the error with which the member refused to start, or null. */
  private Throwable startAndVerify(TestMember member) throws IOException {
    try {
      member.start();
      awaitCondition().until(() -> member.hasFailed() || member.isLeader());
      if (!member.hasFailed()) {
        group.awaitConvergence();
      }
    } catch (IOException e) {
      return e;
    } finally {
      member.crash();
    }
    return member.takeFailure();
  }
}
