package io.chainfs.metadata.leader;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.admin.AdminService;
import io.chainfs.metadata.leader.admin.ClusterReporter;
import io.chainfs.metadata.leader.admin.PipelineRecoveryLog;
import io.chainfs.metadata.leader.admin.QuarantineService;
import io.chainfs.metadata.leader.admin.StatusReporter;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.HealthMonitor;
import io.chainfs.metadata.leader.health.HistoryVerifier;
import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.MembershipService;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeMirror;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.lease.DeletedBlockFencer;
import io.chainfs.metadata.leader.lease.DeletionProbe;
import io.chainfs.metadata.leader.lease.FollowerLengthService;
import io.chainfs.metadata.leader.lease.LeaseMonitor;
import io.chainfs.metadata.leader.lease.LeaseRecoveryService;
import io.chainfs.metadata.leader.lease.LengthService;
import io.chainfs.metadata.leader.lease.PeerProber;
import io.chainfs.metadata.leader.lease.RecoveryContext;
import io.chainfs.metadata.leader.lease.ReplicatedLengths;
import io.chainfs.metadata.leader.pipeline.MemberConfirmation;
import io.chainfs.metadata.leader.pipeline.PipelineAllocator;
import io.chainfs.metadata.leader.pipeline.SuspicionProber;
import io.chainfs.metadata.leader.placement.ChainPlanner;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.registration.AcceptanceService;
import io.chainfs.metadata.leader.registration.RegistrationService;
import io.chainfs.metadata.leader.registration.RegistrationWait;
import io.chainfs.metadata.leader.registration.SharedMachineValidator;
import io.chainfs.metadata.leader.registration.WaitingNodes;
import io.chainfs.metadata.leader.repair.ReplicationManager;
import io.chainfs.metadata.leader.restore.RestoreGate;
import io.chainfs.metadata.leader.runtime.LeaderMetrics;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.leader.standby.StandbyManager;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Connects the components of one leadership and passes state changes to them. */
final class DefaultLeaderServices implements LeaderServices {
  private static final Duration GAUGE_INTERVAL = Duration.ofSeconds(1);

  private final Duration leaseTimeout;
  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final HistoryVerifier history;
  private final RestoreGate restoreGate;
  private final ChainPlanner planner;
  private final StandbyManager standbys;
  private final PipelineAllocator allocator;
  private final MemberConfirmation memberConfirmation;
  private final RecoveryContext recoveryContext;

  private final LeaseMonitor leases;
  private final LeaseRecoveryService recoveries;
  private final LengthService lengths;
  private final FollowerLengthService followerLengths;
  private final ReplicationManager replication;
  private final PipelineRecoveryLog recoveryLog;

  DefaultLeaderServices(
      LeaderContext context,
      Settings settings,
      LeaderMetrics metrics,
      AtomicBoolean historyConfirmed) {
    leaseTimeout = settings.get(LeaderSettings.LEASE_TIMEOUT);
    runtime = new LeaderRuntime(context, metrics);
    registry = new NodeRegistry(runtime, runtime.getView().getNodes());
    // It is the first listener, so the others see a node's liveness after the change.
    liveness = new LivenessMonitor(runtime, registry, settings);
    NodeClient nodeClient =
        new NodeClient(
            runtime,
            registry,
            storageId ->
                Optional.ofNullable(registry.findNode(storageId)).ifPresent(liveness::suspectNode),
            context::getMemberAddresses);
    NodeSelector<Node> selector = new NodeSelector<>(runtime.getRandom(), registry);
    LinkGraph graph = new LinkGraph(runtime, registry, liveness);
    planner = new ChainPlanner(runtime, registry, liveness, graph, selector, settings);
    standbys = new StandbyManager(runtime, registry, nodeClient, planner);
    allocator =
        new PipelineAllocator(
            runtime,
            registry,
            planner,
            standbys,
            new SuspicionProber(
                runtime, registry, liveness, settings.get(LeaderSettings.SLOW_NODE_FLOOR)));
    memberConfirmation = new MemberConfirmation(runtime, registry);
    recoveryContext =
        new RecoveryContext(
            runtime, registry, liveness, nodeClient, planner, new PeerProber(runtime, registry));

    leases = new LeaseMonitor(runtime, leaseTimeout);
    recoveries = new LeaseRecoveryService(recoveryContext);
    NodeMirror mirror = new NodeMirror(runtime, registry, liveness);
    history = new HistoryVerifier(runtime, registry, historyConfirmed);
    replication = new ReplicationManager(runtime, registry, mirror, settings, history::isConfirmed);
    recoveryLog = new PipelineRecoveryLog(runtime);
    WaitingNodes waitingNodes = new WaitingNodes(runtime);
    ClusterReporter reporter =
        new ClusterReporter(
            runtime, registry, waitingNodes, mirror, leases, recoveries, standbys, settings);
    new StatusReporter(runtime, registry, graph, reporter, recoveryLog, replication)
        .registerHandlers();

    HealthMonitor health = new HealthMonitor(runtime, registry, graph, settings);
    restoreGate = new RestoreGate(registry);
    SharedMachineValidator machines = new SharedMachineValidator(context, registry, liveness);
    MembershipService membership =
        new MembershipService(
            runtime, registry, liveness, health, history, machines::needsRegistration, settings);
    membership.registerHandlers();
    new RegistrationService(
            runtime, registry, liveness, history, membership, waitingNodes, machines)
        .registerHandlers();
    new AcceptanceService(runtime, registry, waitingNodes).registerHandlers();
    lengths = new LengthService(recoveryContext, recoveries);
    new AdminService(runtime, registry, liveness, nodeClient, reporter, restoreGate)
        .registerHandlers(history, lengths::findUndecidedReason);
    new QuarantineService(runtime, registry, nodeClient, reporter, settings).registerHandlers();
    leases.registerHandlers(history);
    recoveries.registerHandlers();
    lengths.registerHandlers();
    followerLengths = new FollowerLengthService(recoveryContext);
    followerLengths.registerHandlers();
    replication.registerHandlers();
    standbys.start();
    runtime.schedulePeriodic(
        GAUGE_INTERVAL,
        () -> metrics.publishGauges(reporter.summarizeCluster(), reporter.countNodesByState()));
  }

  @Override
  public List<Long> choosePipeline(
      @Nullable BlockRecord block, long blockSize, AllocatePipelineRequest request)
      throws ChainFsException {
    if (block != null) {
      followerLengths.recordAckedLength(block, request.getAckedLength());
    }
    List<Node> chain = allocator.choosePipeline(block, blockSize, request);
    if (block != null && !chain.isEmpty()) {
      recoveryLog.recordAllocation(block, request);
    }
    return chain.stream().map(Node::getStorageId).toList();
  }

  @Override
  public CompletableFuture<Optional<AllocatePipelineRequest>> checkSuspicion(
      BlockRecord block, AllocatePipelineRequest request) {
    return allocator.checkSuspicion(block, request);
  }

  @Override
  public CompletableFuture<Boolean> confirmLength(
      BlockRecord block, ReplicaRecord member, long length) {
    return memberConfirmation.confirmLength(block, member, length);
  }

  @Override
  public CompletableFuture<Boolean> confirmDurableLength(
      BlockRecord block, ReplicaRecord member, long length) {
    return memberConfirmation.confirmDurableLength(block, member, length);
  }

  @Override
  public CompletableFuture<Long> queryFlushedLength(BlockRecord block) {
    return lengths.queryFlushedLength(block);
  }

  @Override
  public CompletableFuture<OptionalLong> queryReplicatedLength(BlockRecord block) {
    return new ReplicatedLengths(recoveryContext).queryLength(block);
  }

  @Override
  public List<ReplicaLocation> chooseSpares(Pipeline pipeline, boolean bulk) {
    return planner.chooseSpares(pipeline, bulk);
  }

  @Override
  public CompletableFuture<Void> awaitStorageNodes() {
    return RegistrationWait.start(runtime, registry);
  }

  @Override
  public CompletableFuture<Void> awaitHistoryConfirmation() {
    return history.awaitConfirmation();
  }

  @Override
  public boolean isDegraded(long storageId) {
    Node node = registry.findNode(storageId);
    return node == null || node.isDegraded();
  }

  @Override
  public CompletableFuture<Void> fenceDeletedBlocks(List<BlockRecord> blocks) {
    return DeletedBlockFencer.fenceBlocks(recoveryContext, blocks);
  }

  @Override
  public CompletableFuture<Void> probeChains(List<OpenFile> files) {
    return DeletionProbe.probeChains(recoveryContext, recoveries, files);
  }

  @Override
  public CompletableFuture<Void> awaitFences(List<OpenFile> files) {
    return recoveries.awaitFences(files);
  }

  @Override
  public CompletableFuture<Void> fenceDiscardedHistory() {
    return restoreGate.checkNodesRegistered();
  }

  @Override
  public Duration getLeaseTimeout() {
    return leaseTimeout;
  }

  @Override
  public void close() {
    runtime.close();
  }

  @Override
  public void onFileOpened(OpenFile file) {
    leases.restartTimer(file.getFileId());
  }

  @Override
  public void onRecoveryStarted(OpenFile file) {
    leases.cancelTimer(file.getFileId());
    recoveries.startAttempt(file);
  }

  @Override
  public void onFileClosed(long fileId) {
    leases.cancelTimer(fileId);
    recoveries.finishRecovery(fileId);
    followerLengths.removeFile(fileId);
  }

  @Override
  public void onPipelineCommitted(BlockRecord block) {
    standbys.recordCommit(block);
    recoveryLog.recordCommit(block);
  }

  @Override
  public void onBlockSealed(BlockRecord block) {
    standbys.forgetBlock(block.getBlockId());
    planner.recordSeal(block);
    if (recoveries.isRecovering(block.getFileId())) {
      recoveryLog.discardRecovery(block);
      replication.sealReplicas(block);
    } else {
      recoveryLog.recordCommit(block);
    }
    replication.checkBlock(block);
  }

  @Override
  public void onReplicaInvalidated(BlockRecord block) {
    replication.checkBlock(block);
  }

  @Override
  public void onNodeChanged(long storageId) {
    registry.refreshNode(storageId);
  }

  @Override
  public void onRepairQueued(long blockId, int priority) {
    replication.scheduleRepair(blockId, priority);
  }

  @Override
  public void onDeletionQueued(long storageId) {
    replication.scheduleDeletions(storageId);
  }
}
