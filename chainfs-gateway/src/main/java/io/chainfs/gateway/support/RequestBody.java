package io.chainfs.gateway.support;

import io.chainfs.client.StagedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.io.Content;

/**
 * Copies a request's body from the socket's buffers to a sink. It holds no thread while it waits.
 */
public final class RequestBody {
  /** Consumes a body. It must not block. */
  public interface Sink {
    /** The result completes when {@code bytes} is no longer needed. */
    CompletableFuture<Void> write(ByteBuffer bytes) throws IOException;
  }

  private final Content.Source source;
  private final MonitoredEndPoint socket;
  private final Sink sink;
  private final CompletableFuture<Void> abandoned;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private RequestBody(HttpExchange exchange, Sink sink, CompletableFuture<Void> abandoned) {
    source = exchange.getRequest();
    socket = exchange.getSocket();
    this.sink = sink;
    this.abandoned = abandoned;
  }

  /**
   * Copies the body through {@code filter} to {@code file}, runs {@code publication} on {@code
   * executor} once all of it is durable, and closes the file in any case.
   */
  public static CompletableFuture<Void> stageBody(
      HttpExchange exchange,
      UnaryOperator<Sink> filter,
      StagedFile file,
      Tasks.Action publication,
      Executor executor) {
    CompletableFuture<Void> abandoned = new CompletableFuture<>();
    abandoned.thenRun(file.getOutput()::abort);
    Executor serverExecutor = exchange.getRequest().getComponents().getExecutor();
    Sink sink = filter.apply(bytes -> Outputs.writeFully(file.getOutput(), bytes, serverExecutor));
    return Tasks.finishAsync(
        copyToSink(exchange, sink, abandoned)
            .thenCompose(copied -> file.finishContentAsync())
            .whenComplete((length, error) -> abandoned.cancel(false)),
        () -> UnknownOutcomeException.commitChange(exchange, publication),
        file,
        executor);
  }

  public static CompletableFuture<Void> copyToSink(HttpExchange exchange, Sink sink) {
    return copyToSink(exchange, sink, CompletableFuture.completedFuture(null));
  }

  /** A disconnect after the body completes {@code abandoned}. */
  private static CompletableFuture<Void> copyToSink(
      HttpExchange exchange, Sink sink, CompletableFuture<Void> abandoned) {
    RequestBody body = new RequestBody(exchange, sink, abandoned);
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

  private CompletableFuture<Void> writeChunk(Content.Chunk chunk) {
    try {
      return sink.write(chunk.getByteBuffer());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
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
}
