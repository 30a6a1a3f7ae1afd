package io.chainfs.metadata.leader.call;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.CopyReplicaResponse;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SurveyNodeRequest;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends commands to storage nodes. A call fails as soon as its node is found unreachable or reports
 * a hung disk, so a long timeout does not make the caller wait for a frozen node.
 */
public final class NodeClient implements NodeListener<NodeView> {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_HISTORY_RETRY_COUNT = 3;

  private static final Duration COPY_POLL_INTERVAL = Duration.ofSeconds(1);

  /** A node of 0.4.0 answers only at the end of a copy, however long its rate limit makes that. */
  private static final Duration UNREPORTED_COPY_TIMEOUT = Duration.ofHours(1);

  /** The reads of a verification yield to all other work of their disk. */
  private static final long MIN_VERIFIED_BYTES_PER_SECOND = 32 << 10;

  private final JobRuntime runtime;
  private final NodeCallRouter router;
  private final LongConsumer suspicionHandler;

  /** By storage ID and call number. */
  private final Map<Long, Map<Long, CompletableFuture<?>>> pendingCalls = new HashMap<>();

  private long callCount;

  public NodeClient(JobRuntime runtime, NodeSet<?> nodes, LongConsumer suspicionHandler) {
    this(runtime, nodes, suspicionHandler, List::of);
  }

  /**
   * @param suspicionHandler takes the storage ID of a node that has not answered
   * @param memberAddresses the metadata members that may relay a call
   */
  public NodeClient(
      JobRuntime runtime,
      NodeSet<?> nodes,
      LongConsumer suspicionHandler,
      Supplier<List<String>> memberAddresses) {
    router = new NodeCallRouter(runtime.getContext().getRpcClient(), memberAddresses);
    this.runtime = runtime;
    this.suspicionHandler = suspicionHandler;
    nodes.addListener(this);
  }

  /** Unlike a command, a failed query raises no suspicion. */
  public CompletableFuture<ReplicaLength> queryLength(
      Node node, GetReplicaLengthRequest request, Duration timeout) {
    return router.callNode(node, StorageMethods.GET_REPLICA_LENGTH, request, timeout);
  }

  public CompletableFuture<ReplicaLength> fenceReplica(
      NodeView node, FenceReplicaRequest.Builder request) {
    return callNode(
        node,
        StorageMethods.FENCE_REPLICA,
        request.setAuthority(createAuthority(node)).build(),
        COMMAND_TIMEOUT);
  }

  /**
   * Polls a copy until it is durable.
   *
   * @param abandonmentCheck receives each report, and fails the call with {@code TIMEOUT} if true
   */
  public CompletableFuture<Void> copyReplica(
      NodeView node,
      CopyReplicaRequest.Builder request,
      Predicate<CopyReplicaResponse> abandonmentCheck) {
    List<ReplicaLocation> sources = runtime.getHostCache().addHints(request.getSourcesList());
    request
        .clearSources()
        .addAllSources(sources)
        .setWaitMillis((int) COPY_POLL_INTERVAL.toMillis());
    CompletableFuture<Void> result = new CompletableFuture<>();
    pollCopy(node, request, abandonmentCheck, result);
    return result;
  }

  private void pollCopy(
      NodeView node,
      CopyReplicaRequest.Builder request,
      Predicate<CopyReplicaResponse> abandonmentCheck,
      CompletableFuture<Void> result) {
    Duration timeout =
        FeatureLevel.of(runtime.getView().getSummary()).reportsCopyProgress()
            ? COMMAND_TIMEOUT.multipliedBy(2)
            : UNREPORTED_COPY_TIMEOUT;
    runtime.handleResult(
        callNode(
            node,
            StorageMethods.COPY_REPLICA,
            request.setAuthority(createAuthority(node)).build(),
            timeout),
        report -> {
          if (!report.getRunning()) {
            result.complete(null);
          } else if (abandonmentCheck.test(report)) {
            result.completeExceptionally(
                new ChainFsException(
                    ErrorCode.TIMEOUT,
                    "the copy to %s is abandoned at copiedLength=%d of length=%d"
                        .formatted(node, report.getCopiedLength(), request.getLength())));
          } else {
            pollCopy(node, request, abandonmentCheck, result);
          }
        },
        result::completeExceptionally);
  }

  public CompletableFuture<ListReplicasResponse> listReplicas(
      NodeView node, ListReplicasRequest.Builder request) {
    return listReplicas(node, request, request.getVerifiedSuffixBytes());
  }

  /** The timeout allows the node to read {@code readBytes}. */
  public CompletableFuture<ListReplicasResponse> listReplicas(
      NodeView node, ListReplicasRequest.Builder request, long readBytes) {
    return callNode(
        node,
        StorageMethods.LIST_REPLICAS,
        request.setAuthority(createAuthority(node)).build(),
        COMMAND_TIMEOUT.plusSeconds(readBytes / MIN_VERIFIED_BYTES_PER_SECOND));
  }

  public CompletableFuture<SurveyNodeResponse> surveyNode(
      NodeView node, SurveyNodeRequest request) {
    return callNode(node, StorageMethods.SURVEY_NODE, request, SURVEY_TIMEOUT)
        .thenCompose(
            response ->
                response.getHistory().getStorageId() == node.getStorageId()
                    ? CompletableFuture.completedFuture(response)
                    : CompletableFuture.failedFuture(
                        new ChainFsException(
                            ErrorCode.UNAVAILABLE, "another node answers in place of " + node)));
  }

  public CompletableFuture<Empty> updateReplicas(
      NodeView node, UpdateReplicasRequest.Builder request) {
    return callInHistory(
        node,
        StorageMethods.UPDATE_REPLICAS,
        authority -> request.setAuthority(authority).build(),
        MAX_HISTORY_RETRY_COUNT);
  }

  public CompletableFuture<FollowReplicaResponse> followReplica(
      NodeView node, FollowReplicaRequest.Builder request) {
    List<ReplicaLocation> sources = runtime.getHostCache().addHints(request.getSourcesList());
    request.clearSources().addAllSources(sources);
    return callInHistory(
        node,
        StorageMethods.FOLLOW_REPLICA,
        authority -> request.setAuthority(authority).build(),
        MAX_HISTORY_RETRY_COUNT);
  }

  @Override
  public void onNodeUpdated(NodeView node) {
    if (!node.isReachable()) {
      failCalls(node, "is unreachable");
    } else if (node.hasHungDisk()) {
      failCalls(node, "has a hung disk");
    }
  }

  @Override
  public void onNodeRegistered(NodeView node) {
    failCalls(node, "has restarted");
  }

  @Override
  public void onNodeRemoved(NodeView node) {
    failCalls(node, "was removed");
  }

  /**
   * A heartbeat response with a later log index may overtake the request, which is then refused.
   */
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callInHistory(
      NodeView node,
      RpcMethod<Q, R> method,
      Function<Authority, Q> requestFactory,
      int retryCount) {
    return callNode(node, method, requestFactory.apply(createAuthority(node)), COMMAND_TIMEOUT)
        .exceptionallyCompose(
            error ->
                retryCount > 0 && ChainFsException.from(error).getCode() == ErrorCode.STALE_HISTORY
                    ? callInHistory(node, method, requestFactory, retryCount - 1)
                    : CompletableFuture.failedFuture(error));
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      NodeView node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    // Such a node may belong to the running group whose backup this state was restored from.
    if (NodeTable.needsRegistration(node.getRecord())) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.UNAVAILABLE, node + " has not registered since the restore"));
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    Map<Long, CompletableFuture<?>> calls =
        pendingCalls.computeIfAbsent(node.getStorageId(), unused -> new LinkedHashMap<>());
    long callNumber = callCount++;
    calls.put(callNumber, result);
    runtime.handleResult(
        router.callNode(node, method, request, timeout),
        response -> {
          calls.remove(callNumber);
          result.complete(response);
        },
        error -> {
          if (calls.remove(callNumber) != null
              && (error.getCode() == ErrorCode.UNAVAILABLE
                  || error.getCode() == ErrorCode.TIMEOUT)) {
            suspicionHandler.accept(node.getStorageId());
          }
          result.completeExceptionally(error);
        });
    return result;
  }

  private void failCalls(NodeView node, String reason) {
    Map<Long, CompletableFuture<?>> calls = pendingCalls.remove(node.getStorageId());
    if (calls != null) {
      ChainFsException error = new ChainFsException(ErrorCode.UNAVAILABLE, node + " " + reason);
      calls.values().forEach(call -> call.completeExceptionally(error));
      calls.clear();
    }
  }

  private Authority createAuthority(NodeView node) {
    return runtime.getContext().createAuthority(node.getStorageId());
  }
}
