package io.chainfs.simulation.fault;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Crashes, power losses, pauses, drains, leader changes and clock jumps. */
record ProcessFaults(
    SimulatedCluster cluster, FaultBudget budget, Sampler sampler, Supervisor supervisor) {
  List<Fault> listFaults() {
    return List.of(
        new Fault(
            "crash",
            8,
            injection -> stopHosts(injection, List.of(injection.host()), SimulatedHost::crash)),
        new Fault(
            "power loss",
            6,
            injection -> stopHosts(injection, List.of(injection.host()), SimulatedHost::losePower)),
        new Fault("power loss of many hosts", 4, this::cutPowerOfManyHosts),
        new Fault(
            "writer crash",
            3,
            injection ->
                stopHosts(
                    injection,
                    List.of(injection.chooseTarget(cluster.getClientHosts(), sampler)),
                    SimulatedHost::crash)),
        new Fault("pause", 6, this::pauseHost),
        new Fault("drain", 3, this::drainHost),
        new Fault("leader change", 4, injection -> cluster.changeLeader()),
        new Fault("decommission", 1, this::decommissionHost),
        new Fault(
            "token key rotation",
            1,
            injection ->
                cluster
                    .getDefaultClient()
                    .getClient()
                    .call(AdminMethods.ROTATE_TOKEN_KEY, Empty.getDefaultInstance())),
        new Fault("clock jump", 1, this::jumpClock));
  }

  private void decommissionHost(Injection injection) {
    DecommissionNodeRequest request =
        DecommissionNodeRequest.newBuilder()
            .setNode(injection.chooseTarget(cluster.getStorageHosts(), sampler).getAddress())
            .build();
    cluster.getDefaultClient().getClient().call(AdminMethods.DECOMMISSION_NODE, request);
    injection.addRevert(supervisor::cancelDecommissions);
  }

  private void jumpClock(Injection injection) {
    SimulatedProcess process = injection.host().getProcess();
    Duration offset = Duration.ofMinutes(sampler.chooseInt(-3000, 3000));
    process.jumpClock(offset);
    injection.addRevert(() -> process.jumpClock(offset.negated()));
  }

  private void cutPowerOfManyHosts(Injection injection) {
    stopHosts(
        injection,
        sampler.chooseSubset(cluster.listHosts(), sampler.choose(List.of(0.4, 0.7, 1.0))),
        SimulatedHost::losePower);
  }

  private void stopHosts(
      Injection injection, List<SimulatedHost> hosts, Consumer<SimulatedHost> stop) {
    for (SimulatedHost host : hosts) {
      if (budget.allowsCrash(host)) {
        stop.accept(host);
        injection.addRevert(() -> supervisor.startHost(host));
      }
    }
  }

  private void pauseHost(Injection injection) {
    injection.host().pause();
    injection.addRevert(injection.host()::resume);
  }

  private void drainHost(Injection injection) {
    StorageHost host = injection.chooseTarget(cluster.getStorageHosts(), sampler);
    host.drain();
    injection.addRevert(
        () -> {
          host.crash();
          supervisor.startHost(host);
        });
  }
}
