package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.FileHandle;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a file's bytes as they become visible, across writers, until the peer disconnects or the
 * file is closed and no longer has its path.
 */
public final class FollowSocket extends StreamSocket {
  private static final Duration OPEN_FILE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PATH_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final MonitoredEndPoint socket;
  private final String path;
  private final long offset;
  private final Optional<Long> expectedFileId;
  private final Optional<Long> expectedTruncationCount;
  private final boolean sendsEvents;
  private long reportedClosedLength = -1;

  FollowSocket(StreamRequest request, Exchange exchange) {
    super(request, Admission.Kind.FOLLOWER);
    socket = exchange.getSocket();
    path = exchange.getPath();
    offset = exchange.findLong("offset").orElse(0L);
    expectedFileId = exchange.findLong("fileid");
    expectedTruncationCount = exchange.findLong("truncationcount");
    sendsEvents = exchange.getFlag("events", false);
    if (offset > 0 && expectedFileId.isEmpty()) {
      throw new IllegalArgumentException(
          "offset=%d needs the parameter 'fileid', because another file may have the path by now"
              .formatted(offset));
    }
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) throws IOException {
    try (ChainFsInputStream input = socket.callReadOnly(() -> openFile(client))) {
      if (expectedTruncationCount.orElse(input.getTruncationCount())
          != input.getTruncationCount()) {
        throw new ChainFsException(
            ErrorCode.FILE_TRUNCATED,
            "%s was truncated after truncationcount=%d"
                .formatted(path, expectedTruncationCount.orElseThrow()));
      }
      if (offset > 0 && expectedTruncationCount.isEmpty() && input.getTruncationCount() != 0) {
        throw new ChainFsException(
            ErrorCode.FILE_TRUNCATED,
            "%s has been truncated, so offset=%d needs the parameter 'truncationcount'"
                .formatted(path, offset));
      }
      Exchange.checkOffset(path, offset, input.getLength());
      input.seek(offset);
      disconnection.thenRunAsync(input::close);
      getSession().demand();
      sendEvent(
          "{\"file_id\":"
              + input.getFileId()
              + ",\"truncation_count\":"
              + input.getTruncationCount()
              + "}");
      try {
        followFile(client, input);
      } catch (PathNotFoundException e) {
        throw createRemovalError(input.getFileId(), input.getPosition(), e);
      }
      throw new ChainFsException(
          ErrorCode.FILE_NOT_FOUND,
          "the file was closed at length=%d, and no longer has the path %s"
              .formatted(input.getPosition(), path));
    }
  }

  private ChainFsInputStream openFile(ChainFsClient client) throws IOException {
    if (expectedFileId.isEmpty()) {
      return client.open(path);
    }
    try {
      return client.open(new FileHandle(expectedFileId.get(), path));
    } catch (PathNotFoundException e) {
      throw createRemovalError(expectedFileId.get(), offset, e);
    }
  }

  /** {@code FILE_NOT_FOUND} would tell the peer that it has the whole file. */
  private ChainFsException createRemovalError(long fileId, long sentOffset, Throwable cause) {
    return new ChainFsException(
        ErrorCode.FILE_TRUNCATED,
        "fileId=%d of %s was deleted, replaced or concatenated; any bytes from offset=%d on were not sent"
            .formatted(fileId, path, sentOffset),
        cause);
  }

  /** Returns after a disconnect, or once the file is closed, fully sent and at another path. */
  private void followFile(ChainFsClient client, ChainFsInputStream input) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(GatewayLimits.BUFFER_BYTES);
    while (!disconnection.isDone()) {
      if (isComplete(input) && handleClosedFile(client, input)) {
        return;
      }
      if (input.awaitData(input.isFileOpen() ? OPEN_FILE_TIMEOUT : PATH_CHECK_INTERVAL)
          && input.read(buffer.clear()) > 0) {
        sendBinary(buffer.flip());
      }
    }
  }

  /** Returns whether the file has left its path without further bytes. */
  private boolean handleClosedFile(ChainFsClient client, ChainFsInputStream input)
      throws IOException {
    if (reportedClosedLength != input.getPosition()) {
      reportedClosedLength = input.getPosition();
      sendEvent("{\"length\":" + reportedClosedLength + ",\"closed\":true}");
    }
    if (hasPath(client, input.getFileId())) {
      return false;
    }
    // A writer may have appended just before the rename.
    input.refreshLength();
    return isComplete(input);
  }

  private boolean hasPath(ChainFsClient client, long fileId) throws IOException {
    try {
      return client.getStatus(path, LengthMode.SEALED).fileId() == fileId;
    } catch (PathNotFoundException e) {
      return false;
    }
  }

  private static boolean isComplete(ChainFsInputStream input) throws IOException {
    return !input.isWriterUnfinished() && input.available() == 0;
  }

  private void sendEvent(String json) {
    if (sendsEvents) {
      sendText(json);
    }
  }
}
