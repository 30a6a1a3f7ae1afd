package io.chainfs.storage.control;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.DirectorySets;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.SurveyNodeRequest;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.access.ClusterReference;
import io.chainfs.storage.command.ReplicaSurvey;
import io.chainfs.storage.disk.FormatVersion;
import io.chainfs.storage.shard.Shard;
import io.chainfs.storage.shard.ShardSet;
import io.chainfs.storage.store.NodeDirectories;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Revocations;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers the node and reconciles its open replicas, which must precede all service. */
final class Registration {
  private static final Logger logger = LoggerFactory.getLogger(Registration.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final int REPLICAS_PER_PAGE = 4096;

  private final EventLoop loop;
  private final MetadataChannel metadata;
  private final ReplicaStore store;
  private final ShardSet shards;
  private final AccessControl access;
  private final Settings settings;
  private final String kernelBootId;
  private final NodeDirectories directories;
  private boolean raisedFormatUsed;

  Registration(
      EventLoop loop,
      MetadataChannel metadata,
      ReplicaStore store,
      ShardSet shards,
      AccessControl access,
      Settings settings,
      String kernelBootId) {
    this.loop = loop;
    this.metadata = metadata;
    this.store = store;
    this.shards = shards;
    this.access = access;
    this.settings = settings;
    this.kernelBootId = kernelBootId;
    directories = store.getDirectories();
  }

  /** Completes with the merged responses once the reconciled state is durable. */
  CompletableFuture<RegisterNodeResponse> registerNode(long bootId) {
    // The load's measurement also notices a directory that a mount has hidden.
    return shards
        .queryAll(Shard::collectLoad)
        .thenCompose(loads -> formatDirectories(bootId).thenApply(formatted -> loads))
        .thenCompose(
            loads ->
                shards
                    .queryAll(shard -> shard.getCommands().listOpenReplicas())
                    .thenCompose(
                        reports -> registerNode(bootId, NodeLoads.mergeLoads(loads), reports)));
  }

  /** Gives a restore what it needs to add this node's record, and to find replicas of blocks. */
  CompletableFuture<SurveyNodeResponse> surveyNode(SurveyNodeRequest request) {
    Set<Long> blockIds = Set.copyOf(request.getBlockIdsList());
    return shards
        .callAll(
            shard ->
                ReplicaSurvey.surveyReplicas(
                    shard.getNetwork().getEventLoop(), shard.getStore(), blockIds))
        .thenApply(
            parts -> {
              SurveyNodeResponse.Builder response = SurveyNodeResponse.newBuilder();
              parts.stream()
                  .sorted(Comparator.comparingLong(SurveyNodeResponse::getMaxIdentifier))
                  .forEach(response::mergeFrom);
              return response
                  .setMaxBlockId(
                      parts.stream().mapToLong(SurveyNodeResponse::getMaxBlockId).max().orElse(0))
                  .addAllKnownNodes(directories.getKnownNodes().listNodes())
                  .setHistory(access.getWitnessedHistory())
                  .setTimeMillis(loop.currentTimeMillis())
                  .setAddress(TransportSettings.getAdvertisedAddress(settings))
                  .setHost(getHost())
                  .setRack(settings.get(NodeSettings.RACK))
                  .setShardCount(shards.getShardCount())
                  .build();
            })
        .thenCompose(
            response ->
                blockIds.isEmpty()
                    ? addRevocations(response)
                    : CompletableFuture.completedFuture(response));
  }

  private CompletableFuture<SurveyNodeResponse> addRevocations(SurveyNodeResponse response) {
    return shards
        .queryAll(shard -> shard.getNetwork().findRevocations())
        .thenApply(
            revocations ->
                response.toBuilder()
                    .addAllRevokedCertificateIds(
                        revocations.get(0).stream()
                            .flatMap(known -> known.getCertificateIds().stream())
                            .limit(Revocations.MAX_SHARED_COUNT)
                            .toList())
                    .build());
  }

  /** Requires an accepted node. Completes when its files have the level's format version. */
  CompletableFuture<Void> recordFeatureLevel(Authority authority) {
    return authority.getFeatureLevel() >= FormatVersion.RAISING_FEATURE_LEVEL
        ? store.raiseFormatVersion().thenRun(this::useRaisedFormat)
        : CompletableFuture.completedFuture(null);
  }

  private void useRaisedFormat() {
    if (!raisedFormatUsed) {
      raisedFormatUsed = true;
      shards.runOnAll(
          shard -> {
            shard.getStore().allowLargeBatches();
            shard.getStore().enableBatchOutlines();
          });
    }
  }

  private String getHost() {
    String address = TransportSettings.getAdvertisedAddress(settings);
    String host = settings.get(NodeSettings.HOST);
    return host.isEmpty() ? address.substring(0, address.lastIndexOf(':')) : host;
  }

  private CompletableFuture<RegisterNodeResponse> registerNode(
      long bootId, NodeLoad load, List<List<ReplicaReport>> reportsByShard) {
    RegisterNodeRequest request =
        createRequest(bootId, directories.getDirectorySet()).toBuilder().setLoad(load).build();
    // The first page has the highest ID, which shows whether the metadata history is too short.
    List<ReplicaReport> reports =
        reportsByShard.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(ReplicaReport::getReplicaId).reversed())
            .toList();
    return recordSupersedingJournal(request)
        .thenCompose(own -> sendPages(own, reports, 0, RegisterNodeResponse.newBuilder()))
        .thenCompose(response -> reconcileReplicas(response).thenApply(reconciled -> response));
  }

  /**
   * Asks the leader before it formats. A registration would not do, because a crash after its
   * commit would leave the record with volumes that no directory holds, and because a leader of
   * 0.4.0 compares no directories.
   */
  private CompletableFuture<Void> formatDirectories(long bootId) {
    if (!directories.isChanged()) {
      return CompletableFuture.completedFuture(null);
    }
    return metadata
        .call(
            MembershipMethods.CHECK_DIRECTORIES,
            createRequest(bootId, directories.getDirectorySet()),
            CALL_TIMEOUT)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    ChainFsException.from(error).getCode() == ErrorCode.UNSUPPORTED_VERSION
                        ? new ChainFsException(
                            ErrorCode.UNAVAILABLE,
                            "the node's directories have changed, which needs metadata members of release 0.5.0 or later",
                            error)
                        : error))
        .thenCompose(checked -> directories.formatDirectories());
  }

  /** Offers the empty directories that have replaced failed ones, and uses them once accepted. */
  CompletableFuture<Void> replaceVolumes(long bootId) {
    return directories
        .findReplacementSet()
        .map(
            set ->
                metadata
                    .call(
                        MembershipMethods.REPLACE_DIRECTORIES,
                        createRequest(bootId, set),
                        CALL_TIMEOUT)
                    .thenRun(() -> directories.replaceVolumes(set)))
        .orElse(CompletableFuture.completedFuture(null));
  }

  private RegisterNodeRequest createRequest(long bootId, DirectorySet set) {
    ClusterReference cluster = access.getCluster();
    Authority witnessed = access.getWitnessedHistory();
    DirectorySet located =
        set.toBuilder()
            .setKernelBootId(kernelBootId)
            .setDefaultHost(settings.get(NodeSettings.HOST).isEmpty())
            .build();
    List<String> mountedPaths = directories.listMountedPaths();
    return RegisterNodeRequest.newBuilder()
        .setClusterId(cluster.name())
        .setClusterUuid(
            cluster.uuid().isEmpty()
                ? settings.get(NodeSettings.UPGRADE_CLUSTER_UUID)
                : cluster.uuid())
        .setStorageId(store.getStorageId())
        .setBootId(bootId)
        .setAddress(TransportSettings.getAdvertisedAddress(settings))
        .setHost(getHost())
        .setRack(settings.get(NodeSettings.RACK))
        .setDurableSequence(store.getDurableSequence())
        .setJournalLost(store.isJournalLost())
        .setJournalDamaged(directories.isJournalDamaged())
        .setJournalFileSystem(DirectorySets.encode(located))
        .setVolumeMissing(directories.isVolumeMissing())
        .addAllDirectories(DirectorySets.listPaths(set))
        .addAllMountedDirectories(mountedPaths)
        .setUsesSeparateMount(!mountedPaths.isEmpty())
        .setWitnessedLogIndex(witnessed.getLogIndex())
        .setWitnessedLogTerm(witnessed.getLogTerm())
        .setExpectedBootId(0)
        .setShardCount(shards.getShardCount())
        .build();
  }

  /**
   * If another journal has superseded this one, first registers that one as lost. That invalidates
   * every open replica which may have grown since. The returned request then presents this journal
   * as complete, so the replicas that were invalidated together with it count again.
   */
  private CompletableFuture<RegisterNodeRequest> recordSupersedingJournal(
      RegisterNodeRequest request) {
    long sequence = store.getSupersedingSequence();
    if (sequence == 0) {
      return CompletableFuture.completedFuture(request);
    }
    RegisterNodeRequest loss =
        request.toBuilder()
            .setBootId(request.getBootId() % Long.MAX_VALUE + 1)
            .setDurableSequence(sequence)
            .setJournalSuperseded(true)
            .build();
    return sendPages(loss, List.of(), 0, RegisterNodeResponse.newBuilder())
        .thenApply(recorded -> request.toBuilder().setJournalLost(false).build());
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
      access.adoptHistory(response.getAuthority());
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
    logger.info(
        "Registered storageId={}: obsoleteReplicas={} invalidReplicas={} sealedReplicas={}",
        store.getStorageId(),
        response.getObsoleteReplicaIdsCount(),
        response.getInvalidReplicaIdsCount(),
        response.getSealsCount());
    shards.runOnAll(
        shard ->
            shard
                .getNetwork()
                .findRevocations()
                .ifPresent(
                    known -> known.addCertificateIds(response.getRevokedCertificateIdsList())));
    // Precedes every sync, because a full journal needs rewrites to free a segment.
    shards.runOnAll(shard -> shard.getStore().acceptDirectories());
    shards.runOnAll(shard -> shard.getCommands().excludeReplicas(response));
    UpdateReplicasRequest updates =
        UpdateReplicasRequest.newBuilder()
            .addAllDeletedReplicaIds(response.getObsoleteReplicaIdsList())
            .addAllSeals(response.getSealsList())
            .build();
    String clusterId = ClusterReference.format(response.getAuthority());
    long sequence = response.getMinimumSequence();
    // The first store's sequence vouches for all stores, so it is raised last.
    return shards
        .updateReplicas(updates)
        .thenCompose(
            updated ->
                shards.<Void>callAll(
                    shard ->
                        shard.getIndex() == 0
                            ? CompletableFuture.completedFuture(null)
                            : shard.getStore().completeRegistration(clusterId, sequence)))
        .thenCompose(
            completed -> {
              access.joinCluster(response.getAuthority());
              return recordFeatureLevel(response.getAuthority())
                  .thenCompose(recorded -> store.completeRegistration(clusterId, sequence));
            });
  }
}
