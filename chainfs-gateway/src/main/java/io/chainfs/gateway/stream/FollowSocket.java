package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.eclipse.jetty.websocket.api.Callback;

/** Sends a file's bytes as they become visible, across writers, until the peer disconnects. */
public final class FollowSocket extends StreamSocket {
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final Duration AWAIT_TIMEOUT = Duration.ofMinutes(1);

  private final Executor executor;

  FollowSocket(StreamRequest request, Executor executor) {
    super(request);
    this.executor = executor;
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) throws IOException {
    try {
      return CompletableFuture.runAsync(() -> followFile(client), executor);
    } catch (RejectedExecutionException e) {
      throw new ChainFsException(
          ErrorCode.OVERLOADED,
          "the gateway already has " + StreamEndpoint.MAX_FOLLOWER_COUNT + " followers",
          e);
    }
  }

  private void followFile(ChainFsClient client) {
    try (ChainFsInputStream input = client.open(request.path())) {
      disconnection.thenRun(input::close);
      long offset = request.offset().orElse(0L);
      Exchange.checkOffset(request.path(), offset, input.getLength());
      input.seek(offset);
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      while (!disconnection.isDone()) {
        if (input.awaitData(AWAIT_TIMEOUT) && input.read(buffer.clear()) > 0) {
          Callback.Completable.with(sent -> getSession().sendBinary(buffer.flip(), sent)).join();
        }
      }
    } catch (IOException | RuntimeException e) {
      failStream(e);
    }
  }
}
