package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.gateway.support.InputSpool;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.gateway.support.Outputs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.Content;

/**
 * Copies a request's body from the socket's buffers to a file. It holds no thread while it waits. A
 * body that can hide a disconnect is spooled until its client is known to have been connected after
 * the file was opened.
 */
final class RequestBody {
  private final Content.Source source;
  private final MonitoredEndPoint socket;
  private final InputSpool spool;
  private final ChainFsOutputStream output;
  private final Executor executor;
  private final CompletableFuture<Void> abandoned;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private boolean spooling;

  private RequestBody(
      Content.Source source,
      MonitoredEndPoint socket,
      InputSpool spool,
      ChainFsOutputStream output,
      Executor executor,
      CompletableFuture<Void> abandoned) {
    this.abandoned = abandoned;
    this.source = source;
    this.socket = socket;
    this.spool = spool;
    this.output = output;
    this.executor = executor;
    spooling = canHideDisconnect(source);
  }

  static boolean canHideDisconnect(Content.Source source) {
    return source.getLength() < 0 || source.getLength() > MonitoredEndPoint.SHORT_BODY_BYTES;
  }

  /**
   * {@code executor} blocks only on the file of {@code spool}. A disconnect after the body
   * completes {@code abandoned}.
   */
  static CompletableFuture<Void> copyToFile(
      Content.Source source,
      MonitoredEndPoint socket,
      InputSpool spool,
      ChainFsOutputStream output,
      Executor executor,
      CompletableFuture<Void> abandoned) {
    RequestBody body = new RequestBody(source, socket, spool, output, executor, abandoned);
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
        writeChunk(chunk)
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

  private CompletableFuture<Void> writeChunk(Content.Chunk chunk) {
    ByteBuffer bytes = chunk.getByteBuffer();
    if (!spooling) {
      return Outputs.writeFully(output, bytes, executor);
    }
    try {
      if (!chunk.isLast() && spool.tryAppend(bytes)) {
        return CompletableFuture.completedFuture(null);
      }
      socket.checkConnected();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    spooling = false;
    return spool
        .copyToFile(output, executor)
        .thenCompose(unused -> Outputs.writeFully(output, bytes, executor));
  }
}
