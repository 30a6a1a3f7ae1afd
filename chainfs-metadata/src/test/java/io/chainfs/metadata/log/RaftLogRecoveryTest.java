package io.chainfs.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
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
      assertThatThrownBy(() -> RaftLogRecovery.recover(directory, 1))
          .isInstanceOf(CorruptStateException.class);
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
        RaftLogRecovery.recover(directory, 1);
        assertThat(segment).hasBinaryContent(Arrays.copyOf(original, lastRecordOffset));
      }
    }
  }

  @Test
  void shortClosedSegmentIsCorrupt() throws IOException {
    writeSegment("log_2-5", 2, 4);

    assertThatThrownBy(() -> RaftLogRecovery.recover(directory, 1))
        .isInstanceOf(CorruptStateException.class);
  }

  @Test
  void missingSegmentIsCorruptionUnlessASnapshotCoversIt() throws IOException {
    writeSegment("log_2-4", 2, 4);
    Path lastSegment = writeSegment("log_inprogress_9", 9, 10);

    assertThatThrownBy(() -> RaftLogRecovery.recover(directory, 7))
        .isInstanceOf(CorruptStateException.class);
    RaftLogRecovery.recover(directory, 8);
    assertThat(DurableFiles.listDirectory(directory)).containsExactly(lastSegment);
  }

  @Test
  void logThatEndsBelowAnInstalledSnapshotIsDeleted() throws IOException {
    writeSegment("log_2-4", 2, 4);
    writeSegment("log_inprogress_5", 5, 6);

    RaftLogRecovery.recover(directory, 6);
    assertThat(DurableFiles.listDirectory(directory)).hasSize(2);
    RaftLogRecovery.recover(directory, 7);
    assertThat(directory).isEmptyDirectory();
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
