package io.chainfs.metadata.service.group;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks every server for the highest feature level that it supports. */
final class ServerLevels {
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private ServerLevels() {}

  /** A server that does not answer has the level 0. */
  static CompletableFuture<List<ServerLevel>> queryServers(
      RpcClient client, Collection<String> memberAddresses, StateView view) {
    Empty empty = Empty.getDefaultInstance();
    List<CompletableFuture<ServerLevel>> calls = new ArrayList<>();
    for (String address : memberAddresses) {
      calls.add(
          describeServer(
              address,
              true,
              client
                  .call(address, ServiceMethods.GET_FEATURE_LEVEL, empty, QUERY_TIMEOUT)
                  .thenApply(ServerLevel::getFeatureLevel)));
    }
    for (String address :
        view.getNodes().stream()
            .filter(node -> !isStoppedAfterDecommission(node, view))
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

  private static boolean isStoppedAfterDecommission(NodeRecord node, StateView view) {
    return node.getDecommissioning()
        && node.hasUnreachableSinceMillis()
        && node.getQuarantinedReplicaCount() == 0
        && view.getReplicaCount(node.getStorageId()) == 0;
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
