package io.chainfs.cli.cluster;

import com.google.protobuf.MessageLite;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Polling;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AcceptDirectoriesRequest;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListNodesResponse;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the nodes of a local cluster for their state, with blocking calls. */
final class ClusterProbe implements AutoCloseable, WritabilityCheck.Leader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterProbe.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CHANGE_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ACCEPTANCE_ATTEMPTS = 30;
  private static final Duration WRITABLE_TIMEOUT = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final NettyTransport transport;
  private final EventLoop eventLoop;
  private final RpcClient rpcClient;

  ClusterProbe(LocalCluster cluster) {
    this.cluster = cluster;
    transport = NettyTransport.create("probe", 1, error -> LOGGER.error("Probe failed", error));
    Network network = transport.createNetwork(cluster.getNodes().get(0).getSettings());
    eventLoop = network.getEventLoop();
    rpcClient = new RpcClient(network);
  }

  /** Returns the member that claims leadership in the highest term. */
  Optional<LocalNode> findLeader(List<LocalNode> members) {
    List<Map.Entry<LocalNode, CompletableFuture<MemberStatus>>> calls =
        members.stream().map(member -> Map.entry(member, getMemberStatus(member))).toList();
    return calls.stream()
        .filter(call -> call.getValue().join().getLeader())
        .max(Comparator.comparingLong(call -> call.getValue().join().getTerm()))
        .map(Map.Entry::getKey);
  }

  void awaitListening(LocalNode node) throws IOException {
    awaitNode(node, List.of(), "listening", () -> isListening(node));
  }

  /**
   * Fails early if {@code node} or one of its {@code dependencies} exits, or if its directories
   * have changed. Only a move of the cluster's directory is accepted without an operator.
   */
  void awaitReady(LocalNode node, List<LocalNode> dependencies) throws IOException {
    awaitReady(node, dependencies, change -> change.getDirectoryChange().getMoved());
  }

  void awaitReady(LocalNode node, List<LocalNode> dependencies, Predicate<NodeInfo> isAcceptable)
      throws IOException {
    awaitNode(node, dependencies, "listening", () -> isListening(node));
    int[] attemptCount = {0};
    awaitNode(
        node,
        dependencies,
        "ready",
        () -> {
          if (Polling.waitUntil(CHANGE_CHECK_INTERVAL, () -> isReady(node))) {
            return true;
          }
          Optional<NodeInfo> change = findChange(node);
          if (change.isPresent()) {
            // The leader refuses until other holders of the node's blocks have started.
            if (!isAcceptable.test(change.get()) || ++attemptCount[0] > MAX_ACCEPTANCE_ATTEMPTS) {
              throw new ChangedNodeException(node, change.get(), cluster.getUri());
            }
            callLeader(
                AdminMethods.ACCEPT_DIRECTORIES,
                AcceptDirectoriesRequest.newBuilder()
                    .setChangeId(change.get().getDirectoryChange().getChangeId())
                    .build());
          }
          return false;
        });
  }

  private Optional<NodeInfo> findChange(LocalNode node) {
    return listNodes().stream()
        .flatMap(List::stream)
        .filter(info -> info.hasDirectoryChange() && info.getAddress().equals(node.getAddress()))
        .findFirst();
  }

  @Override
  public Optional<List<NodeInfo>> listNodes() {
    List<NodeInfo> nodes = new ArrayList<>();
    ListNodesRequest.Builder request = ListNodesRequest.newBuilder();
    while (true) {
      Optional<ListNodesResponse> page = callLeader(AdminMethods.LIST_NODES, request.build());
      if (page.isEmpty()) {
        return Optional.empty();
      }
      nodes.addAll(page.get().getNodesList());
      if (!page.get().getHasMore()) {
        return Optional.of(nodes);
      }
      request.setStartAfterStorageId(nodes.get(nodes.size() - 1).getStorageId());
    }
  }

  void awaitWritable() throws IOException {
    new WritabilityCheck(this, cluster.getUri(), WRITABLE_TIMEOUT, START_TIMEOUT)
        .awaitWritableNodes(cluster.getNodes(ServerRole.STORAGE).size());
  }

  @Override
  public void close() {
    transport.close();
  }

  private static void awaitNode(
      LocalNode node, List<LocalNode> dependencies, String state, Polling.Condition condition)
      throws IOException {
    Polling.Condition guardedCondition =
        () -> {
          node.checkRunning();
          for (LocalNode dependency : dependencies) {
            dependency.checkRunning();
          }
          return condition.isSatisfied();
        };
    if (!Polling.waitUntil(START_TIMEOUT, guardedCondition)) {
      throw new IOException(
          "%s is not %s after %d s; see %s"
              .formatted(node, state, START_TIMEOUT.toSeconds(), node.getLogFile()));
    }
  }

  private boolean isListening(LocalNode node) {
    return isAnswered(
        node.getRole() == ServerRole.METADATA
            ? call(node, GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance())
            : call(node, StorageMethods.PING, Empty.getDefaultInstance()));
  }

  /** Asks all storage nodes at once, because each first answer takes a cold JVM a while. */
  List<LocalNode> listUnreadyNodes(List<LocalNode> nodes) {
    Map<LocalNode, CompletableFuture<?>> readsByNode = new HashMap<>();
    nodes.stream()
        .filter(node -> node.getRole() == ServerRole.STORAGE)
        .forEach(node -> readsByNode.put(node, startRead(node)));
    return nodes.stream()
        .filter(node -> !readsByNode.containsKey(node) || !isAnswered(readsByNode.get(node)))
        .toList();
  }

  private boolean isReady(LocalNode node) {
    if (node.getRole() == ServerRole.METADATA) {
      MemberStatus status = getMemberStatus(node).join();
      return status.getVoting() && !status.getLeaderAddress().isEmpty();
    }
    return isAnswered(startRead(node));
  }

  /** Until it has registered, a storage node refuses every read with UNAVAILABLE. */
  private CompletableFuture<?> startRead(LocalNode node) {
    return call(node, StorageMethods.READ_REPLICA, ReadReplicaRequest.getDefaultInstance());
  }

  @Override
  public Optional<Integer> countWritableNodes() {
    return callLeader(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance())
        .map(ClusterSummary::getWritableNodeCount);
  }

  /** Yields no response without a leader, or after an error. */
  private <Q extends MessageLite, R extends MessageLite> Optional<R> callLeader(
      RpcMethod<Q, R> method, Q request) {
    return findLeader(cluster.getNodes(ServerRole.METADATA))
        .flatMap(
            leader ->
                call(leader, method, request)
                    .thenApply(Optional::of)
                    .exceptionally(error -> Optional.empty())
                    .join());
  }

  /** Yields the default status if the member does not answer. */
  private CompletableFuture<MemberStatus> getMemberStatus(LocalNode member) {
    return call(member, GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance())
        .exceptionally(error -> MemberStatus.getDefaultInstance());
  }

  private static boolean isAnswered(CompletableFuture<?> call) {
    return call.handle((response, error) -> error == null || !isUnavailable(error)).join();
  }

  private static boolean isUnavailable(Throwable error) {
    ErrorCode code = ChainFsException.from(error).getCode();
    return code == ErrorCode.UNAVAILABLE || code == ErrorCode.TIMEOUT;
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      LocalNode node, RpcMethod<Q, R> method, Q request) {
    String address = node.getSettings().get(TransportSettings.LISTEN_ADDRESS);
    return CompletableFuture.supplyAsync(
            () -> rpcClient.call(address, method, request, CALL_TIMEOUT), eventLoop)
        .thenCompose(Function.identity());
  }
}
