package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.log.directory.RestoreSource;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk error that ends costs no member its ID. */
class DiskErrorTest extends GroupTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"member-", "snapshots", "current"})
  void membersKeepTheirIdsWhileADirectoryIsInaccessible(String namePrefix) throws IOException {
    List<TestMember> members = group.start(3);
    group.crashAll();
    for (TestMember member : members) {
      Path path = member.findFiles(namePrefix).get(0);
      Path original = Files.move(path, directory.resolve("original"));
      // Unlike a permission, a link to itself also fails stat for root.
      Files.createSymbolicLink(path, path);
      member.start();
      awaitCondition().until(() -> member.hasFailed() || hasMemberId(member));
      assertThat(member.takeFailure()).isInstanceOf(FileSystemException.class);
      member.crash();
      Files.delete(path);
      Files.move(original, path);
    }

    startAndCommit(members);
  }

  @Test
  void previousIdIsARestoreSourceAndResumesOnceItsFilesVerify() throws IOException {
    List<TestMember> members = group.start(3);
    group.crashAll();
    for (TestMember member : members) {
      Path segment = member.findFiles("log_inprogress_").get(0);
      Path original = Files.move(segment, directory.resolve("original"));
      member.start();
      awaitCondition().until(() -> hasMemberId(member));
      member.crash();
      Files.move(original, segment);
      assertThat(member.findFiles("member-")).hasSize(2);
      assertThat(RestoreSource.readMemberDirectory(member.getDirectory()).entriesByIndex())
          .isNotEmpty();
    }

    startAndCommit(members);
  }

  @Test
  void voteFilesThatFullDisksEmptiedAreRebuilt() throws IOException {
    List<TestMember> members = group.start(3);
    long term = group.awaitLeader().getStatus().getTerm();
    group.crashAll();
    for (TestMember member : members) {
      Files.write(getLogDirectory(member).resolve("raft-meta"), new byte[0]);
    }

    startAndCommit(members);

    assertThat(group.awaitLeader().getStatus().getTerm()).isGreaterThan(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedVoteWriteStopsTheMember(boolean onCandidate) throws IOException {
    group.start(2);
    TestMember candidate = group.awaitLeader();
    TestMember member = onCandidate ? candidate : group.getOthers(candidate).get(0);
    group.isolate(candidate);
    // The longer log determines the candidate.
    candidate.commit("uncommitted").handle((index, error) -> true).join();
    Path temporaryFile = getLogDirectory(member).resolve("raft-meta.tmp");
    Files.createDirectories(temporaryFile.resolve("child"));

    group.heal();

    assertThat(awaitFailure(member)).hasMessageContaining("raft-meta.tmp");
    FileUtils.deleteFully(temporaryFile);
    startAndCommit(List.of(member));
  }

  @Test
  void failedTruncationStopsTheMemberBeforeItAcknowledges() throws IOException {
    group.start(3);
    TestMember deposed = group.awaitLeader();
    group.isolate(deposed);
    deposed.commit("divergent").handle((index, error) -> true).join();
    group.commitValues(1);
    Path segment = deposed.findFiles("log_inprogress_").get(0);
    Path original = replaceWithDirectory(segment);

    group.heal();

    assertThat(awaitFailure(deposed)).hasMessageContaining(segment.getParent().toString());
    assertThat(deposed.findFiles("member-")).hasSize(1);
    FileUtils.deleteFully(segment);
    Files.move(original, segment);
    String memberDirectory = deposed.findFiles("member-").get(0).toString();
    startAndCommit(List.of(deposed));
    assertThat(memberDirectory).endsWith(deposed.getStatus().getMemberId());
    assertThat(deposed.readValues()).doesNotContain("divergent");
  }

  @Test
  void failedPurgeStopsTheMember() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    TestMember member = group.start(1).get(0);
    member.stop();
    // A new term closes the segment.
    startAndCommit(List.of(member));
    Path segment =
        member.findFiles("log_").stream()
            .filter(file -> !file.toString().contains("log_inprogress_"))
            .findFirst()
            .orElseThrow();
    replaceWithDirectory(segment);

    // The log retains twice as many entries as can be pending.
    for (int count = 0; count < 2000 && !member.hasFailed(); count++) {
      member.commit("value-" + count).handle((index, error) -> true).join();
    }

    assertThat(awaitFailure(member)).hasMessageContaining(segment.toString());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true"})
  void damagedMemberOfAShrunkGroupStops(int memberCount, boolean peerRunning) throws IOException {
    List<TestMember> members = group.start(3);
    for (TestMember removed : members.subList(memberCount, 3)) {
      replaceMember(removed.getAddress(), "");
      removed.crash();
    }
    TestMember member = members.get(0);
    member.stop();
    if (!peerRunning) {
      group.crashAll();
    }
    for (Path manifest : member.findFiles("chainfs-snapshot.manifest")) {
      Files.delete(manifest);
    }

    member.start();

    awaitCondition().until(() -> member.hasFailed() || hasMemberId(member));
    assertThat(member.takeFailure()).isInstanceOf(CorruptStateException.class);
    assertThat(member.findFiles("member-")).hasSize(1);
  }

  /** Makes opening and deleting {@code file} fail, also for root. Returns the moved file. */
  private Path replaceWithDirectory(Path file) throws IOException {
    Path original = Files.move(file, directory.resolve("original"));
    Files.createDirectories(file.resolve("child"));
    return original;
  }

  private static boolean hasMemberId(TestMember member) {
    return !member.getStatus().getMemberId().isEmpty();
  }

  private static Path getLogDirectory(TestMember member) throws IOException {
    return member.findFiles("current").get(0);
  }
}
