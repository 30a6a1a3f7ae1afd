package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes between a resuming writer's offset and the file's length. They are compared instead of
 * only skipped, because another writer may have appended them, and an ack would then be false.
 */
final class ResentBytes implements AutoCloseable {
  private final String path;
  private final long endOffset;
  private final @Nullable ChainFsInputStream input;
  private long offset;

  ResentBytes(ChainFsClient client, String path, long offset, long fileLength) throws IOException {
    Exchange.checkOffset(path, offset, fileLength);
    this.path = path;
    this.offset = offset;
    endOffset = fileLength;
    input = offset < fileLength ? client.open(path) : null;
  }

  /** Returns the offset up to which the file is known to hold this writer's bytes. */
  long getOffset() {
    return offset;
  }

  boolean hasRemaining() {
    return offset < endOffset;
  }

  /** Consumes the part of {@code payload} that the file already holds. Blocks while it reads. */
  void skipEqualBytes(ByteBuffer payload) throws IOException {
    int length = (int) Math.min(payload.remaining(), endOffset - offset);
    ByteBuffer stored = ByteBuffer.allocate(length);
    Objects.requireNonNull(input).readFully(offset, stored);
    int mismatchIndex = stored.flip().mismatch(payload.slice(payload.position(), length));
    if (mismatchIndex >= 0) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "%s already holds other bytes at offset=%d".formatted(path, offset + mismatchIndex));
    }
    payload.position(payload.position() + length);
    offset += length;
  }

  @Override
  public void close() {
    if (input != null) {
      input.close();
    }
  }
}
