package io.chainfs.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.ReaderRecord;
import io.chainfs.simulation.history.WriterRecord;
import io.chainfs.transport.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrefixTest {
  private final FileRecord file = new FileRecord("/log");
  private final WriterRecord firstWriter = addWriter(1, 0, 100);
  private final WriterRecord secondWriter = addWriter(2, 60, 100);
  private final ReaderRecord reader = ReaderRecord.capture(file);
  private final byte[] content = new byte[160];

  @BeforeEach
  void fillExpectedContent() {
    firstWriter.fillContent(0, ByteBuffer.wrap(content, 0, 60));
    secondWriter.fillContent(60, ByteBuffer.wrap(content, 60, 100));
  }

  @Test
  void wrongByteIsAViolation() {
    new Prefix().onContentRead(reader, content);
    content[123]++;
    assertThatThrownBy(() -> new Prefix().onContentRead(reader, content))
        .hasMessageContaining("offset=123");
  }

  @Test
  void byteBeyondTheWrittenLengthIsAViolation() {
    assertThatThrownBy(() -> new Prefix().onContentRead(reader, Arrays.copyOf(content, 161)))
        .hasMessageContaining("offset=160");
  }

  @Test
  void discardedBytesOfTheFirstWriterBreakSingleWriter() {
    ByteBuffer discarded = ByteBuffer.allocate(100);
    firstWriter.fillContent(0, discarded);
    SingleWriter invariant = new SingleWriter(new Simulation(1), Duration.ofMinutes(1));
    assertThatThrownBy(() -> invariant.onContentRead(reader, discarded.array()))
        .isInstanceOf(Violation.class);
  }

  private WriterRecord addWriter(long epoch, long startOffset, int byteCount) {
    OpenWriterResponse lease =
        OpenWriterResponse.newBuilder()
            .setHandle(WriterHandle.newBuilder().setFileId(1).setLeaseEpoch(epoch))
            .setFile(FileInfo.newBuilder().setSealedLength(startOffset))
            .build();
    WriterRecord writer = new WriterRecord(file, lease, 0);
    writer.recordWrite(byteCount);
    file.getWriters().put(epoch, writer);
    return writer;
  }
}
