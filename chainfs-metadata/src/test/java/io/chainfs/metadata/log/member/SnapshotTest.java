package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.CheckpointFiles;
import io.chainfs.metadata.kv.CheckpointReader;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.log.snapshot.SnapshotReceiver;
import io.chainfs.metadata.log.snapshot.SnapshotStore;
import io.chainfs.metadata.message.SnapshotChunk;
import io.chainfs.metadata.message.SnapshotManifest;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotTest extends GroupTestBase {
  @Test
  void followerBehindThePurgedLogInstallsASnapshotAndRestartsFromIt() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    List<TestMember> members = group.start(3);
    TestMember lagging = members.get(0);
    String memberId = lagging.getStatus().getMemberId();
    crashUntilLogIsPurged(lagging);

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

  /** On a slow link, a leader whose probes wait behind the chunks would step down. */
  @Test
  void chunksShareNoConnectionWithProbes() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    TestMember lagging = group.start(3).get(0);
    crashUntilLogIsPurged(lagging);

    lagging.start();
    group.awaitConvergence();

    assertThat(lagging.getReceivedMethodIds())
        .filteredOn(methodIds -> methodIds.contains(RaftMethods.INSTALL_SNAPSHOT.id()))
        .isNotEmpty()
        .noneMatch(methodIds -> methodIds.contains(RaftMethods.GET_TERM.id()));
  }

  @Test
  void diskErrorDuringATransferStopsTheReceiver() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    TestMember lagging = group.start(3).get(0);
    crashUntilLogIsPurged(lagging);
    Path incoming = lagging.findFiles("snapshots").get(0).resolve("incoming");
    lagging.setInterceptor(
        (methodId, delivery) -> {
          // The directory exists from the second chunk on, whose write then fails.
          if (methodId == RaftMethods.INSTALL_SNAPSHOT.id() && Files.exists(incoming)) {
            assertThat(incoming.toFile().renameTo(directory.resolve("moved").toFile())).isTrue();
            lagging.setInterceptor((laterMethodId, laterDelivery) -> laterDelivery.run());
          }
          delivery.run();
        });

    lagging.start();

    assertThat(awaitFailure(lagging)).hasMessageContaining(incoming.toString());
    startAndCommit(List.of(lagging));
  }

  @Test
  void memberThatRestartsOftenPurgesItsLog() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "512KiB");
    TestMember member = group.start(1).get(0);
    for (int startCount = 0; startCount < 8; startCount++) {
      group.commitBatch(200, 1024);
      member.stop();
      member.start();
    }

    awaitCondition()
        .ignoreException(UncheckedIOException.class)
        .untilAsserted(() -> assertThat(member.findFiles("log_")).hasSizeBetween(3, 5));
    group.awaitConvergence();
  }

  @Test
  void filesOfAnyLengthSurviveChunking() throws IOException {
    Path source = Files.createDirectory(directory.resolve("source"));
    Random random = new Random(1);
    for (int length : new int[] {0, 1, 1 << 20, (2 << 20) + 1}) {
      byte[] content = new byte[length];
      random.nextBytes(content);
      Files.write(source.resolve(length + ".sst"), content);
    }
    SnapshotStore snapshots = SnapshotStore.create(directory.resolve("snapshots"));
    LogPosition position = new LogPosition(1, 1);
    List<CheckpointFile> files = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(source)) {
      files.add(CheckpointFiles.describeFile(file));
    }
    SnapshotManifest manifest = Snapshot.createManifest(position, ByteString.EMPTY, files);
    snapshots.publish(new Snapshot(source, manifest));
    CheckpointReader reader = snapshots.getLatest().createReader();
    SnapshotReceiver receiver = new SnapshotReceiver(snapshots);
    for (int index = 0; reader.hasNext(); index++) {
      Snapshot received =
          receiver.receiveChunk(
              SnapshotChunk.newBuilder()
                  .setChunkIndex(index)
                  .setManifest(manifest)
                  .setData(reader.readChunk())
                  .build());
      assertThat(received == null).isEqualTo(reader.hasNext());
    }

    assertThat(DurableFiles.listDirectory(directory.resolve("snapshots/incoming")))
        .hasSize(4)
        .allSatisfy(
            file ->
                assertThat(file)
                    .hasSameBinaryContentAs(
                        snapshots.getLatest().directory().resolve(file.getFileName())));
  }

  @Test
  void onlyTheLastTwoSnapshotsAndThoseInTransferAreRetained() throws IOException {
    Path root = directory.resolve("snapshots");
    SnapshotStore snapshots = SnapshotStore.create(root);
    for (int index = 1; index <= 6; index++) {
      snapshots.publish(
          new Snapshot(
              Files.createDirectory(directory.resolve("source")),
              Snapshot.createManifest(new LogPosition(1, index), ByteString.EMPTY, List.of())));
    }

    assertThat(snapshots.deleteOldSnapshots(List.of(2L))).isEqualTo(5);
    assertThat(DurableFiles.listDirectory(root))
        .containsExactly(root.resolve("1_2"), root.resolve("1_5"), root.resolve("1_6"));
    assertThat(snapshots.deleteOldSnapshots(List.of())).isEqualTo(5);
    assertThat(root.resolve("1_2")).doesNotExist();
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

  @Test
  void transferThatDiffersFromItsManifestIsRefused() throws IOException {
    CheckpointFile file =
        CheckpointFiles.describeFile(Files.writeString(directory.resolve("CURRENT"), "original"));
    SnapshotChunk chunk =
        SnapshotChunk.newBuilder()
            .setManifest(SnapshotManifest.newBuilder().addFiles(file))
            .setData(ByteString.copyFromUtf8("modified"))
            .build();
    SnapshotReceiver receiver =
        new SnapshotReceiver(SnapshotStore.create(directory.resolve("snapshots")));
    assertThatThrownBy(() -> receiver.receiveChunk(chunk))
        .hasMessageContaining("checksum mismatch");
  }

  private void crashUntilLogIsPurged(TestMember lagging) throws IOException {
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
  }
}
