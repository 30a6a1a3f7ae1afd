package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.log.Version1Image;
import io.chainfs.storage.log.Version1Journal;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.VolumeMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** {@code UpgradeIT} opens files that the previous release has written. This test adds crashes. */
class MigrationTest {
  private static final int FILE_LENGTH = 8192;
  private static final int APPEND_BYTES = 1500;
  private static final int APPEND_COUNT = 7;

  @Test
  void version1StateSurvivesCrashesAtAnyStepOfItsMigration() {
    Set<String> crashPhases = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      StoreFixture fixture = new StoreFixture(seed, 1);
      writeVersion1Files(fixture);
      RandomGenerator random = fixture.simulation.getRandom();
      for (int attempt = 0; attempt < 3; attempt++) {
        fixture.shardCount = 1 + random.nextInt(3);
        fixture.startOpening();
        fixture.simulation.runFor(Duration.ofNanos(random.nextInt(20_000_000)));
        fixture.crashProcess(
            random.nextBoolean() ? SimulatedDisk::losePower : SimulatedDisk::killProcess);
        List<String> names = fixture.journalDisk.listFiles();
        crashPhases.add(
            "old=%s new=%s"
                .formatted(
                    names.contains(Version1Journal.NAME),
                    names.stream().anyMatch(name -> name.startsWith("log-"))));
      }

      fixture.openStore();
      assertThat(fixture.store.isJournalLost()).as("seed=%d", seed).isFalse();
      assertThat(fixture.store.getStorageId()).isEqualTo(Version1Image.STORAGE_ID);
      assertThat(fixture.store.getDurableSequence()).isEqualTo(Version1Image.SEQUENCE);
      assertThat(fixture.store.getClusterId()).isEqualTo("old");
      assertThat(fixture.store.getWitnessedLogIndex()).isEqualTo(42);
      fixture.assertIntact(1, FILE_LENGTH + APPEND_COUNT * APPEND_BYTES);
      fixture.assertIntact(2, APPEND_COUNT * APPEND_BYTES);
      fixture.assertIntact(3, 9000);
      assertThat(fixture.getReplica(2).getStamp()).isEqualTo(9);
      assertThat(fixture.getReplica(3).isSealed()).isTrue();
      assertThat(fixture.journalDisk.listFiles()).doesNotContain(Version1Journal.NAME);
    }
    assertThat(crashPhases)
        .containsExactly("old=false new=true", "old=true new=false", "old=true new=true");
  }

  private static void writeVersion1Files(StoreFixture fixture) {
    fixture.process = fixture.simulation.startProcess("storage");
    int[] checksums = fixture.callDisk(fixture.getDataDisk(), MigrationTest::writeDataDirectory);
    Version1Image image = new Version1Image();
    image.setNodeState("old", 42);
    image.getEncoder().setVolumeSequence(5, 1);
    for (long id = 1; id <= 3; id++) {
      image.getEncoder().createReplica(id, id, id, 1);
    }
    image.getEncoder().setFileLength(1, FILE_LENGTH, checksums);
    for (int index = 0; index < APPEND_COUNT; index++) {
      for (long id = 1; id <= 3; id++) {
        int offset = (id == 1 ? FILE_LENGTH : 0) + index * APPEND_BYTES;
        image.appendBytes(id, offset, StoreFixture.createContent(id, offset, APPEND_BYTES));
      }
      image.startBatch();
    }
    image.getEncoder().setStamp(2, 9);
    image.getEncoder().sealReplica(3, 9000, APPEND_COUNT * APPEND_BYTES);
    fixture.callDisk(fixture.journalDisk, image::writeFiles);
    fixture.losePower();
  }

  private static int[] writeDataDirectory(Directory directory) throws IOException {
    ReplicaFileName name = ReplicaFileName.createOpen(1, 1, 1);
    try (DiskFile file = directory.open(name.toString(), Directory.Mode.WRITE)) {
      List<ByteBuffer> data = List.of(StoreFixture.createContent(1, 0, FILE_LENGTH).nioBuffer());
      int[] checksums =
          new ReplicaFile(file, Version1Image.STORAGE_ID, name)
              .append(0, ReplicaFile.NO_CHECKSUMS, data, new BitSet(), false);
      file.sync();
      new VolumeMarker(Version1Image.STORAGE_ID, 5, 1, 0, "old", false).write(directory);
      return checksums;
    }
  }
}
