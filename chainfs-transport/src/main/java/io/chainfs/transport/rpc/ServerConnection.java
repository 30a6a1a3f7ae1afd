package io.chainfs.transport.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.RefusalFrames;
import io.chainfs.transport.rpc.RpcServer.Call;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls on one accepted connection. Calls wait while the peer is not reading its responses, and
 * only a few calls with attachments run at once, which bounds the memory per connection.
 */
final class ServerConnection implements ConnectionHandler {
  static final int MAX_RUNNING_ATTACHMENT_CALLS = 32;
  static final long MAX_QUEUED_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final long MAX_POLL_MILLIS = 64;
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(10);

  private final RpcServer server;
  private final EventLoop eventLoop;
  private final Connection connection;
  private final AttachmentBudget attachmentBudget;
  private final AttachmentBudget reserveBudget;
  private final Queue<Call> waitingCalls = new ArrayDeque<>(0);
  private int runningCallCount;
  private int runningAttachmentCallCount;
  private long runningAttachmentBytes;
  private boolean startingCalls;
  private boolean pollScheduled;
  private long pollMillis = 1;

  /** The queued bytes at {@link #observationNanos}, or 0 if a response has been added since. */
  private long observedQueuedBytes;

  private long observationNanos;

  ServerConnection(
      RpcServer server,
      EventLoop eventLoop,
      Connection connection,
      AttachmentBudget attachmentBudget,
      AttachmentBudget reserveBudget) {
    this.server = server;
    this.eventLoop = eventLoop;
    this.connection = connection;
    this.attachmentBudget = attachmentBudget;
    this.reserveBudget = reserveBudget;
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    if (frame.getByte(frame.readerIndex()) == FrameType.EXPECT_CLUSTER) {
      checkCluster(frame.skipBytes(1).toString(UTF_8));
      return;
    }
    RpcFrame request = RpcFrame.decode(frame, FrameType.REQUEST);
    try {
      Call call = parseCall(request);
      if (isCongested() || call.hasAttachment()) {
        waitingCalls.add(call);
        startWaitingCalls();
      } else {
        startCall(call);
      }
    } catch (ChainFsException e) {
      if (isCongested()) {
        throw new IOException("the peer does not read its responses", e);
      }
      sendError(request.callId(), e);
    }
  }

  @Override
  public void onClosed(ChainFsException cause) {
    waitingCalls.clear();
    attachmentBudget.removeHolder(this);
    reserveBudget.removeHolder(this);
  }

  /** Returns the memory of the running calls' attachments and of the unsent responses. */
  long getHeldBytes() {
    return runningAttachmentBytes + connection.getQueuedBytes();
  }

  /** Closes the connection if it has sent nothing since a call at least the send timeout ago. */
  void closeIfStalled() {
    long queuedBytes = connection.getQueuedBytes();
    if (queuedBytes == 0 || queuedBytes != observedQueuedBytes) {
      observedQueuedBytes = queuedBytes;
      observationNanos = eventLoop.nanoTime();
    } else if (eventLoop.nanoTime() - observationNanos >= SEND_TIMEOUT.toNanos()) {
      connection.close();
    }
  }

  /** Refuses the connection of another cluster's client, in the same way as an invalid HELLO. */
  private void checkCluster(String expectedUuid) throws ChainFsException {
    try {
      PinnedNetwork.checkClusterUuid(expectedUuid, server.getClusterUuid());
    } catch (ChainFsException e) {
      RefusalFrames.sendRefusal(connection, e);
      throw e;
    }
  }

  private Call parseCall(RpcFrame request) throws ChainFsException {
    if (runningCallCount + waitingCalls.size() >= RpcFrame.MAX_PENDING_CALLS) {
      throw new ChainFsException(
          ErrorCode.OVERLOADED,
          RpcFrame.MAX_PENDING_CALLS + " calls are pending on this connection");
    }
    return server.getRegistration(request.code()).bindRequest(connection.getPeer(), request);
  }

  private boolean isCongested() {
    return connection.getQueuedBytes() > MAX_QUEUED_BYTES;
  }

  private void startWaitingCalls() {
    if (startingCalls) {
      return;
    }
    startingCalls = true;
    while (!waitingCalls.isEmpty() && runningAttachmentCallCount < MAX_RUNNING_ATTACHMENT_CALLS) {
      Call call = waitingCalls.element();
      if (isCongested() || (call.hasAttachment() && !tryAcquireMemory(call))) {
        schedulePoll();
        break;
      }
      pollMillis = 1;
      startCall(waitingCalls.remove());
    }
    startingCalls = false;
  }

  private boolean tryAcquireMemory(Call call) {
    return attachmentBudget.tryAcquire(this, call.attachmentBytes())
        || (call.mayUseReserve() && reserveBudget.tryAcquire(this, call.attachmentBytes()));
  }

  private void schedulePoll() {
    if (!pollScheduled) {
      pollScheduled = true;
      eventLoop.schedule(
          Duration.ofMillis(pollMillis),
          () -> {
            pollScheduled = false;
            startWaitingCalls();
          });
      pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
    }
  }

  private void startCall(Call call) {
    runningCallCount++;
    runningAttachmentBytes += call.attachmentBytes();
    runningAttachmentCallCount += call.hasAttachment() ? 1 : 0;
    try {
      server
          .startCall(call)
          .whenComplete(eventLoop.guardCallback((reply, error) -> finishCall(call, reply, error)));
    } catch (ChainFsException | RuntimeException e) {
      finishCall(call, null, e);
    }
  }

  private void finishCall(
      Call call, @Nullable RpcReply<? extends MessageLite> reply, @Nullable Throwable error) {
    runningCallCount--;
    runningAttachmentBytes -= call.attachmentBytes();
    runningAttachmentCallCount -= call.hasAttachment() ? 1 : 0;
    if (reply == null) {
      sendError(call.id(), ChainFsException.from(requireNonNull(error)));
    } else {
      sendResponse(call.id(), RpcFrame.STATUS_OK, reply.message(), reply.attachment());
      reply.attachment().release();
    }
    startWaitingCalls();
  }

  private void sendError(long callId, ChainFsException error) {
    if (error.getCode() == ErrorCode.INTERNAL) {
      LOG.error("RPC handler failed", error);
    }
    sendResponse(callId, RpcFrame.STATUS_ERROR, error.toResponse(), Unpooled.EMPTY_BUFFER);
  }

  private void sendResponse(long callId, int status, MessageLite message, ByteBuf attachment) {
    observedQueuedBytes = 0;
    int headerBytes = RpcFrame.getEncodedBytes(message);
    long frameBytes = (long) headerBytes + attachment.readableBytes();
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      sendError(
          callId,
          new ChainFsException(
              ErrorCode.LIMIT_EXCEEDED,
              "response with frameBytes=%d exceeds the limit of %d"
                  .formatted(frameBytes, Limits.MAX_FRAME_BYTES)));
    } else if (attachment.isReadable()) {
      ByteBuf header = Unpooled.wrappedBuffer(new byte[headerBytes]).clear();
      RpcFrame.encode(header, FrameType.RESPONSE, callId, status, message);
      connection.sendFrame(
          header, attachment, attachment.readerIndex(), attachment.readableBytes());
    } else {
      RpcFrame.encode(
          connection.appendFrame(headerBytes), FrameType.RESPONSE, callId, status, message);
    }
  }
}
