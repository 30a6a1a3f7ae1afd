package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.VolumeMarker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FileFormatTest {
  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();

  @Test
  void bitFlipOrTruncationAtEveryPositionOfCheckpointIsDetected() throws Exception {
    fixture.createReplica(1, 8200, true);
    fixture.restartAfterPowerLoss();
    fixture.losePower();
    SimulatedDisk disk = fixture.journalDisk;
    SimulatedDisk.Snapshot intact = disk.takeSnapshot();
    int size = disk.getFileSize(LogLayout.getCheckpointName(0));
    for (int trial = 0; trial < 2 * size; trial++) {
      disk.rollBack(intact);
      if (trial < size) {
        disk.flipBit(LogLayout.getCheckpointName(0), trial);
      } else {
        disk.truncateFile(LogLayout.getCheckpointName(0), trial - size);
      }
      fixture.openStore();
      assertThat(fixture.store.isJournalLost()).as("trial=%d", trial).isTrue();
      assertThat(fixture.store.getReplica(1).isDamaged()).as("trial=%d", trial).isTrue();
      fixture.losePower();
    }
  }

  @Test
  void newerFormatVersionIsRefused() {
    fixture.simulation.await(
        fixture
            .getDataDisk()
            .call(
                fixture.process.getEventLoop(),
                Disk.Queue.WRITE,
                FileFormatTest::raiseMarkerVersion));
    fixture.losePower();

    assertThat(fixture.simulation.awaitFailure(fixture.startOpening()).getCode())
        .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
  }

  @Test
  void fileOfAnotherReplicaFailsVerification() throws Exception {
    Replica replica = fixture.createFinalizedReplica(1, 9000);
    fixture.createFinalizedReplica(2, 9000);
    Disk.Operation<Directory> replacement =
        directory -> {
          directory.rename(fixture.getFileName(2), fixture.getFileName(1));
          return directory;
        };
    fixture.simulation.await(
        fixture.getDataDisk().call(fixture.process.getEventLoop(), Disk.Queue.WRITE, replacement));

    assertThat(fixture.simulation.awaitFailure(replica.read(0, 10)).getCode())
        .isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
  }

  @Test
  void mutatedFileNameIsIgnoredOrHasValidLengths() {
    ReplicaFileName original =
        ReplicaFileName.createOpen(Long.MAX_VALUE, 2, -3).toSealed(1 << 29, 1 << 30);
    assertThat(ReplicaFileName.parse(original.toString())).isEqualTo(original);
    assertThat(ReplicaFileName.parse(original.toOpen().toString())).isEqualTo(original.toOpen());
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 5000; trial++) {
      StringBuilder text = new StringBuilder(original.toString());
      int index = random.nextInt(text.length());
      text.replace(
          index, index + random.nextInt(3), String.valueOf("0199_-.f".charAt(random.nextInt(8))));
      ReplicaFileName name = ReplicaFileName.parse(text.toString());
      if (name != null) {
        assertThat(name.length()).isBetween(0, name.storedLength());
        assertThat((long) name.storedLength()).isLessThanOrEqualTo(Limits.MAX_BLOCK_BYTES);
      }
    }
  }

  private static ByteBuf raiseMarkerVersion(Directory directory) throws IOException {
    ByteBuf page = Unpooled.wrappedBuffer(new byte[Disk.PAGE_BYTES]);
    int checksumIndex = Disk.PAGE_BYTES - Integer.BYTES;
    try (DiskFile file = directory.open(VolumeMarker.NAME, Directory.Mode.SYNCHRONOUS)) {
      file.read(0, page.nioBuffer());
      page.setInt(Integer.BYTES, 3);
      page.setInt(checksumIndex, Checksums.compute(page, 0, checksumIndex));
      file.write(0, page.nioBuffer());
    }
    return page;
  }
}
