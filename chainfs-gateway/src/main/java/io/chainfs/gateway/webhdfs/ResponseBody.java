package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.SharedBytes;
import io.chainfs.gateway.support.GatewayLimits;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Copies a range of a file to a response. It holds no thread while the socket is full. */
final class ResponseBody {
  /** After this many writes, waiting requests get the thread. */
  private static final int MAX_WRITES_PER_TASK = 32;

  private final ChainFsInputStream input;
  private final Response response;
  private final Executor executor;
  private final Semaphore largeBuffers;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long remainingBytes;

  private ResponseBody(
      ChainFsInputStream input,
      long length,
      Response response,
      Executor executor,
      Semaphore largeBuffers) {
    this.input = input;
    this.response = response;
    this.executor = executor;
    this.largeBuffers = largeBuffers;
    remainingBytes = length;
  }

  /**
   * Blocks on the calling thread and on {@code executor} while it reads the file. A write with a
   * permit of {@code largeBuffers} sends the client's own buffer, and any other a small copy.
   */
  static CompletableFuture<Void> copyFromFile(
      ChainFsInputStream input,
      long length,
      Response response,
      Executor executor,
      Semaphore largeBuffers) {
    ResponseBody body = new ResponseBody(input, length, response, executor, largeBuffers);
    body.sendBytes();
    return body.result;
  }

  private void sendBytes() {
    try {
      for (int writeCount = 1; remainingBytes > 0; writeCount++) {
        CompletableFuture<Void> written =
            largeBuffers.tryAcquire() ? sendSharedBytes() : sendCopy();
        if (!written.isDone() || writeCount == MAX_WRITES_PER_TASK) {
          written
              .thenRunAsync(this::sendBytes, executor)
              .exceptionally(
                  error -> {
                    result.completeExceptionally(error);
                    return null;
                  });
          return;
        }
        written.join();
      }
      result.complete(null);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      result.completeExceptionally(e);
    }
  }

  private CompletableFuture<Void> sendSharedBytes() throws IOException {
    SharedBytes bytes;
    try {
      bytes = input.readShared((int) Math.min(remainingBytes, GatewayLimits.LARGE_BUFFER_BYTES));
    } catch (IOException | RuntimeException e) {
      largeBuffers.release();
      throw e;
    }
    return writeBuffer(bytes.getBuffer())
        .whenComplete(
            (unused, error) -> {
              bytes.close();
              largeBuffers.release();
            });
  }

  private CompletableFuture<Void> sendCopy() throws IOException {
    RetainableByteBuffer pooled =
        response
            .getRequest()
            .getComponents()
            .getByteBufferPool()
            .acquire(GatewayLimits.BUFFER_BYTES, /* direct= */ true);
    ByteBuffer buffer = pooled.getByteBuffer();
    try {
      input.read(buffer.clear().limit((int) Math.min(remainingBytes, buffer.capacity())));
    } catch (IOException | RuntimeException e) {
      pooled.release();
      throw e;
    }
    return writeBuffer(buffer.flip()).whenComplete((unused, error) -> pooled.release());
  }

  /** Completes once the server no longer uses {@code buffer}. */
  private CompletableFuture<Void> writeBuffer(ByteBuffer buffer) {
    if (!buffer.hasRemaining()) {
      return CompletableFuture.failedFuture(
          new EOFException("the file ended at offset=" + input.getPosition()));
    }
    remainingBytes -= buffer.remaining();
    Callback.Completable written = new Callback.Completable(Callback.InvocationType.NON_BLOCKING);
    response.write(remainingBytes == 0, buffer, written);
    return written;
  }
}
