package io.chainfs.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.FileChecksum;
import io.chainfs.client.internal.read.FileReader;
import io.chainfs.client.internal.read.ReadCursor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** Reads a file from its start and keeps what it has read. */
public final class SequentialReader {
  private static final int READ_BYTES = 256 << 10;

  private final FileReader file;
  private final ReadCursor cursor;
  private final ByteBuf content = Unpooled.buffer();

  SequentialReader(FileReader file) {
    this.file = file;
    this.cursor = file.createCursor(Long.MAX_VALUE);
  }

  public FileReader getFile() {
    return file;
  }

  public int getPosition() {
    return content.writerIndex();
  }

  public byte[] getContent() {
    return ByteBufUtil.getBytes(content);
  }

  /** Continues to the current EOF, and completes with everything read since offset 0. */
  public CompletableFuture<byte[]> readToEnd() {
    return advanceToEnd().thenCompose(position -> verifyChecksum(getContent()));
  }

  /** Continues to the current EOF, and completes with its offset. */
  public CompletableFuture<Integer> advanceToEnd() {
    return cursor
        .read(getPosition(), READ_BYTES)
        .thenCompose(
            data -> {
              boolean atEnd = !data.isReadable();
              content.writeBytes(data);
              data.release();
              return atEnd ? CompletableFuture.completedFuture(getPosition()) : advanceToEnd();
            });
  }

  public void close() {
    file.close();
    cursor.reset();
  }

  /** Compares about a quarter of the reads with the checksum that the storage nodes compute. */
  private CompletableFuture<byte[]> verifyChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    FileChecksum expected = new FileChecksum(bytes.length, (int) crc.getValue());
    if (expected.crc32c() % 4 != 0) {
      return CompletableFuture.completedFuture(bytes);
    }
    return file.computeChecksum(bytes.length, FileChecksum::new)
        .thenApply(
            actual -> {
              assertThat(actual).as("checksum of %s", file.getFile().getPath()).isEqualTo(expected);
              return bytes;
            });
  }
}
