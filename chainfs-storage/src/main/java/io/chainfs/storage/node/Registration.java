package io.chainfs.storage.node;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers the node and reconciles its open replicas, which must precede all service. */
final class Registration {
  private static final Logger logger = LoggerFactory.getLogger(Registration.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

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

  /** Completes with the block token key once the reconciled state is durable. */
  CompletableFuture<ByteString> registerNode(long bootId, NodeLoad load) {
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
            .addAllOpenReplicas(
                store.listOpenReplicas().stream().map(ReplicaTable::createReport).toList())
            .setLoad(load)
            .build();
    return sendRequest(request, 0);
  }

  private CompletableFuture<ByteString> sendRequest(
      RegisterNodeRequest request, long expectedBootId) {
    return metadata
        .call(
            MembershipMethods.REGISTER_NODE,
            request.toBuilder().setExpectedBootId(expectedBootId).build(),
            CALL_TIMEOUT)
        .thenCompose(
            response ->
                response.getRecordedBootId() != 0
                    ? sendRequest(request, response.getRecordedBootId())
                    : reconcileReplicas(response).thenApply(reconciled -> response.getTokenKey()));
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
