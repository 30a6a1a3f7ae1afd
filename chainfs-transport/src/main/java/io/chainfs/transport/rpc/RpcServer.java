package io.chainfs.transport.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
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

/** Dispatches requests to registered handlers. Confined to one event loop. */
public final class RpcServer {
  /** Serves one method. The returned future must complete on the event loop. */
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(PeerIdentity peer, Q request) throws ChainFsException;
  }

  /** A request that is parsed and authorized. */
  interface Invocation {
    CompletableFuture<? extends RpcReply<? extends MessageLite>> start() throws ChainFsException;
  }

  record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, Handler<Q, RpcReply<R>> handler, boolean hasAttachment) {

    Invocation bindRequest(PeerIdentity peer, RpcFrame frame) throws ChainFsException {
      if (!peer.role().includes(method.requiredRole())) {
        throw new ChainFsException(
            ErrorCode.PERMISSION_DENIED,
            "%s requires role=%s, but user=%s has role=%s"
                .formatted(method.name(), method.requiredRole(), peer.name(), peer.role()));
      }
      try {
        Q request = frame.parseMessage(method.requestParser());
        return () -> handler.handle(peer, request);
      } catch (InvalidProtocolBufferException e) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT, "malformed " + method.name() + " request", e);
      }
    }
  }

  private final EventLoop eventLoop;
  private final Map<Integer, Registration<?, ?>> registrations = new HashMap<>();

  public RpcServer(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    Handler<Q, RpcReply<R>> adapter =
        (peer, request) ->
            handler
                .handle(peer, request)
                .thenApply(response -> new RpcReply<>(response, Unpooled.EMPTY_BUFFER));
    addRegistration(new Registration<>(method, adapter, false));
  }

  /** The server releases the attachment of each reply. */
  public <Q extends MessageLite, R extends MessageLite> void registerWithAttachment(
      RpcMethod<Q, R> method, Handler<Q, RpcReply<R>> handler) {
    addRegistration(new Registration<>(method, handler, true));
  }

  /** Returns the handler of the REQUEST frames of an accepted connection. */
  public ConnectionHandler accept(Connection connection) {
    return new ServerConnection(this, eventLoop, connection);
  }

  Registration<?, ?> getRegistration(int methodId) throws ChainFsException {
    Registration<?, ?> registration = registrations.get(methodId);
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
