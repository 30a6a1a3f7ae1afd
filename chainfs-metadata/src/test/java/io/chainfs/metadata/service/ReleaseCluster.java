package io.chainfs.metadata.service;

import io.chainfs.config.Settings;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.SimulatedLogGroup;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.service.runtime.ServiceMetrics;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Three simulated members, each of which runs with the feature levels of some release. */
final class ReleaseCluster {
  static final List<String> ADDRESSES = List.of("metadata-0:1", "metadata-1:1", "metadata-2:1");

  final Simulation simulation = new Simulation(1);
  final SimulatedLogGroup group = new SimulatedLogGroup(simulation, ADDRESSES);
  final Map<String, SimulatedProcess> processes = new TreeMap<>();
  final SimulatedProcess client = simulation.startProcess("client");
  final MetadataChannel channel =
      new MetadataChannel(client.getEventLoop(), new RpcClient(client), ADDRESSES);
  LeaderContext leaderContext;

  /** Restarts all members at one instant. */
  void startMembers(VersionRange release) throws IOException {
    for (String address : ADDRESSES) {
      startMember(address, release);
    }
  }

  void restartMembers(List<String> addresses, VersionRange release) throws IOException {
    for (String address : addresses) {
      startMember(address, release);
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  void startMember(String address, VersionRange release) throws IOException {
    Optional.ofNullable(processes.get(address)).ifPresent(SimulatedProcess::crash);
    SimulatedProcess process = simulation.startProcess(address.substring(0, address.indexOf(':')));
    processes.put(address, process);
    RpcServer server = new RpcServer(process.getEventLoop());
    ReplicatedLog log = group.startMember(address, process);
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) ->
            CompletableFuture.completedFuture(
                MemberStatus.newBuilder().setLeaderAddress(log.getLeaderAddress()).build()));
    LeaderServices.Factory factory =
        new LeaderServices.Factory() {

          @Override
          public LeaderServices startServices(LeaderContext context) {
            leaderContext = context;
            return new FixedPlacementServices(context);
          }
        };
    MeterRegistry registry = new SimpleMeterRegistry();
    new MetadataService(
            new ServiceDependencies(
                process,
                process.startThread(),
                log,
                Settings.empty(),
                "cluster",
                registry,
                new ServiceMetrics(registry),
                simulation.getRandom(),
                release),
            group.getStore(address),
            server,
            factory)
        .start();
    process.getNetwork().listen(address, server::accept);
  }
}
