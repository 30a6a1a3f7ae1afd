package io.chainfs.transport.rpc;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls on one outgoing connection. One timer serves all their timeouts and the idle check. */
final class ClientConnection implements ConnectionHandler {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  /** After this long without a response, a timeout moves later calls to a new connection. */
  private static final long UNRESPONSIVE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long TIMER_RESOLUTION_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_GRACE_NANOS = Duration.ofMillis(200).toNanos();

  private final EventLoop eventLoop;
  private final String address;
  private final Consumer<ClientConnection> closeListener;
  private final Connection connection;
  private final Map<Long, PendingCall<?, ?>> pendingCalls = new LinkedHashMap<>();
  private long nextCallId = 1;
  private long lastActivityNanos;
  private long lastResponseNanos;
  private long lastReceiveNanos;
  private long maxAnsweredCallId;

  /** The latest call whose attachment has arrived. The server starts such calls in order. */
  private long maxAttachmentCallId;

  private long maxAttachmentSendNanos;
  private long idleExtensionNanos;
  private boolean awaitingResponse;
  private long awaitingSinceNanos;
  private boolean retired;
  private EventLoop.@Nullable Timer timer;
  private long timerDeadlineNanos;

  ClientConnection(
      Network network,
      String address,
      TrafficClass trafficClass,
      Consumer<ClientConnection> closeListener) {
    this.eventLoop = network.getEventLoop();
    this.address = address;
    this.closeListener = closeListener;
    this.lastResponseNanos = eventLoop.nanoTime();
    this.lastReceiveNanos = lastResponseNanos;
    this.connection = network.connect(address, trafficClass, this);
  }

  boolean acceptsCalls() {
    return !isRetired() && connection.isOpen();
  }

  void send(MessageLite request, PendingCall<?, ?> call) {
    if (pendingCalls.size() >= RpcFrame.MAX_PENDING_CALLS) {
      call.fail(ErrorCode.OVERLOADED, address, pendingCalls.size() + " calls are pending");
      return;
    }
    long nowNanos = eventLoop.nanoTime();
    lastActivityNanos = nowNanos;
    if (!awaitingResponse) {
      awaitingResponse = true;
      awaitingSinceNanos = nowNanos;
    }
    long callId = nextCallId++;
    call.sendNanos = nowNanos;
    call.deadlineNanos = nowNanos + call.timeout.toNanos();
    pendingCalls.put(callId, call);
    RpcFrame.encode(
        connection.appendFrame(RpcFrame.getEncodedBytes(request)),
        FrameType.REQUEST,
        callId,
        call.getMethodId(),
        request);
    scheduleTimer(nowNanos, Math.min(call.timeout.toNanos(), IDLE_TIMEOUT_NANOS));
  }

  void setIdleExtension(Duration extension) {
    idleExtensionNanos = extension.toNanos();
  }

  void close() {
    connection.close();
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    RpcFrame response = RpcFrame.decode(frame, FrameType.RESPONSE);
    lastActivityNanos = eventLoop.nanoTime();
    lastResponseNanos = lastActivityNanos;
    lastReceiveNanos = lastActivityNanos;
    maxAnsweredCallId = Math.max(maxAnsweredCallId, response.callId());
    PendingCall<?, ?> call = pendingCalls.remove(response.callId());
    awaitingResponse = !pendingCalls.isEmpty();
    awaitingSinceNanos = lastActivityNanos;
    if (call != null) {
      if (response.callId() > maxAttachmentCallId && response.attachment().isReadable()) {
        maxAttachmentCallId = response.callId();
        maxAttachmentSendNanos = call.sendNanos;
      }
      call.complete(response, address);
    }
  }

  @Override
  public void onPartialFrame() {
    lastReceiveNanos = eventLoop.nanoTime();
  }

  @Override
  public void onClosed(ChainFsException cause) {
    retired = true;
    if (timer != null) {
      timer.cancel();
    }
    closeListener.accept(this);
    List<PendingCall<?, ?>> failedCalls = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    failedCalls.forEach(
        call ->
            call.fail(cause.getCode(), address, cause.toResponse().getMessage(), cause.getCause()));
  }

  /**
   * Responses arrive in the order of completion. If the call is overtaken by one that was sent a
   * whole timeout after it began to run, the server has exceeded the timeout, on any link.
   */
  private void checkProgress(long callId, PendingCall<?, ?> call, long nowNanos) {
    if (!call.running && callId < maxAttachmentCallId) {
      call.running = true;
      call.runningSinceNanos = nowNanos;
    }
    if (!call.running || maxAttachmentSendNanos - call.runningSinceNanos < call.timeout.toNanos()) {
      // An overtaken response is queued only while bytes keep arriving.
      long silenceNanos =
          call.running
              ? Math.min(UNRESPONSIVE_NANOS, call.timeout.toNanos())
              : call.timeout.toNanos();
      extendDeadline(callId, call, lastReceiveNanos + silenceNanos);
    } else if (!call.overdue) {
      call.deadlineNanos = nowNanos;
    }
  }

  /** The responses to the calls that a server runs concurrently are queued in any order. */
  private void extendDeadline(long callId, PendingCall<?, ?> call, long deadlineNanos) {
    if (maxAnsweredCallId < callId + ServerConnection.MAX_RUNNING_ATTACHMENT_CALLS
        && deadlineNanos - call.deadlineNanos > 0) {
      call.deadlineNanos = deadlineNanos;
      call.overdue = false;
    }
  }

  /** A retired connection finishes its pending calls, and then closes. */
  private boolean isRetired() {
    return retired || connection.isCertificateReplaced();
  }

  private void scheduleTimer(long nowNanos, long delayNanos) {
    if (timer != null) {
      if (timerDeadlineNanos - nowNanos <= delayNanos) {
        return;
      }
      timer.cancel();
    }
    timerDeadlineNanos = nowNanos + delayNanos;
    timer = eventLoop.schedule(Duration.ofNanos(delayNanos), this::checkDeadlines);
  }

  /**
   * A call expires in two steps with a poll of the sockets in between, because its response may
   * have arrived while this process was paused. A late timer extends that grace period.
   */
  private void checkDeadlines() {
    timer = null;
    long nowNanos = eventLoop.nanoTime();
    long graceNanos = Math.min(nowNanos - timerDeadlineNanos, MAX_GRACE_NANOS);
    long nextDelayNanos = IDLE_TIMEOUT_NANOS;
    List<PendingCall<?, ?>> expiredCalls = new ArrayList<>();
    for (var calls = pendingCalls.entrySet().iterator(); calls.hasNext(); ) {
      var entry = calls.next();
      PendingCall<?, ?> call = entry.getValue();
      if (call.restartsTimeout) {
        extendDeadline(entry.getKey(), call, lastResponseNanos + call.timeout.toNanos());
      } else if (call.restartsOnProgress.getAsBoolean()) {
        checkProgress(entry.getKey(), call, nowNanos);
      }
      if (call.deadlineNanos - nowNanos <= 0) {
        if (call.overdue) {
          calls.remove();
          expiredCalls.add(call);
          continue;
        }
        call.overdue = true;
        call.deadlineNanos = nowNanos + graceNanos;
      }
      nextDelayNanos = Math.min(nextDelayNanos, call.deadlineNanos - nowNanos);
    }
    // TCP's retransmission backoff would keep this connection stalled long after a partition ends.
    retired |= !expiredCalls.isEmpty() && nowNanos - awaitingSinceNanos >= UNRESPONSIVE_NANOS;
    if (pendingCalls.isEmpty()) {
      nextDelayNanos =
          Math.min(
              nextDelayNanos,
              lastActivityNanos + IDLE_TIMEOUT_NANOS + idleExtensionNanos - nowNanos);
    }
    if (pendingCalls.isEmpty() && (isRetired() || nextDelayNanos <= 0)) {
      close();
    } else {
      scheduleTimer(nowNanos, Math.max(nextDelayNanos, TIMER_RESOLUTION_NANOS));
    }
    for (PendingCall<?, ?> call : expiredCalls) {
      call.fail(
          ErrorCode.TIMEOUT, address, "no response within " + call.timeout.toMillis() + " ms");
    }
  }
}
