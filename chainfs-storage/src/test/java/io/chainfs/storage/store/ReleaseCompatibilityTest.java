package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.volume.VolumeMarker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A release refuses the files that it cannot read, and changes none of them. */
class ReleaseCompatibilityTest {
  private static final String CHECKPOINT_NAME = "checkpoint";
  private static final int BATCH_HEADER_BYTES = 40;
  private static final int FIRST_RECORD_BATCH_INDEX = BATCH_HEADER_BYTES + 52;

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();

  @Test
  void formatVersionsRiseOnlyOnRequestAndStayRaised() throws ChainFsException {
    fixture.createReplica(1, 300, false);
    assertVersions(2, 1);

    fixture.simulation.await(fixture.store.raiseFormatVersion());
    fixture.losePower();
    assertVersions(3, 2);

    fixture.startStore().assertIntact(1, 300);
    assertVersions(3, 2);

    fixture.losePower();
    fixture.journalDisk.wipe();
    fixture.startStore();
    assertVersions(3, 2);
  }

  @Test
  void release4MissesTwoVolumesBeforeItsFirstUnknownRecord() {
    ByteBuf expectedRecords = Unpooled.buffer();
    expectedRecords.writeByte(10).writeLong(-400).writeLong(0);
    expectedRecords.writeByte(10).writeLong(-401).writeLong(0);
    expectedRecords.writeByte(16);

    assertThat(ByteBufUtil.indexOf(expectedRecords, readCheckpoint())).isPositive();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getDirectories().isChanged()).isFalse();
  }

  @Test
  void unknownRecordWithAValidChecksumStopsTheStart() throws ChainFsException {
    fixture.createReplica(1, 300, false);
    fixture.losePower();
    ByteBuf checkpoint = readCheckpoint();
    ByteBuf batch = checkpoint.readerIndex(FIRST_RECORD_BATCH_INDEX).slice();
    batch.setByte(BATCH_HEADER_BYTES, 99);
    batch.setInt(32, Checksums.compute(batch, BATCH_HEADER_BYTES, batch.getInt(28)));
    batch.setInt(36, Checksums.compute(batch, 0, 36));
    fixture.journalDisk.replaceFile(CHECKPOINT_NAME, checkpoint.array());
    Map<String, ByteBuf> expectedFiles = readJournalFiles();

    ChainFsException error = fixture.simulation.awaitFailure(fixture.startOpening());

    assertThat(error.getCode()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(error).hasMessageContaining("type=99");
    assertThat(readJournalFiles()).isEqualTo(expectedFiles);
  }

  private void assertVersions(int expectedCheckpointVersion, int expectedMarkerVersion) {
    assertThat(readCheckpoint().getInt(BATCH_HEADER_BYTES)).isEqualTo(expectedCheckpointVersion);
    assertThat(Unpooled.wrappedBuffer(fixture.getDataDisk().readFile(VolumeMarker.NAME)).getInt(4))
        .isEqualTo(expectedMarkerVersion);
  }

  private ByteBuf readCheckpoint() {
    return Unpooled.copiedBuffer(fixture.journalDisk.readFile(CHECKPOINT_NAME));
  }

  private Map<String, ByteBuf> readJournalFiles() {
    return fixture.journalDisk.listFiles().stream()
        .collect(
            Collectors.toMap(
                name -> name, name -> Unpooled.copiedBuffer(fixture.journalDisk.readFile(name))));
  }
}
