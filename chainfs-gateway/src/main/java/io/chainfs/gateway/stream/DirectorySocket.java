package io.chainfs.gateway.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogPosition;
import io.chainfs.client.LogUpdate;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends the bytes of every file of a tree, from the positions that the peer has sent first. */
public final class DirectorySocket extends StreamSocket {
  private static final int BASE_POSITION_COUNT = 100_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern POSITION = Pattern.compile("([1-9]\\d*) (\\d+) (-1|\\d+)( closed)?");
  private static final int CHUNK_HEADER_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

  /** Chunks share a message up to this size, which saves both sides a system call for each. */
  private static final int MESSAGE_BYTES = 64 << 10;

  private final MonitoredEndPoint socket;
  private final String path;
  private final String cursor;
  private final Map<Long, LogPosition> positionsByFileId = new HashMap<>();
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> baseCountExceeded = new CompletableFuture<>();
  private volatile long maxPositionCount = BASE_POSITION_COUNT;

  DirectorySocket(StreamRequest request, Exchange exchange) {
    super(request, Admission.Kind.DIRECTORY_FOLLOWER);
    socket = exchange.getSocket();
    path = exchange.getPath();
    exchange.checkNotEmpty("cursor");
    cursor = exchange.findParameter("cursor").orElse("");
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) {
    disconnection.thenRun(() -> started.completeExceptionally(new ClosedChannelException()));
    baseCountExceeded
        .thenCompose(unused -> Tasks.startAsync(() -> raiseLimit(client), request.executor()))
        .exceptionally(this::failStream);
    getSession().demand();
    return started
        .orTimeout(START_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(unused -> Tasks.startAsync(() -> followTree(client), request.executor()));
  }

  @Override
  public void onWebSocketText(String message) {
    try {
      addPosition(message.strip());
    } catch (IllegalArgumentException | ChainFsException e) {
      failStream(e);
    }
  }

  /** Reading resumes after {@code start} only when the follower is open. */
  private void addPosition(String message) throws ChainFsException {
    if (started.isDone()) {
      throw new IllegalArgumentException("no message may follow 'start'");
    }
    if (message.equals("start")) {
      started.complete(null);
      return;
    }
    Matcher fields = POSITION.matcher(message);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "expected 'FILE_ID OFFSET TRUNCATION_COUNT [closed]' or 'start', but got '%s'"
              .formatted(message));
    }
    positionsByFileId.put(
        Long.valueOf(fields.group(1)),
        new LogPosition(
            Long.parseLong(fields.group(2)),
            Long.parseLong(fields.group(3)),
            fields.group(4) != null));
    if (positionsByFileId.size() > BASE_POSITION_COUNT && !baseCountExceeded.isDone()) {
      baseCountExceeded.complete(null);
    } else {
      readNextPosition();
    }
  }

  /** A running follower has no limit on its files, so its next connection must accept them too. */
  private CompletableFuture<?> raiseLimit(ChainFsClient client) throws IOException {
    try {
      long fileCount = socket.callReadOnly(() -> client.getUsage(path)).fileCount();
      maxPositionCount = BASE_POSITION_COUNT + fileCount;
    } catch (PermissionDeniedException e) {
      // The limit stays.
    }
    readNextPosition();
    return CompletableFuture.completedFuture(null);
  }

  private void readNextPosition() throws ChainFsException {
    if (positionsByFileId.size() > maxPositionCount) {
      throw new ChainFsException(
          ErrorCode.LIMIT_EXCEEDED,
          "this stream accepts %d positions; follow subdirectories instead"
              .formatted(maxPositionCount));
    }
    getSession().demand();
  }

  private CompletableFuture<?> followTree(ChainFsClient client) throws IOException {
    DirectoryPosition position =
        new DirectoryPosition(socket.callReadOnly(() -> getStartCursor(client)), positionsByFileId);
    positionsByFileId.clear();
    try (DirectoryFollower follower =
        socket.callReadOnly(() -> client.followDirectory(path, position))) {
      disconnection.thenRun(follower::close);
      getSession().demand();
      sendText(formatCursor("start", position.getCursor()));
      ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
      while (!disconnection.isDone()) {
        sendUpdates(follower.poll(POLL_TIMEOUT), message);
      }
      return disconnection;
    }
  }

  /** A new peer gets a cursor in the first message, because it may lose every later one. */
  private String getStartCursor(ChainFsClient client) throws IOException {
    if (!cursor.isEmpty() || !positionsByFileId.isEmpty()) {
      return cursor;
    }
    try (ChainFsWatch watch = client.watch(path)) {
      return DirectoryPosition.startAtCursor(watch.getCursor()).getCursor();
    }
  }

  private void sendUpdates(List<LogUpdate> updates, ByteBuffer message) throws ChainFsException {
    for (LogUpdate update : updates) {
      if (update.type() == LogUpdate.Type.DATA) {
        addChunks(update, message);
        continue;
      }
      flushMessage(message);
      if (update.type() == LogUpdate.Type.ERROR && update.fileId() == 0) {
        // Another gateway may still reach the metadata service.
        throw new ChainFsException(ErrorCode.UNAVAILABLE, update.error());
      }
      sendText(
          update.type() == LogUpdate.Type.CURSOR
              ? formatCursor("cursor", update.cursor())
              : formatUpdate(update));
    }
    flushMessage(message);
  }

  private void addChunks(LogUpdate update, ByteBuffer message) {
    byte[] pathBytes = update.path().getBytes(UTF_8);
    int headerBytes = CHUNK_HEADER_BYTES + pathBytes.length;
    ByteBuffer data = update.data();
    for (int index = 0; index < data.limit(); ) {
      if (message.remaining() <= headerBytes) {
        flushMessage(message);
      }
      int byteCount = Math.min(data.limit() - index, message.remaining() - headerBytes);
      message
          .putLong(update.fileId())
          .putLong(update.offset() + index)
          .putLong(update.truncationCount())
          .putInt(pathBytes.length)
          .putInt(byteCount)
          .put(pathBytes)
          .put(data.slice(index, byteCount));
      index += byteCount;
    }
  }

  private void flushMessage(ByteBuffer message) {
    if (message.position() > 0) {
      sendBinary(message.flip());
      message.clear();
    }
  }

  private static String formatCursor(String type, String cursor) {
    return JsonNodeFactory.instance.objectNode().put("type", type).put("cursor", cursor).toString();
  }

  private static String formatUpdate(LogUpdate update) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", update.type().name().toLowerCase(Locale.ROOT))
        .put("file_id", update.fileId())
        .put("path", update.path())
        .put("offset", update.offset())
        .put("truncation_count", update.truncationCount())
        .put("error", update.error())
        .toString();
  }
}
