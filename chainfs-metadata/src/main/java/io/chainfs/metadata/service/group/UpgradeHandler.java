package io.chainfs.metadata.service.group;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.metadata.service.context.LeadershipContext;
import io.chainfs.metadata.service.runtime.FeatureSet;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.protocol.message.UpgradeStatus;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reports the servers' feature levels, and commits a level once all of them support it. */
public final class UpgradeHandler {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private final LeadershipContext context;
  private final FeatureSet features;

  public UpgradeHandler(LeadershipContext context, FeatureSet features) {
    this.context = context;
    this.features = features;
  }

  public CompletableFuture<UpgradeStatus> handleUpgrade(UpgradeRequest request) {
    return queryServers()
        .thenCompose(
            servers ->
                (request.getFinalize()
                        ? finalizeUpgrade(request, servers)
                        : context.awaitReadBarrier(RequestClass.MEMBERSHIP))
                    .thenApply(
                        unused ->
                            UpgradeStatus.newBuilder()
                                .setCommittedLevel(
                                    features.getLevel(context.getView().getSummary()))
                                .addAllServers(servers)
                                .build()));
  }

  private CompletableFuture<Void> finalizeUpgrade(
      UpgradeRequest request, List<ServerLevel> servers) {
    int level =
        servers.stream()
            .mapToInt(ServerLevel::getFeatureLevel)
            .reduce(features.levels().max(), Math::max);
    for (ServerLevel server : servers) {
      boolean unreachable = server.getFeatureLevel() == 0;
      boolean skipped =
          unreachable && !server.getMetadataMember() && request.getSkipUnreachableNodes();
      if (server.getFeatureLevel() < level && !skipped) {
        return CompletableFuture.failedFuture(
            new ChainFsException(
                ErrorCode.UNSUPPORTED_VERSION,
                "cannot finalize featureLevel=%d: %s %s"
                    .formatted(
                        level,
                        server.getAddress(),
                        unreachable
                            ? "does not answer"
                            : "supports only featureLevel=" + server.getFeatureLevel())));
      }
    }
    List<String> queriedAddresses = servers.stream().map(ServerLevel::getAddress).toList();
    if (!queriedAddresses.containsAll(listMetadataAddresses())) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.UNAVAILABLE,
              "cannot finalize featureLevel=%d: a member was added during the query of the servers"
                  .formatted(level)));
    }
    return context.commitFeatureLevel(level);
  }

  /** Reads the joiners first, because another thread turns them into members. */
  private Set<String> listMetadataAddresses() {
    List<String> joinerAddresses = context.getJoinerAddresses();
    Set<String> addresses = new LinkedHashSet<>(context.getMemberAddresses());
    addresses.addAll(joinerAddresses);
    return addresses;
  }

  private CompletableFuture<List<ServerLevel>> queryServers() {
    RpcClient client = context.getRpcClient();
    Empty empty = Empty.getDefaultInstance();
    List<CompletableFuture<ServerLevel>> calls = new ArrayList<>();
    for (String address : listMetadataAddresses()) {
      calls.add(
          describeServer(
              address,
              true,
              client
                  .call(address, ServiceMethods.GET_FEATURE_LEVEL, empty, QUERY_TIMEOUT)
                  .thenApply(ServerLevel::getFeatureLevel)));
    }
    for (String address :
        context.getView().getNodes().stream()
            .filter(node -> !isStoppedAfterDecommission(node))
            .map(NodeRecord::getAddress)
            .distinct()
            .sorted()
            .toList()) {
      calls.add(
          describeServer(
              address,
              false,
              client
                  .call(address, StorageMethods.GET_WITNESSED_HISTORY, empty, QUERY_TIMEOUT)
                  .thenApply(Authority::getFeatureLevel)));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> calls.stream().map(CompletableFuture::join).toList());
  }

  private boolean isStoppedAfterDecommission(NodeRecord node) {
    return node.getDecommissioning()
        && node.hasUnreachableSinceMillis()
        && node.getQuarantinedReplicaCount() == 0
        && context.getView().getReplicaCount(node.getStorageId()) == 0;
  }

  private static CompletableFuture<ServerLevel> describeServer(
      String address, boolean member, CompletableFuture<Integer> query) {
    return query
        .exceptionally(error -> 0)
        .thenApply(
            level ->
                ServerLevel.newBuilder()
                    .setAddress(address)
                    .setMetadataMember(member)
                    .setFeatureLevel(level)
                    .build());
  }
}
