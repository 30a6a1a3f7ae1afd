package io.chainfs.metadata.log;

import static io.chainfs.metadata.log.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotTest extends GroupTestBase {
  @Test
  void followerBehindThePurgedLogInstallsASnapshotAndRestartsFromIt() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    List<TestMember> members = group.start(3);
    TestMember lagging = members.get(0);
    String memberId = lagging.getStatus().getMemberId();
    lagging.crash();
    group.commitValues(10);
    // A new term closes the first segment, so that it can be purged.
    TestMember leader = group.awaitLeader();
    leader.crash();
    leader.start();
    awaitCondition()
        .ignoreException(UncheckedIOException.class)
        .untilAsserted(
            () -> {
              group.commitValues(200);
              for (TestMember member : group.getOthers(lagging)) {
                assertThat(member.findFiles("log_")).hasSize(1);
              }
            });

    lagging.start();
    group.commitValues(10);
    group.awaitConvergence();
    assertThat(lagging.getSnapshotCount())
        .as("its own snapshot and the leader's")
        .isGreaterThanOrEqualTo(2);

    group.crashAll();
    lagging.start();
    members.get(1).start();
    group.commitValues(1);
    group.awaitConvergence();
    assertThat(lagging.getStatus().getMemberId()).isEqualTo(memberId);
  }

  @Test
  void incompleteSnapshotsAreDeletedAtRestart() throws IOException {
    TestMember member = group.start(1).get(0);
    member.stop();
    Path incoming = Files.createDirectory(member.findFiles("snapshots").get(0).resolve("incoming"));
    Files.writeString(incoming.resolve("CURRENT"), "MANIFEST-000099\n");

    member.start();

    group.awaitConvergence();
    assertThat(incoming).doesNotExist();
  }

  @Test
  void memberWithACorruptSnapshotIsRepairedFromPeers() throws IOException {
    TestMember member = group.start(3).get(0);
    member.stop();
    List<Path> tableFiles =
        member.findFiles("").stream().filter(file -> file.toString().endsWith(".sst")).toList();
    assertThat(tableFiles).isNotEmpty();
    for (Path file : tableFiles) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }

    member.start();

    group.awaitConvergence();
  }
}
