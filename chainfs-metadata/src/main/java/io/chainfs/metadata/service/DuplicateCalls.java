package io.chainfs.metadata.service;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcServer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a resent call the result of its pending attempt. Callers resend all their calls when a busy
 * leader is late with a ping, and executing the copies would keep it busy. See
 * journal/cluster-restart.md.
 */
final class DuplicateCalls<Q extends MessageLite, R extends MessageLite>
    implements RpcServer.Handler<Q, R> {
  /**
   * The methods that arrive in bursts, and whose request identifies one call by a call ID or a boot
   * ID. Equal queries are separate calls, and must not share an earlier result.
   */
  private static final Set<RpcMethod<?, ?>> METHODS =
      Set.of(
          NamespaceMethods.CREATE,
          NamespaceMethods.ALLOCATE_PIPELINE,
          NamespaceMethods.COMMIT,
          MembershipMethods.REGISTER_NODE);

  private record Call(String user, Role role, MessageLite request) {}

  private final RpcServer.Handler<Q, R> handler;
  private final Map<Call, CompletableFuture<R>> pendingResults = new HashMap<>();

  private DuplicateCalls(RpcServer.Handler<Q, R> handler) {
    this.handler = handler;
  }

  static <Q extends MessageLite, R extends MessageLite> RpcServer.Handler<Q, R> wrapHandler(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    return METHODS.contains(method) ? new DuplicateCalls<>(handler) : handler;
  }

  @Override
  public CompletableFuture<R> handle(PeerIdentity peer, Q request) throws ChainFsException {
    Call call = new Call(peer.name(), peer.role(), request);
    CompletableFuture<R> pending = pendingResults.get(call);
    if (pending != null) {
      return pending;
    }
    CompletableFuture<R> result = handler.handle(peer, request);
    pendingResults.put(call, result);
    result.whenComplete((response, error) -> pendingResults.remove(call));
    return result;
  }
}
