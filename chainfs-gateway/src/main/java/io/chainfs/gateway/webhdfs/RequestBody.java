package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.MonitoredEndPoint;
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
  private final MonitoredEndPoint socket;
  private final ChainFsOutputStream output;
  private final Executor executor;
  private final CompletableFuture<Void> abandoned;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private RequestBody(
      Exchange exchange, ChainFsOutputStream output, CompletableFuture<Void> abandoned) {
    source = exchange.getRequest();
    socket = exchange.getSocket();
    executor = exchange.getRequest().getComponents().getExecutor();
    this.output = output;
    this.abandoned = abandoned;
  }

  /** A disconnect after the body completes {@code abandoned}. */
  static CompletableFuture<Void> copyToFile(
      Exchange exchange, ChainFsOutputStream output, CompletableFuture<Void> abandoned) {
    RequestBody body = new RequestBody(exchange, output, abandoned);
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
    boolean lastChunk = chunk.isLast();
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
    if (lastChunk && !result.isCompletedExceptionally()) {
      socket.signalDisconnect(abandoned);
    }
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
