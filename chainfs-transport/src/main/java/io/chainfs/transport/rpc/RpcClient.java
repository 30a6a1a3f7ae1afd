package io.chainfs.transport.rpc;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.HostCache;
import io.chainfs.transport.Network;
import io.chainfs.transport.Revocations;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Calls servers over one connection per address and traffic class, opened on demand and closed when
 * idle. Confined to the network's event loop. A call is sent once and never retried.
 */
public final class RpcClient {
  private final Network network;
  private final Map<Endpoint, ClientConnection> currentConnections = new HashMap<>();
  private final Set<ClientConnection> openConnections = new LinkedHashSet<>();
  private boolean closed;

  private record Endpoint(String address, TrafficClass trafficClass) {}

  public RpcClient(Network network) {
    this.network = network;
  }

  public HostCache getHostCache() {
    return network.getHostCache();
  }

  public Optional<Revocations> findRevocations() {
    return network.findRevocations();
  }

  /** Fails with the server's error, {@code UNAVAILABLE}, {@code TIMEOUT} or {@code OVERLOADED}. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return send(
        new Endpoint(address, TrafficClass.LOW_LATENCY),
        request,
        new PendingCall<R, R>(
            method, timeout, (future, message, attachment) -> future.complete(message)));
  }

  /** Like {@link #call}. The caller releases the attachment, unless it cancels the future. */
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<RpcReply<R>> callWithAttachment(
          String address,
          TrafficClass trafficClass,
          RpcMethod<Q, R> method,
          Q request,
          Duration timeout) {
    return send(
        new Endpoint(address, trafficClass),
        request,
        new PendingCall<R, RpcReply<R>>(method, timeout, RpcClient::completeWithAttachment));
  }

  /**
   * Like {@link #callWithAttachment}, but {@code timeout} restarts with each response that may have
   * been queued ahead of this one on the connection.
   */
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<RpcReply<R>> callWithInactivityTimeout(
          String address,
          TrafficClass trafficClass,
          RpcMethod<Q, R> method,
          Q request,
          Duration timeout) {
    var call = new PendingCall<R, RpcReply<R>>(method, timeout, RpcClient::completeWithAttachment);
    call.restartsTimeout = true;
    return send(new Endpoint(address, trafficClass), request, call);
  }

  /**
   * Like {@link #callWithInactivityTimeout}, but a part of a response also restarts {@code
   * timeout}, so no link is too slow. The restarts end once {@code responseNeeded} returns false,
   * or later responses show that the server has run the call for longer than {@code timeout}.
   */
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<RpcReply<R>> callWithProgressTimeout(
          String address,
          TrafficClass trafficClass,
          RpcMethod<Q, R> method,
          Q request,
          Duration timeout,
          BooleanSupplier responseNeeded) {
    var call = new PendingCall<R, RpcReply<R>>(method, timeout, RpcClient::completeWithAttachment);
    call.restartsOnProgress = responseNeeded;
    return send(new Endpoint(address, trafficClass), request, call);
  }

  /** Extends the idle timeout of the current low-latency connection to {@code address}, if any. */
  public void setIdleExtension(String address, Duration extension) {
    ClientConnection connection =
        currentConnections.get(new Endpoint(address, TrafficClass.LOW_LATENCY));
    if (connection != null) {
      connection.setIdleExtension(extension);
    }
  }

  /** Fails all pending and later calls with {@code UNAVAILABLE}. */
  public void close() {
    closed = true;
    List.copyOf(openConnections).forEach(ClientConnection::close);
  }

  private <T> CompletableFuture<T> send(
      Endpoint endpoint, MessageLite request, PendingCall<?, T> call) {
    int frameBytes = RpcFrame.getEncodedBytes(request);
    if (closed) {
      call.fail(ErrorCode.UNAVAILABLE, endpoint.address(), "the client is closed");
    } else if (frameBytes > Limits.MAX_FRAME_BYTES) {
      call.fail(
          ErrorCode.LIMIT_EXCEEDED,
          endpoint.address(),
          "frameBytes=%d exceeds the limit of %d".formatted(frameBytes, Limits.MAX_FRAME_BYTES));
    } else {
      getConnection(endpoint).send(request, call);
    }
    return call.future;
  }

  private ClientConnection getConnection(Endpoint endpoint) {
    ClientConnection connection = currentConnections.get(endpoint);
    if (connection == null || !connection.acceptsCalls()) {
      connection =
          new ClientConnection(
              network,
              endpoint.address(),
              endpoint.trafficClass(),
              closedConnection -> {
                currentConnections.remove(endpoint, closedConnection);
                openConnections.remove(closedConnection);
              });
      currentConnections.put(endpoint, connection);
      openConnections.add(connection);
    }
    return connection;
  }

  private static <R> void completeWithAttachment(
      CompletableFuture<RpcReply<R>> future, R message, ByteBuf attachment) {
    ByteBuf retained = attachment.retainedSlice();
    if (!future.complete(new RpcReply<>(message, retained))) {
      retained.release();
    }
  }
}
