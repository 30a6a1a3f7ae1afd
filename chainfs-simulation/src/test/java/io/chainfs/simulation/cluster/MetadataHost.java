package io.chainfs.simulation.cluster;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.leader.LeaderServicesFactory;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.SimulatedLogGroup;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.service.MetadataService;
import io.chainfs.metadata.service.ServiceFactory;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.service.runtime.ServiceMetrics;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A production metadata service on a simulated log and an in-memory store. */
public final class MetadataHost extends SimulatedHost {
  static final String CLUSTER_ID = "simulation";

  private final SimulatedLogGroup logGroup;
  private Settings settings;
  private final MeterRegistry meters;
  private final VersionRange featureLevels;

  MetadataHost(
      Simulation simulation,
      String name,
      SimulatedLogGroup logGroup,
      Settings settings,
      MeterRegistry meters,
      VersionRange featureLevels) {
    super(simulation, name);
    this.logGroup = logGroup;
    this.settings =
        settings.withOverrides(Map.of(TransportSettings.LISTEN_ADDRESS.key(), getAddress()));
    this.meters = meters;
    this.featureLevels = featureLevels;
  }

  /** Returns this member's applied state. The view is valid until the simulation advances. */
  public StateView readState() {
    return new MetadataState(getStore(), 0);
  }

  /** Takes effect at the next start. */
  public void overrideSetting(String key, String value) {
    settings = settings.withOverrides(Map.of(key, value));
  }

  /** Edits the commands that leaders propose until the result runs, to act as another release. */
  public Runnable editCommands(Consumer<Command.Builder> editor) {
    logGroup.setEntryEditor(
        bytes -> {
          LogEntry.Builder entry = MetadataState.parseEntry(0, bytes).toBuilder();
          entry.getCommandsBuilderList().forEach(editor);
          return entry.build().toByteString();
        });
    return () -> logGroup.setEntryEditor(UnaryOperator.identity());
  }

  public Map<Integer, ByteString> listAppliedEntries() {
    return logGroup.listAppliedEntries(getAddress());
  }

  public InMemoryKeyValueStore getStore() {
    return logGroup.getStore(getAddress());
  }

  @Override
  void onStarted() {
    SimulatedProcess process = getProcess();
    Network clientNetwork = process.startThread();
    RpcServer server = new RpcServer(clientNetwork.getEventLoop(), process.getEventLoop());
    ReplicatedLog log = logGroup.startMember(getAddress(), process);
    MetadataService service =
        ServiceFactory.createService(
            new ServiceDependencies(
                process,
                process.startThread(),
                log,
                settings,
                CLUSTER_ID,
                meters,
                new ServiceMetrics(meters),
                process.getEventLoop().getRandom(),
                featureLevels),
            getStore(),
            server,
            new LeaderServicesFactory(settings, meters));
    service.start();
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) -> CompletableFuture.completedFuture(describeMember(log, service)));
    process.listen(getAddress(), List.of(new Network.Acceptor(clientNetwork, server::accept)));
  }

  private MemberStatus describeMember(ReplicatedLog log, MetadataService service) {
    return MemberStatus.newBuilder()
        .setAddress(getAddress())
        .setClusterId(CLUSTER_ID)
        .setClusterUuid(service.getClusterUuid())
        .setElapsedMillis(service.getElapsedMillis())
        .setVoting(true)
        .setLeader(getAddress().equals(log.getLeaderAddress()))
        .setLeaderAddress(log.getLeaderAddress())
        .addAllMemberAddresses(log.getMemberAddresses())
        .build();
  }
}
