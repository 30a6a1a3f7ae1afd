package io.chainfs.metadata.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.leader.LeaderServicesFactory;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.rpc.MethodPolicies;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.group.CallRelay;
import io.chainfs.metadata.service.group.ConnectionKeeper;
import io.chainfs.metadata.service.group.LevelMigration;
import io.chainfs.metadata.service.group.NodeProber;
import io.chainfs.metadata.service.group.StorageCallRelay;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.service.runtime.ServiceMetrics;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One metadata member above its log and store: it applies entries, and serves calls while it leads.
 * Apart from the constructors, it is confined to the network's event loop.
 */
public final class MetadataService {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataService.class);
  private static final StateListener NO_LISTENER = new StateListener() {};

  private final ServiceDependencies dependencies;
  private final KeyValueStore store;
  private final LeaderServices.Factory servicesFactory;
  private final ConnectionKeeper memberConnections;

  /** The next leadership uses these connections. */
  private final ConnectionKeeper nodeConnections;

  private final RpcClient rpcClient;
  private final CallRelay relay;
  private @Nullable MetadataState state;
  private @Nullable Leadership leadership;

  /** Also read on the loop of the connections. */
  private volatile String clusterUuid = "";

  /** Also read by the readiness check. */
  private volatile @Nullable LevelMigration migration;

  /** Also read by the metrics. */
  private volatile int appliedFeatureLevel;

  private boolean leading;
  private boolean afterOutage;
  private boolean leaderSeen;
  private boolean followedConfirmedLeader;
  private boolean closed;

  /** Creates a service with the production leader and a secure source for the token key. */
  public MetadataService(
      Network network,
      Network managementNetwork,
      ReplicatedLog log,
      KeyValueStore store,
      RpcServer rpcServer,
      Settings settings,
      String clusterId,
      MeterRegistry registry) {
    this(
        network,
        managementNetwork,
        log,
        store,
        rpcServer,
        settings,
        clusterId,
        registry,
        new LeaderServicesFactory(settings, registry),
        new SecureRandom());
  }

  /**
   * Creates a service and registers its methods.
   *
   * @param keyRandom the source of a new cluster's token key
   */
  public MetadataService(
      Network network,
      Network managementNetwork,
      ReplicatedLog log,
      KeyValueStore store,
      RpcServer rpcServer,
      Settings settings,
      String clusterId,
      MeterRegistry registry,
      LeaderServices.Factory servicesFactory,
      RandomGenerator keyRandom) {
    this(
        new ServiceDependencies(
            network,
            managementNetwork,
            log,
            settings,
            clusterId,
            registry,
            new ServiceMetrics(registry),
            keyRandom,
            VersionRange.FEATURE_LEVELS),
        store,
        rpcServer,
        servicesFactory);
  }

  MetadataService(
      ServiceDependencies dependencies,
      KeyValueStore store,
      RpcServer rpcServer,
      LeaderServices.Factory servicesFactory) {
    Network network = dependencies.network();
    this.dependencies = dependencies;
    this.store = store;
    this.servicesFactory = servicesFactory;
    rpcServer.setClusterUuid(() -> clusterUuid);
    memberConnections =
        new ConnectionKeeper(network, ServiceMethods.GET_FEATURE_LEVEL, this::listOtherMembers);
    nodeConnections = new ConnectionKeeper(network, StorageMethods.PING, this::listProbedAddresses);
    rpcClient = memberConnections.getRpcClient();
    relay =
        new CallRelay(
            dependencies, rpcServer, rpcClient, () -> leadership != null, this::getClusterUuid);
    NodeProber prober = new NodeProber(network.getEventLoop(), rpcClient);
    rpcServer.register(
        ServiceMethods.PROBE_NODES,
        (peer, request) -> prober.listReachableNodes(request, getStorageAddresses()));
    StorageCallRelay storageRelay = new StorageCallRelay(rpcClient);
    rpcServer.register(
        ServiceMethods.RELAY_STORAGE_CALL,
        (peer, call) -> storageRelay.forwardCall(call, getStorageAddresses()));
    ServerLevel ownLevel =
        ServerLevel.newBuilder().setFeatureLevel(dependencies.featureLevels().max()).build();
    rpcServer.register(
        ServiceMethods.GET_FEATURE_LEVEL,
        (peer, request) -> CompletableFuture.completedFuture(ownLevel));
    Gauge.builder("chainfs.feature.level", () -> appliedFeatureLevel)
        .description("The committed feature level")
        .register(dependencies.registry());
    Gauge.builder("chainfs.supported.feature.level", ownLevel::getFeatureLevel)
        .description("The highest feature level of this member's release")
        .register(dependencies.registry());
    MethodPolicies.listLeaderMethods().forEach(method -> registerMethod(rpcServer, method));
  }

  /** Loads the state, which checks its format version, and starts the log. */
  public void start() {
    updateClusterUuid();
    updateRole();
    dependencies.log().start(new LogListener());
    memberConnections.schedulePings();
    nodeConnections.schedulePings();
  }

  /** Stops serving. Entries are still applied until the owner closes the log. */
  public void close() {
    closed = true;
    endLeadership();
    memberConnections.close();
    nodeConnections.close();
  }

  /** Returns the addresses of the storage nodes in this member's applied state. */
  public List<String> getStorageAddresses() {
    return getState().getNodes().stream().map(NodeRecord::getAddress).distinct().toList();
  }

  /** Omits the nodes that missed the restore, which may have witnessed another one. */
  public List<String> getWitnessAddresses() {
    return getState().getNodes().stream()
        .filter(node -> !NodeTable.hasMissedRestore(node))
        .map(NodeRecord::getAddress)
        .distinct()
        .toList();
  }

  /** Returns an empty string until this member has applied the cluster's first log entry. */
  public String getClusterUuid() {
    if (clusterUuid.isEmpty()) {
      updateClusterUuid();
    }
    return clusterUuid;
  }

  public int getAppliedFeatureLevel() {
    return getState().getSummary().getFormatVersion();
  }

  public int getFeatureLevel() {
    return leadership == null
        ? dependencies.getFeatureLevel(getState().getSummary())
        : leadership.getProposedFeatureLevel();
  }

  /** Returns whether the state is below the lowest level that this release serves. Thread-safe. */
  public boolean isMigrating() {
    return migration != null;
  }

  /** Returns the clock of the retry cache. */
  public long getElapsedMillis() {
    return getState().getSummary().getElapsedMillis();
  }

  public boolean containsEntry(Authority history) {
    return getState().containsEntry(history.getLogIndex(), history.getLogTerm());
  }

  /** Returns whether the storage node that reported {@code history} belongs to this cluster. */
  public boolean isOwnNode(Authority history) {
    return getState().isOwnNode(history.getStorageId(), history.getClusterUuid());
  }

  /** Completes if this member leads and a storage node has confirmed its log. */
  public CompletableFuture<Void> awaitHistoryConfirmation() {
    return leadership == null
        ? dependencies.createNotLeaderFuture()
        : leadership.awaitHistoryConfirmation();
  }

  /** Registers a method that only the leader serves, and that the other members relay. */
  public <Q extends MessageLite, R extends MessageLite> void registerRelayedMethod(
      RpcServer rpcServer, RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    RpcServer.Handler<Q, R> redirectingHandler =
        (peer, request) -> {
          try {
            return handler.handle(peer, request).exceptionallyCompose(this::redirectIfHalted);
          } catch (RuntimeException e) {
            return redirectIfHalted(e);
          }
        };
    rpcServer.register(method, redirectingHandler);
    relay.registerMethod(method, redirectingHandler);
  }

  /** A store failure halts the log, which then names no leader. Another member can answer. */
  private <R> CompletableFuture<R> redirectIfHalted(Throwable error) {
    return ChainFsException.from(error).getCode() == ErrorCode.INTERNAL
            && dependencies.log().getLeaderAddress().isEmpty()
        ? dependencies.createNotLeaderFuture()
        : CompletableFuture.failedFuture(error);
  }

  private <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcServer rpcServer, RpcMethod<Q, R> method) {
    RpcServer.Handler<Q, R> handler =
        (peer, request) ->
            leadership == null
                ? dependencies.createNotLeaderFuture()
                : leadership.handleCall(method, peer, request);
    registerRelayedMethod(rpcServer, method, DuplicateCalls.wrapHandler(method, handler));
  }

  private List<String> listOtherMembers() {
    String ownAddress = dependencies.settings().get(TransportSettings.LISTEN_ADDRESS);
    return dependencies.log().getMemberAddresses().stream()
        .filter(address -> !address.equals(ownAddress))
        .toList();
  }

  private List<String> listProbedAddresses() {
    return getState().getNodes().stream()
        .filter(node -> !node.hasUnreachableSinceMillis() && !node.getReplaced())
        .flatMap(
            node ->
                Stream.of(
                    node.getAddress(),
                    Shards.getProbeAddress(node.getAddress(), node.getShardCount())))
        .toList();
  }

  private void updateClusterUuid() {
    clusterUuid = ClusterIdentity.getUuid(getState().getSummary());
  }

  private MetadataState getState() {
    if (state == null) {
      state =
          new MetadataState(
              store,
              dependencies.settings().get(ServiceSettings.CACHE_RECORDS),
              dependencies.featureLevels().max());
      addRevocations(state.listRevokedCertificateIds());
    }
    return state;
  }

  private void addRevocations(List<String> certificateIds) {
    dependencies
        .network()
        .findRevocations()
        .ifPresent(known -> known.addCertificateIds(certificateIds));
  }

  /** A leader serves only once the state has a level that this release serves. */
  private void updateRole() {
    StateSummary summary = getState().getSummary();
    appliedFeatureLevel = summary.getFormatVersion();
    if (closed) {
      return;
    }
    if (LevelMigration.isRequired(summary, dependencies.featureLevels())) {
      if (migration == null) {
        migration = new LevelMigration(dependencies, rpcClient, getState(), leading);
      }
      return;
    }
    endMigration();
    if (leading && leadership == null) {
      LOG.info("Serving as the leader from appliedIndex={}", getState().getAppliedIndex());
      updateClusterUuid();
      leadership =
          new Leadership(
              dependencies,
              getState(),
              nodeConnections.getRpcClient(),
              servicesFactory,
              afterOutage,
              followedConfirmedLeader);
    }
  }

  private void endMigration() {
    Optional.ofNullable(migration).ifPresent(LevelMigration::close);
    migration = null;
  }

  private void endLeadership() {
    leading = false;
    endMigration();
    Leadership ended = leadership;
    leadership = null;
    if (ended != null) {
      LOG.info("Stopped serving as the leader");
      ended.close();
      nodeConnections.replaceRpcClient();
    }
  }

  private final class LogListener implements ReplicatedLog.Listener {
    @Override
    public void applyEntry(long index, ByteString bytes) {
      EventLoop eventLoop = dependencies.network().getEventLoop();
      long startNanos = eventLoop.nanoTime();
      leaderSeen = leaderSeen || !dependencies.log().getLeaderAddress().isEmpty();
      LogEntry entry = MetadataState.parseEntry(index, bytes);
      followedConfirmedLeader =
          followedConfirmedLeader
              || (entry.getHistoryConfirmed() && dependencies.log().isEntryOfCurrentLeader());
      List<CommandResult> results =
          getState()
              .applyEntry(index, entry, leadership == null ? NO_LISTENER : leadership.getLeader());
      if (clusterUuid.isEmpty()) {
        updateClusterUuid();
      }
      for (Command command : entry.getCommandsList()) {
        if (command.hasRecordRevocations()) {
          addRevocations(command.getRecordRevocations().getCertificateIdsList());
          dependencies.log().requestSnapshot();
        }
      }
      dependencies.metrics().recordApply(results.size(), eventLoop.nanoTime() - startNanos);
      if (leadership != null) {
        leadership.completeEntry(entry, results);
      }
      if (entry.getFormatVersion() != appliedFeatureLevel || migration != null) {
        updateRole();
      }
    }

    @Override
    public void onLeadershipAcquired() {
      endMigration();
      leading = true;
      afterOutage = !leaderSeen;
      leaderSeen = true;
      updateRole();
    }

    @Override
    public void onLeadershipLost() {
      endLeadership();
      updateRole();
    }

    @Override
    public void onSnapshotInstalled() {
      endLeadership();
      state = null;
      clusterUuid = "";
      updateRole();
    }
  }
}
