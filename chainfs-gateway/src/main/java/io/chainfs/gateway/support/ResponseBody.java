package io.chainfs.gateway.support;

import io.chainfs.client.ChainFsInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Copies a range of a file to a response. It holds no thread while the socket is full. */
public final class ResponseBody {
  /** After this many writes, waiting requests get the thread. */
  private static final int MAX_WRITES_PER_TASK = 32;

  private final ChainFsInputStream input;
  private final Response response;
  private final MonitoredEndPoint socket;
  private final Executor executor;
  private final ByteBuffer buffer;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long remainingBytes;

  private ResponseBody(
      ChainFsInputStream input,
      long length,
      HttpExchange exchange,
      Executor executor,
      ByteBuffer buffer) {
    this.input = input;
    response = exchange.getResponse();
    socket = exchange.getSocket();
    this.executor = executor;
    this.buffer = buffer;
    remainingBytes = length;
  }

  /** Blocks on the calling thread and on {@code executor} while it reads the file. */
  public static CompletableFuture<Void> copyFromFile(
      ChainFsInputStream input,
      long length,
      HttpExchange exchange,
      Executor executor,
      Semaphore largeBuffers) {
    boolean large = length > GatewayLimits.BUFFER_BYTES && largeBuffers.tryAcquire();
    RetainableByteBuffer buffer =
        exchange
            .getRequest()
            .getComponents()
            .getByteBufferPool()
            .acquire(
                large ? GatewayLimits.LARGE_BUFFER_BYTES : GatewayLimits.BUFFER_BYTES,
                /* direct= */ true);
    ResponseBody body = new ResponseBody(input, length, exchange, executor, buffer.getByteBuffer());
    body.sendBuffers();
    return body.result.whenComplete(
        (unused, error) -> {
          // A failed write may still use the buffer, so it must not be pooled again.
          if (error == null) {
            buffer.release();
          }
          largeBuffers.release(large ? 1 : 0);
        });
  }

  /** Writes slices, because each thread keeps a direct buffer of the size of its largest write. */
  public static void sendBytes(
      Response response, byte[] bytes, boolean lastPage, Callback completion) {
    ByteBuffer[] slices =
        IntStream.iterate(
                0, offset -> offset < bytes.length, offset -> offset + GatewayLimits.BUFFER_BYTES)
            .mapToObj(
                offset ->
                    ByteBuffer.wrap(
                        bytes, offset, Math.min(GatewayLimits.BUFFER_BYTES, bytes.length - offset)))
            .toArray(ByteBuffer[]::new);
    Content.copy(
        Content.Source.from(slices),
        (last, slice, callback) -> response.write(last && lastPage, slice, callback),
        completion);
  }

  private void sendBuffers() {
    try {
      for (int writeCount = 1; remainingBytes > 0; writeCount++) {
        CompletableFuture<Void> written = sendBuffer();
        if (!written.isDone() || writeCount == MAX_WRITES_PER_TASK) {
          written
              .thenRunAsync(this::sendBuffers, executor)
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

  private CompletableFuture<Void> sendBuffer() throws IOException {
    buffer.clear().limit((int) Math.min(remainingBytes, buffer.capacity()));
    if (socket.callReadOnly(() -> input.read(buffer)) < 0) {
      throw new EOFException("the file ended at offset=" + input.getPosition());
    }
    remainingBytes -= buffer.flip().remaining();
    Callback.Completable written = new Callback.Completable(Callback.InvocationType.NON_BLOCKING);
    response.write(remainingBytes == 0, buffer, written);
    return written;
  }
}
