package io.chainfs.gateway.support;

import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Writes to a file without holding a thread while its window is full. */
public final class Outputs {
  private Outputs() {}

  /** After a wait, continues on {@code executor} instead of the event loop that carries logs. */
  public static CompletableFuture<Void> writeFully(
      ChainFsOutputStream output, ByteBuffer source, Executor executor) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    writeRemaining(output, source, executor, result);
    return result;
  }

  private static void writeRemaining(
      ChainFsOutputStream output,
      ByteBuffer source,
      Executor executor,
      CompletableFuture<Void> result) {
    try {
      output.tryWrite(source);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      result.completeExceptionally(e);
      return;
    }
    if (source.hasRemaining()) {
      output
          .whenWritable()
          .thenRunAsync(() -> writeRemaining(output, source, executor, result), executor);
    } else {
      result.complete(null);
    }
  }
}
