package io.chainfs.metadata.server;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.http.HttpEndpoint;
import io.chainfs.metadata.audit.AuditLog;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.member.GroupMember;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.service.MetadataService;
import io.chainfs.metadata.status.StatusMonitor;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.ReloadHandler;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the {@link MetadataService} on the service's event loop, and its RPC port on another. */
final class ServiceHost implements GroupMember.Service {
  private static final Duration RESOLUTION_INTERVAL = Duration.ofSeconds(1);

  private final Settings settings;
  private final Network network;
  private final Network clientNetwork;
  private final Network managementNetwork;
  private final EventLoop loop;
  private final HttpEndpoint httpEndpoint;
  private final ReloadHandler reloadHandler;
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private volatile @Nullable MetadataService service;
  private EventLoop.@Nullable Timer resolutionTimer;
  private volatile @Nullable ClientPort port;

  ServiceHost(
      Settings settings,
      Network network,
      Network clientNetwork,
      Network managementNetwork,
      HttpEndpoint httpEndpoint,
      ReloadHandler reloadHandler) {
    this.reloadHandler = reloadHandler;
    this.settings = settings;
    this.network = network;
    this.managementNetwork = managementNetwork;
    this.clientNetwork = clientNetwork;
    this.httpEndpoint = httpEndpoint;
    loop = network.getEventLoop();
  }

  @Override
  public void start(GroupMember member, String clusterId) throws IOException {
    String statusUrl = StatusMonitor.getStatusUrl(settings);
    RpcServer rpcServer = new RpcServer(clientNetwork.getEventLoop(), loop);
    rpcServer.setCallObserver(AuditLog.createCallObserver(loop));

    rpcServer.register(AdminMethods.RELOAD, reloadHandler);
    BackupHandlers backups =
        new BackupHandlers(
            loop, member, GroupSettings.getDirectory(settings).resolve("backup.tmp"), clusterId);

    closeActions.push(backups::close);

    MeterRegistry registry = httpEndpoint.getMeterRegistry();
    MetadataService newService =
        new MetadataService(
            network,
            managementNetwork,
            member.getLog(),
            member.getStore(),
            rpcServer,
            settings,
            clusterId,
            registry);
    service = newService;
    newService.start();
    closeActions.push(newService::close);
    resolveHosts(member);
    closeActions.push(() -> requireNonNull(resolutionTimer).cancel());
    backups.start(rpcServer, newService);
    newService.registerRelayedMethod(
        rpcServer, GroupMethods.REPLACE_MEMBER, (peer, request) -> member.replaceMember(request));
    rpcServer.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) ->
            CompletableFuture.completedFuture(
                member.getStatus().toBuilder()
                    .setVoting(member.getStatus().getVoting() && !newService.isMigrating())
                    .setClusterId(clusterId)
                    .setStatusUrl(statusUrl)
                    .setClusterUuid(newService.getClusterUuid())
                    .setElapsedMillis(newService.getElapsedMillis())
                    .build()));

    Gauge.builder("chainfs.raft.term", () -> member.getStatus().getTerm()).register(registry);
    Gauge.builder("chainfs.raft.applied.index", () -> member.getStatus().getAppliedLogIndex())
        .register(registry);
    Gauge.builder("chainfs.raft.leader", () -> member.getStatus().getLeader() ? 1 : 0)
        .register(registry);
    Gauge.builder("chainfs.raft.voting", () -> member.getStatus().getVoting() ? 1 : 0)
        .register(registry);
    if (!statusUrl.isEmpty()) {
      StatusMonitor monitor = new StatusMonitor(network, member.getLog()::getMemberAddresses);
      closeActions.push(monitor::close);
      monitor.addRoutes(httpEndpoint);
    }
    String address = settings.get(TransportSettings.LISTEN_ADDRESS);
    Tasks.runAndWait(
        clientNetwork.getEventLoop(),
        () ->
            port =
                new ClientPort(
                    clientNetwork,
                    address,
                    rpcServer,
                    () -> !member.isCatchingUp(),
                    member::isStalled));
  }

  /** Every member keeps all servers' IP addresses, so that a failover needs no name service. */
  private void resolveHosts(GroupMember member) {
    resolutionTimer = loop.schedule(RESOLUTION_INTERVAL, () -> resolveHosts(member));
    GroupPeers.resolveRaftHosts(member.getLog().getMemberAddresses(), network.getHostCache());
    requireNonNull(service).getStorageAddresses().forEach(network.getHostCache()::findIpAddress);
  }

  @Override
  public List<String> getWitnessAddresses() {
    return requireNonNull(service).getWitnessAddresses();
  }

  @Override
  public String getClusterUuid() {
    return requireNonNull(service).getClusterUuid();
  }

  @Override
  public int getFeatureLevel() {
    return requireNonNull(service).getFeatureLevel();
  }

  @Override
  public int getAppliedFeatureLevel() {
    return requireNonNull(service).getAppliedFeatureLevel();
  }

  @Override
  public boolean containsEntry(Authority history) {
    return requireNonNull(service).containsEntry(history);
  }

  @Override
  public boolean isOwnNode(Authority history) {
    return requireNonNull(service).isOwnNode(history);
  }

  /** Thread-safe. */
  boolean isServing() {
    ClientPort current = port;
    return current != null && current.isOpen() && !requireNonNull(service).isMigrating();
  }

  /** Thread-safe. */
  CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(
            () -> Optional.ofNullable(port).ifPresent(ClientPort::close),
            clientNetwork.getEventLoop())
        .thenRunAsync(() -> closeActions.forEach(Runnable::run), loop);
  }
}
