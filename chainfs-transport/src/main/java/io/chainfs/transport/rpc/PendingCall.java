package io.chainfs.transport.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An unanswered call with response type {@code R}, whose future has the value type {@code T}. */
final class PendingCall<R extends MessageLite, T> {
  interface Completer<R, T> {
    void complete(CompletableFuture<T> future, R message, ByteBuf attachment);
  }

  final CompletableFuture<T> future = new CompletableFuture<>();
  final Duration timeout;
  long sendNanos;
  long deadlineNanos;

  /** The server has started the call, at the latest at {@link #runningSinceNanos}. */
  boolean running;

  long runningSinceNanos;

  /** The timeout has passed, and {@link #deadlineNanos} is the end of the grace period. */
  boolean overdue;

  /** Whether the timeout restarts with each response that may have been queued ahead of its own. */
  boolean restartsTimeout;

  /** While true, the timeout restarts with each received part of such a response, or of its own. */
  BooleanSupplier restartsOnProgress = () -> false;

  private final RpcMethod<?, R> method;
  private final Completer<R, T> completer;

  PendingCall(RpcMethod<?, R> method, Duration timeout, Completer<R, T> completer) {
    this.method = method;
    this.timeout = timeout;
    this.completer = completer;
  }

  int getMethodId() {
    return method.id();
  }

  void complete(RpcFrame response, String address) {
    try {
      if (response.code() == RpcFrame.STATUS_OK) {
        completer.complete(
            future, response.parseMessage(method.responseParser()), response.attachment());
      } else {
        future.completeExceptionally(
            new ChainFsException(response.parseMessage(ErrorResponse.parser())));
      }
    } catch (InvalidProtocolBufferException e) {
      fail(ErrorCode.UNAVAILABLE, address, "malformed response: " + e.getMessage());
    }
  }

  void fail(ErrorCode code, String address, String reason) {
    fail(code, address, reason, null);
  }

  void fail(ErrorCode code, String address, String reason, @Nullable Throwable cause) {
    future.completeExceptionally(
        new ChainFsException(code, method.name() + " to " + address + " failed: " + reason, cause));
  }
}
