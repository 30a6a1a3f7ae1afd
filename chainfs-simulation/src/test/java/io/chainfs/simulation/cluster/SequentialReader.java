package io.chainfs.simulation.cluster;

import io.chainfs.client.internal.read.FileReader;
import io.chainfs.client.internal.read.ReadCursor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;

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
    return advanceToEnd().thenApply(position -> getContent());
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
}
