package io.chainfs.storage.node;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers the node and reconciles its open replicas, which must precede all service. */
final class Registration {
  private static final Logger logger = LoggerFactory.getLogger(Registration.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final int REPLICAS_PER_PAGE = 4096;

  private final MetadataChannel metadata;
  private final ReplicaStore store;
  private final ReplicaTable replicas;
  private final AccessControl access;
  private final Settings settings;

  Registration(
      MetadataChannel metadata,
      ReplicaStore store,
      ReplicaTable replicas,
      AccessControl access,
      Settings settings) {
    this.metadata = metadata;
    this.store = store;
    this.replicas = replicas;
    this.access = access;
    this.settings = settings;
  }

  /** Completes with the merged responses once the reconciled state is durable. */
  CompletableFuture<RegisterNodeResponse> registerNode(long bootId, NodeLoad load) {
    String address = TransportSettings.getAdvertisedAddress(settings);
    String host = settings.get(NodeSettings.HOST);
    ClusterReference cluster = access.getCluster();
    RegisterNodeRequest request =
        RegisterNodeRequest.newBuilder()
            .setClusterId(cluster.name())
            .setClusterUuid(
                cluster.uuid().isEmpty()
                    ? settings.get(NodeSettings.UPGRADE_CLUSTER_UUID)
                    : cluster.uuid())
            .setStorageId(store.getStorageId())
            .setBootId(bootId)
            .setAddress(address)
            .setHost(host.isEmpty() ? address.substring(0, address.lastIndexOf(':')) : host)
            .setRack(settings.get(NodeSettings.RACK))
            .setDurableSequence(store.getDurableSequence())
            .setJournalLost(store.isJournalLost())
            .setWitnessedLogIndex(access.getWitnessedLogIndex())
            .setExpectedBootId(0)
            .setLoad(load)
            .build();
    // The first page has the highest ID, which shows whether the metadata history is too short.
    List<ReplicaReport> reports =
        store.listOpenReplicas().stream()
            .map(ReplicaTable::createReport)
            .sorted(Comparator.comparingLong(ReplicaReport::getReplicaId).reversed())
            .toList();
    return sendPages(request, reports, 0, RegisterNodeResponse.newBuilder())
        .thenCompose(response -> reconcileReplicas(response).thenApply(reconciled -> response));
  }

  private CompletableFuture<RegisterNodeResponse> sendPages(
      RegisterNodeRequest request,
      List<ReplicaReport> reports,
      int startIndex,
      RegisterNodeResponse.Builder merged) {
    int endIndex = Math.min(reports.size(), startIndex + REPLICAS_PER_PAGE);
    return metadata
        .call(
            MembershipMethods.REGISTER_NODE,
            request.toBuilder().addAllOpenReplicas(reports.subList(startIndex, endIndex)).build(),
            CALL_TIMEOUT)
        .thenCompose(
            response -> {
              if (response.getRecordedBootId() != 0) {
                return sendPages(
                    request.toBuilder().setExpectedBootId(response.getRecordedBootId()).build(),
                    reports,
                    0,
                    merged.clear());
              }
              merged.clearTokenKeys().mergeFrom(response);
              return endIndex < reports.size()
                  ? sendPages(request, reports, endIndex, merged)
                  : CompletableFuture.completedFuture(merged.build());
            });
  }

  private CompletableFuture<Void> reconcileReplicas(RegisterNodeResponse response) {
    try {
      access.checkCluster(response.getAuthority());
      access.checkHistory(response.getAuthority());
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
    logger.info(
        "Registered storageId={}: obsoleteReplicas={} invalidReplicas={} sealedReplicas={}",
        store.getStorageId(),
        response.getObsoleteReplicaIdsCount(),
        response.getInvalidReplicaIdsCount(),
        response.getSealsCount());
    replicas.withholdReplicas(response.getUnknownReplicaIdsList());
    for (long replicaId : response.getInvalidReplicaIdsList()) {
      Replica replica = store.getReplica(replicaId);
      if (replica != null && !replica.isDamaged()) {
        replica.markDamaged("invalidated by the metadata service");
      }
    }
    return replicas
        .applyUpdates(response.getObsoleteReplicaIdsList(), response.getSealsList())
        .thenCompose(
            updated ->
                store.completeRegistration(
                    ClusterReference.format(response.getAuthority()),
                    response.getMinimumSequence()));
  }
}
