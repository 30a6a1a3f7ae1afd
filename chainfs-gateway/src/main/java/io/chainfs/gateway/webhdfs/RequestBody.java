package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.gateway.support.Outputs;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.Content;

/**
 * Copies a request's body from the socket's buffers to a file. It holds no thread while it waits.
 */
final class RequestBody {
  private final Content.Source source;
  private final ChainFsOutputStream output;
  private final Executor executor;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private RequestBody(Content.Source source, ChainFsOutputStream output, Executor executor) {
    this.source = source;
    this.output = output;
    this.executor = executor;
  }

  /** {@code executor} gets no blocking work. */
  static CompletableFuture<Void> copyToFile(
      Content.Source source, ChainFsOutputStream output, Executor executor) {
    RequestBody body = new RequestBody(source, output, executor);
    body.copyChunks();
    return body.result;
  }

  private void copyChunks() {
    try {
      while (copyChunk()) {}
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      result.completeExceptionally(e);
    }
  }

  /** Returns false at the end, or if a callback will continue. */
  private boolean copyChunk() throws IOException {
    Content.Chunk chunk = source.read();
    if (chunk == null) {
      source.demand(this::copyChunks);
      return false;
    }
    if (Content.Chunk.isFailure(chunk)) {
      throw new IOException("the request body is incomplete", chunk.getFailure());
    }
    CompletableFuture<Boolean> written =
        Outputs.writeFully(output, chunk.getByteBuffer(), executor)
            .handle(
                (unused, error) -> {
                  chunk.release();
                  if (error != null) {
                    result.completeExceptionally(error);
                  } else if (chunk.isLast()) {
                    result.complete(null);
                  }
                  return !result.isDone();
                });
    if (written.isDone()) {
      return written.join();
    }
    written.thenAccept(
        hasMore -> {
          if (hasMore) {
            copyChunks();
          }
        });
    return false;
  }
}
