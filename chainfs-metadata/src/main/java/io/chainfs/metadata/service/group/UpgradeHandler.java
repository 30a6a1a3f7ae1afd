package io.chainfs.metadata.service.group;

import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.protocol.message.UpgradeStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reports the servers' feature levels, and commits a level once all of them support it. */
public final class UpgradeHandler {

  private final ServingLoopContext context;
  private final ServiceDependencies dependencies;

  public UpgradeHandler(ServingLoopContext context, ServiceDependencies dependencies) {
    this.context = context;
    this.dependencies = dependencies;
  }

  public CompletableFuture<UpgradeStatus> handleUpgrade(UpgradeRequest request) {
    return ServerLevels.queryServers(
            context.getRpcClient(), listMetadataAddresses(), context.getView())
        .thenCompose(
            servers ->
                (request.getFinalize()
                        ? finalizeUpgrade(request, servers)
                        : context.awaitReadBarrier(RequestClass.MEMBERSHIP))
                    .thenApply(
                        unused ->
                            UpgradeStatus.newBuilder()
                                .setCommittedLevel(
                                    dependencies.getFeatureLevel(context.getView().getSummary()))
                                .addAllServers(servers)
                                .build()));
  }

  private CompletableFuture<Void> finalizeUpgrade(
      UpgradeRequest request, List<ServerLevel> servers) {
    int level =
        servers.stream()
            .mapToInt(ServerLevel::getFeatureLevel)
            .reduce(dependencies.featureLevels().max(), Math::max);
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
    // Earlier releases refuse a member's directory only once it has applied the level.
    return context
        .commitFeatureLevel(level)
        .thenCompose(
            committed ->
                CompletableFuture.allOf(dependencies.log().awaitFollowers(), notifyNodes()));
  }

  /** A node that misses this call learns the level from its next heartbeat. */
  private CompletableFuture<Void> notifyNodes() {
    return CompletableFuture.allOf(
        context.getView().getNodes().stream()
            .filter(node -> !node.hasUnreachableSinceMillis())
            .map(
                node ->
                    context
                        .getRpcClient()
                        .call(
                            node.getAddress(),
                            StorageMethods.RECORD_FEATURE_LEVEL,
                            context.createAuthority(node.getStorageId()),
                            ServerLevels.QUERY_TIMEOUT)
                        .exceptionally(error -> Empty.getDefaultInstance()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Reads the joiners first, because another thread turns them into members. */
  private Set<String> listMetadataAddresses() {
    List<String> joinerAddresses = context.getJoinerAddresses();
    Set<String> addresses = new LinkedHashSet<>(context.getMemberAddresses());
    addresses.addAll(joinerAddresses);
    return addresses;
  }
}
