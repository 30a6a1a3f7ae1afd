package io.chainfs.metadata.log.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogRecoveryTest {
  private static final int HEADER_BYTES = 8;

  @TempDir Path directory;

  @Test
  void everyBitFlipBeforeTheLastRecordIsReportedAsCorruption() throws IOException {
    Path segment = writeSegment("log_inprogress_2", 2, 4);
    byte[] original = Files.readAllBytes(segment);
    int lastRecordOffset = original.length - (original.length - HEADER_BYTES) / 3;

    for (int bitIndex = 0; bitIndex < lastRecordOffset * 8; bitIndex++) {
      byte[] damaged = original.clone();
      damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      Files.write(segment, damaged, StandardOpenOption.WRITE);
      assertThatThrownBy(() -> recoverLog(1)).isInstanceOf(CorruptStateException.class);
      assertThat(segment).hasBinaryContent(damaged);
    }
  }

  @Test
  void everyTornPrefixOfTheLastRecordIsRemoved() throws IOException {
    Path segment = writeSegment("log_inprogress_2", 2, 4);
    byte[] original = Files.readAllBytes(segment);
    int lastRecordOffset = original.length - (original.length - HEADER_BYTES) / 3;

    for (int length = lastRecordOffset; length < original.length; length++) {
      for (int paddingBytes : new int[] {0, 4096}) {
        Files.write(segment, Arrays.copyOf(Arrays.copyOf(original, length), length + paddingBytes));
        recoverLog(1);
        assertThat(segment).hasBinaryContent(Arrays.copyOf(original, lastRecordOffset));
      }
    }
  }

  @Test
  void shortClosedSegmentIsCorrupt() throws IOException {
    writeSegment("log_2-5", 2, 4);

    assertThatThrownBy(() -> recoverLog(1)).isInstanceOf(CorruptStateException.class);
  }

  @Test
  void missingSegmentIsCorruptionUnlessASnapshotCoversIt() throws IOException {
    writeSegment("log_2-4", 2, 4);
    Path lastSegment = writeSegment("log_inprogress_9", 9, 10);

    assertThatThrownBy(() -> recoverLog(7)).isInstanceOf(CorruptStateException.class);
    recoverLog(8);
    assertThat(DurableFiles.listDirectory(directory)).containsExactly(lastSegment);
  }

  @Test
  void logThatEndsBelowAnInstalledSnapshotIsDeleted() throws IOException {
    writeSegment("log_2-4", 2, 4);
    writeSegment("log_inprogress_5", 5, 6);

    recoverLog(6);
    assertThat(DurableFiles.listDirectory(directory)).hasSize(2);
    recoverLog(7);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void gapIsAnInterruptedWriteOnlyAboveTheAcknowledgedIndex() throws IOException {
    Path segment = writeSegment("log_inprogress_2", 2, 4);
    byte[] content = Files.readAllBytes(segment);
    int recordBytes = (content.length - HEADER_BYTES) / 3;
    Arrays.fill(content, HEADER_BYTES + recordBytes, HEADER_BYTES + 2 * recordBytes, (byte) 0);
    Files.write(segment, content);
    assertThatThrownBy(() -> recoverLog(new LogPosition(1, 1), 3))
        .hasMessageContaining("acknowledgedIndex=3");
    recoverLog(new LogPosition(1, 1), 2);
    assertThat(segment).hasSize(HEADER_BYTES + (long) recordBytes);
  }

  @Test
  void interruptedRollAndTruncationAreCompleted() throws IOException {
    writeSegment("log_inprogress_2", 2, 4);
    writeSegment("log_5-6", 5, 9);
    writeSegment("log_7-12", 7, 8);
    writeSegment("log_inprogress_13", 13, 14);
    recoverLog(new LogPosition(1, 1), 8);
    assertThat(DurableFiles.listDirectory(directory))
        .extracting(file -> file.getFileName().toString())
        .containsExactly("log_2-4", "log_5-6", "log_7-8");
    assertThat(directory.resolve("log_5-6")).hasSize(Files.size(directory.resolve("log_7-8")));
  }

  @Test
  void logThatDivergesFromAnInstalledSnapshotIsDeleted() throws IOException {
    writeSegment("log_inprogress_2", 2, 9);
    recoverLog(new LogPosition(2, 5), 9);
    assertThat(directory).isEmptyDirectory();
  }

  private void recoverLog(long snapshotIndex) throws IOException {
    new RaftLogRecovery(directory, new LogPosition(1, snapshotIndex), null).repairFiles();
  }

  private void recoverLog(LogPosition snapshotPosition, long acknowledgedIndex) throws IOException {
    new RaftLogRecovery(
            directory, snapshotPosition, new AcknowledgmentFile.Position(1, acknowledgedIndex))
        .repairFiles();
  }

  private Path writeSegment(String name, long firstIndex, long lastIndex) throws IOException {
    Path file = directory.resolve(name);
    try (SegmentedRaftLogOutputStream output =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 4096, 4096, ByteBuffer.allocateDirect(4096))) {
      for (long index = firstIndex; index <= lastIndex; index++) {
        output.write(LogEntryProto.newBuilder().setTerm(1).setIndex(index).build());
      }
    }
    return file;
  }
}
