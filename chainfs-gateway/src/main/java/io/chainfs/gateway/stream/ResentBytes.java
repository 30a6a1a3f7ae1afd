package io.chainfs.gateway.stream;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileHandle;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bytes between a resuming writer's offset and the file's length. They are compared instead of
 * only skipped, because the ack of other bytes would be false. A comparison reveals the content, so
 * it needs read access unless the bytes are the writer's own.
 */
final class ResentBytes implements AutoCloseable {
  private final String path;
  private final long endOffset;
  private final @Nullable ChainFsInputStream input;
  private long offset;

  ResentBytes(
      ChainFsClient userClient,
      ChainFsClient gatewayClient,
      AppendTarget target,
      ChainFsOutputStream output)
      throws IOException {
    path = target.path();
    endOffset = output.getLength();
    offset = requireNonNullElse(target.offset(), endOffset);
    Exchange.checkOffset(path, offset, endOffset);
    ChainFsClient reader = offset >= output.getWriterStartOffset() ? gatewayClient : userClient;
    input =
        hasRemaining() ? openIfReadable(reader, new FileHandle(output.getFileId(), path)) : null;
  }

  /** Returns the offset up to which the file is known to hold this writer's bytes. */
  long getOffset() {
    return offset;
  }

  boolean hasRemaining() {
    return offset < endOffset;
  }

  /**
   * Consumes the part of {@code payload} that the file already holds. Completes with the offset.
   */
  CompletableFuture<Long> skipEqualBytes(ByteBuffer payload) {
    int length = (int) Math.min(payload.remaining(), endOffset - offset);
    if (input == null) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.PERMISSION_DENIED,
              "offset=%d of %s precedes this writer's own bytes, so resending needs read access"
                  .formatted(offset, path)));
    }
    ByteBuffer stored = ByteBuffer.allocate(length);
    try {
      return input
          .readFullyAsync(offset, stored)
          .thenCompose(read -> compareBytes(stored.flip(), payload));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Long> compareBytes(ByteBuffer stored, ByteBuffer payload) {
    int length = stored.remaining();
    int mismatchIndex = stored.mismatch(payload.slice(payload.position(), length));
    if (mismatchIndex >= 0) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INVALID_ARGUMENT,
              "%s already holds other bytes at offset=%d".formatted(path, offset + mismatchIndex)));
    }
    payload.position(payload.position() + length);
    offset += length;
    return CompletableFuture.completedFuture(offset);
  }

  private static @Nullable ChainFsInputStream openIfReadable(
      ChainFsClient client, FileHandle handle) throws IOException {
    try {
      return client.open(handle);
    } catch (PermissionDeniedException e) {
      // Such a writer may still close the file.
      return null;
    }
  }

  @Override
  public void close() {
    if (input != null) {
      input.close();
    }
  }
}
