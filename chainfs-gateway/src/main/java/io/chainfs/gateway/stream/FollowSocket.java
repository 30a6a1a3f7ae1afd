package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.eclipse.jetty.websocket.api.Callback;

/**
 * Sends a file's bytes as they become visible, across writers, until the peer disconnects or the
 * file is closed and no longer has its path.
 */
public final class FollowSocket extends StreamSocket {
  private static final Duration OPEN_FILE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PATH_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final String path;
  private final long offset;
  private final Optional<Long> expectedFileId;
  private final boolean sendsEvents;
  private long reportedClosedLength = -1;

  FollowSocket(StreamRequest request, Exchange exchange) {
    super(request, Admission.Kind.FOLLOWER);
    path = exchange.getPath();
    offset = exchange.findLong("offset").orElse(0L);
    expectedFileId = exchange.findLong("fileid");
    sendsEvents = exchange.getFlag("events", false);
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) throws IOException {
    try (ChainFsInputStream input = client.open(path)) {
      if (expectedFileId.orElse(input.getFileId()) != input.getFileId()) {
        throw new ChainFsException(
            ErrorCode.FILE_NOT_FOUND,
            "%s no longer has fileid=%d".formatted(path, expectedFileId.orElseThrow()));
      }
      Exchange.checkOffset(path, offset, input.getLength());
      input.seek(offset);
      disconnection.thenRunAsync(input::close);
      getSession().demand();
      sendEvent("{\"file_id\":" + input.getFileId() + "}");
      followFile(client, input);
    }
    return CompletableFuture.completedFuture(null);
  }

  private void followFile(ChainFsClient client, ChainFsInputStream input) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(GatewayLimits.BUFFER_BYTES);
    while (!disconnection.isDone()) {
      if (isComplete(input)) {
        handleClosedFile(client, input);
      }
      if (input.awaitData(input.isFileOpen() ? OPEN_FILE_TIMEOUT : PATH_CHECK_INTERVAL)
          && input.read(buffer.clear()) > 0) {
        awaitSend(sent -> getSession().sendBinary(buffer.flip(), sent));
      }
    }
  }

  private void handleClosedFile(ChainFsClient client, ChainFsInputStream input) throws IOException {
    if (reportedClosedLength != input.getPosition()) {
      reportedClosedLength = input.getPosition();
      sendEvent("{\"length\":" + reportedClosedLength + ",\"closed\":true}");
    }
    if (hasPath(client, input.getFileId())) {
      return;
    }
    // A writer may have appended just before the rename.
    input.refreshLength();
    if (isComplete(input)) {
      throw new ChainFsException(
          ErrorCode.FILE_NOT_FOUND,
          "the file was closed at length=%d, and no longer has the path %s"
              .formatted(input.getPosition(), path));
    }
  }

  private boolean hasPath(ChainFsClient client, long fileId) throws IOException {
    try {
      return client.getStatus(path, LengthMode.SEALED).fileId() == fileId;
    } catch (PathNotFoundException e) {
      return false;
    }
  }

  private static boolean isComplete(ChainFsInputStream input) throws IOException {
    return !input.isFileOpen() && input.available() == 0;
  }

  private void sendEvent(String json) {
    if (sendsEvents) {
      awaitSend(sent -> getSession().sendText(json, sent));
    }
  }

  private static void awaitSend(Consumer<Callback.Completable> send) {
    Callback.Completable.with(send).join();
  }
}
