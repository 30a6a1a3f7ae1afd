package io.chainfs.transport.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Dispatches requests to registered handlers. Confined to one event loop, or to two as below. */
public final class RpcServer {
  /** Serves one method. The returned future must complete on the event loop. */
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(PeerIdentity peer, Q request) throws ChainFsException;
  }

  /** Learns the outcome of each call, also of one that is refused for its role. */
  public interface CallObserver {
    void onCallCompleted(
        PeerIdentity peer, RpcMethod<?, ?> method, MessageLite request, @Nullable Throwable error);
  }

  /** Runs the handler of a request that is parsed and authorized. */
  interface Invocation {
    CompletableFuture<? extends RpcReply<? extends MessageLite>> start() throws ChainFsException;
  }

  /** A received request. {@code attachmentBytes} is positive if the reply has an attachment. */
  record Call(long id, int attachmentBytes, boolean mayUseReserve, Invocation invocation) {
    boolean hasAttachment() {
      return attachmentBytes > 0;
    }
  }

  record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method,
      Handler<Q, RpcReply<R>> handler,
      ToIntFunction<Q> attachmentSizer,
      Predicate<Q> reserveFilter,
      @Nullable CallObserver observer) {
    Call bindRequest(PeerIdentity peer, RpcFrame frame) throws ChainFsException {

      try {
        Q request = frame.parseMessage(method.requestParser());
        checkRole(peer, request);
        return new Call(
            frame.callId(),
            attachmentSizer.applyAsInt(request),
            peer.role() == Role.NODE && reserveFilter.test(request),
            () -> invokeHandler(peer, request));
      } catch (InvalidProtocolBufferException e) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT, "malformed " + method.name() + " request", e);
      }
    }

    private void checkRole(PeerIdentity peer, Q request) throws ChainFsException {
      if (!peer.role().includes(method.requiredRole())) {
        ChainFsException denial =
            new ChainFsException(
                ErrorCode.PERMISSION_DENIED,
                "%s requires role=%s, but user=%s has role=%s"
                    .formatted(method.name(), method.requiredRole(), peer.name(), peer.role()));
        if (observer != null) {
          observer.onCallCompleted(peer, method, request, denial);
        }
        throw denial;
      }
    }

    private CompletableFuture<RpcReply<R>> invokeHandler(PeerIdentity peer, Q request)
        throws ChainFsException {
      CallObserver callObserver = observer;
      if (callObserver == null) {
        return handler.handle(peer, request);
      }
      try {
        return handler
            .handle(peer, request)
            .whenComplete(
                (reply, error) -> callObserver.onCallCompleted(peer, method, request, error));
      } catch (ChainFsException e) {
        callObserver.onCallCompleted(peer, method, request, e);
        throw e;
      }
    }
  }

  private final EventLoop eventLoop;
  private final AttachmentBudget attachmentBudget;
  private final AttachmentBudget reserveBudget;
  private final UnaryOperator<Invocation> dispatcher;
  private final Map<Integer, Registration<?, ?>> registrations = new HashMap<>();
  private @Nullable CallObserver observer;
  private Supplier<String> clusterUuid = () -> "";

  public RpcServer(EventLoop eventLoop) {
    this(eventLoop, Long.MAX_VALUE);
  }

  /** Calls wait while unsent attachments of all connections occupy {@code maxAttachmentBytes}. */
  public RpcServer(EventLoop eventLoop, long maxAttachmentBytes) {
    this(eventLoop, maxAttachmentBytes, /* reserveBytes= */ 0);
  }

  /** Keeps {@code reserveBytes} of {@code maxAttachmentBytes} for selected calls of other nodes. */
  public RpcServer(EventLoop eventLoop, long maxAttachmentBytes, long reserveBytes) {
    this.eventLoop = eventLoop;
    attachmentBudget = new AttachmentBudget(maxAttachmentBytes - reserveBytes);
    reserveBudget = new AttachmentBudget(reserveBytes);
    dispatcher = UnaryOperator.identity();
  }

  /**
   * Keeps sockets, encryption and message encoding off the handlers' loop. All registrations must
   * precede the first {@link #accept}, and the observer and the UUID's source must be thread-safe.
   */
  public RpcServer(EventLoop connectionLoop, EventLoop handlerLoop) {
    eventLoop = connectionLoop;
    attachmentBudget = new AttachmentBudget(Long.MAX_VALUE);
    reserveBudget = new AttachmentBudget(0);
    Executor requests = new TaskBatcher(connectionLoop, handlerLoop);
    Executor replies = new TaskBatcher(handlerLoop, connectionLoop);
    dispatcher = invocation -> () -> invokeOnHandlerLoop(invocation, requests, replies);
  }

  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    Handler<Q, RpcReply<R>> adapter =
        (peer, request) ->
            handler
                .handle(peer, request)
                .thenApply(response -> new RpcReply<>(response, Unpooled.EMPTY_BUFFER));
    addRegistration(new Registration<>(method, adapter, request -> 0, request -> false, observer));
  }

  /**
   * The server releases the attachment of each reply.
   *
   * @param attachmentSizer estimates the bytes of the attachment from the unvalidated request
   */
  public <Q extends MessageLite, R extends MessageLite> void registerWithAttachment(
      RpcMethod<Q, R> method, ToIntFunction<Q> attachmentSizer, Handler<Q, RpcReply<R>> handler) {
    registerWithAttachment(method, attachmentSizer, request -> false, handler);
  }

  /** A node's request that {@code reserveFilter} accepts may use the reserve instead of waiting. */
  public <Q extends MessageLite, R extends MessageLite> void registerWithAttachment(
      RpcMethod<Q, R> method,
      ToIntFunction<Q> attachmentSizer,
      Predicate<Q> reserveFilter,
      Handler<Q, RpcReply<R>> handler) {
    addRegistration(
        new Registration<>(
            method,
            handler,
            request -> Math.max(1, attachmentSizer.applyAsInt(request)),
            reserveFilter,
            observer));
  }

  /** Applies to the methods that are registered afterward. */
  public void setCallObserver(CallObserver observer) {
    this.observer = observer;
  }

  /** Sets the source of the cluster's UUID, which is empty while the server does not know it. */
  public void setClusterUuid(Supplier<String> clusterUuid) {
    this.clusterUuid = clusterUuid;
  }

  /** Returns the handler of the REQUEST frames of an accepted connection. */
  public ConnectionHandler accept(Connection connection) {
    return new ServerConnection(this, eventLoop, connection, attachmentBudget, reserveBudget);
  }

  CompletableFuture<? extends RpcReply<? extends MessageLite>> startCall(Call call)
      throws ChainFsException {
    return dispatcher.apply(call.invocation()).start();
  }

  private static CompletableFuture<RpcReply<? extends MessageLite>> invokeOnHandlerLoop(
      Invocation invocation, Executor requests, Executor replies) {
    CompletableFuture<RpcReply<? extends MessageLite>> result = new CompletableFuture<>();
    BiConsumer<@Nullable RpcReply<? extends MessageLite>, @Nullable Throwable> replier =
        (reply, error) ->
            replies.execute(
                error == null
                    ? () -> result.complete(reply)
                    : () -> result.completeExceptionally(error));
    requests.execute(
        () -> {
          try {
            invocation.start().whenComplete(replier);
          } catch (ChainFsException | RuntimeException e) {
            replier.accept(null, e);
          }
        });
    return result;
  }

  String getClusterUuid() {
    return clusterUuid.get();
  }

  Registration<?, ?> getRegistration(int methodId) throws ChainFsException {
    Registration<?, ?> registration = registrations.get(methodId);
    if (registration == null) {
      registration = registrations.get(methodId & ~RpcMethod.RELAY_FLAG);
    }
    if (registration == null) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "methodId=%d is unknown to this server; check the address and the version"
              .formatted(methodId));
    }
    return registration;
  }

  private void addRegistration(Registration<?, ?> registration) {
    if (registrations.putIfAbsent(registration.method().id(), registration) != null) {
      throw new IllegalStateException(
          "methodId=" + registration.method().id() + " is already registered");
    }
  }
}
