package io.chainfs.metadata.service.group;

import io.chainfs.metadata.message.NodeAddresses;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds the storage nodes that this member reaches. */
public final class NodeProber {
  static final int MAX_NODE_COUNT = 16;
  static final Duration PROBE_TIMEOUT = Duration.ofMillis(400);

  /** An answer after {@link #PROBE_TIMEOUT} still shows that the node is only slow. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final RpcClient rpcClient;

  public NodeProber(EventLoop loop, RpcClient rpcClient) {
    this.loop = loop;
    this.rpcClient = rpcClient;
  }

  /** Serves {@link ServiceMethods#PROBE_NODES}, for registered nodes only. */
  public CompletableFuture<NodeAddresses> listReachableNodes(
      NodeAddresses request, List<String> registeredAddresses) {
    Set<String> reached = new TreeSet<>();
    return probeNodes(
            request.getAddressesList().stream()
                .limit(MAX_NODE_COUNT)
                .filter(registeredAddresses::contains)
                .toList(),
            reached)
        .thenApply(unused -> NodeAddresses.newBuilder().addAllAddresses(reached).build());
  }

  /** Adds the nodes that answer to {@code reached}, also after the result has completed. */
  CompletableFuture<Void> probeNodes(List<String> addresses, Set<String> reached) {
    CompletableFuture<Void> finished =
        CompletableFuture.allOf(
            addresses.stream()
                .map(address -> probeNode(address, reached))
                .toArray(CompletableFuture<?>[]::new));
    EventLoop.Timer timer = loop.schedule(PROBE_TIMEOUT, () -> finished.complete(null));
    return finished.thenRun(timer::cancel);
  }

  private CompletableFuture<?> probeNode(String address, Set<String> reached) {
    return rpcClient
        .call(
            address, StorageMethods.GET_WITNESSED_HISTORY, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .handle((history, error) -> error == null && reached.add(address));
  }
}
