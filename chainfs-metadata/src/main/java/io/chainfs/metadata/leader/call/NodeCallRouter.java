package io.chainfs.metadata.leader.call;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.service.group.StorageCallRelay;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Calls a node directly, or through one of {@code memberAddresses} if it runs but is unreachable.
 */
public record NodeCallRouter(RpcClient rpcClient, Supplier<List<String>> memberAddresses) {
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      NodeView node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return node.isRunningButUnreachable()
            && StorageCallRelay.METHODS.contains(method)
            && !memberAddresses.get().isEmpty()
        ? new StorageCallRelay(rpcClient)
            .callNode(memberAddresses.get(), node.getAddress(), method, request, timeout)
        : rpcClient.call(node.getAddress(), method, request, timeout);
  }
}
