package io.chainfs.simulation.fault;

import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.History;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects bursts of overlapping faults. Each run uses a random subset of the fault kinds, which
 * makes particular combinations more likely than a uniform mix does.
 */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  /** The faults that affect no storage host other than their target. */
  private static final Set<String> SINGLE_HOST_FAULT_NAMES =
      Set.of(
          "crash",
          "power loss",
          "writer crash",
          "pause",
          "drain",
          "leader change",
          "isolated host",
          "one-way partition",
          "connection reset",
          "blocked disk",
          "wiped disk",
          "disk rollback",
          "unreported rollback",
          "damaged replica file",
          "damaged journal");

  /** One seed of this many restores the metadata before and after its bursts. */
  private static final int RESTORE_SEED_INTERVAL = 7;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Sampler sampler;
  private final Coverage coverage;
  private final FaultBudget budget;
  private final RestoreFault restore;
  private final boolean restoresEnabled;
  private final List<Fault> weightedFaults = new ArrayList<>();
  private final List<Fault> singleHostFaults = new ArrayList<>();
  private final List<Predicate<SimulatedFrame>> triggers = new ArrayList<>();
  private long burstEndNanos;

  public FaultInjector(
      SimulatedCluster cluster,
      List<ClientHost> crashExemptClients,
      Sampler sampler,
      History history,
      Coverage coverage,
      Predicate<String> faultNameFilter) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.sampler = sampler;
    this.coverage = coverage;
    budget = new FaultBudget(cluster.getStorageHosts(), crashExemptClients, sampler);
    restoresEnabled =
        simulation.getSeed() % RESTORE_SEED_INTERVAL == 3
            && faultNameFilter.test(RestoreFault.NAME);
    Supervisor supervisor = new Supervisor(cluster, budget);
    restore = new RestoreFault(cluster, budget, supervisor, history, coverage);
    List<Fault> faults =
        new ArrayList<>(new ProcessFaults(cluster, budget, sampler, supervisor).listFaults());
    faults.addAll(new NetworkFaults(cluster, simulation, sampler).listFaults());
    faults.addAll(new DiskFaults(cluster, sampler, budget, supervisor, history).listFaults());
    for (Fault fault : faults) {
      if (SINGLE_HOST_FAULT_NAMES.contains(fault.name())) {
        singleHostFaults.addAll(Collections.nCopies(fault.weight(), fault));
      }
    }
    faults.removeIf(fault -> !faultNameFilter.test(fault.name()));
    if (faults.isEmpty()) {
      throw new IllegalArgumentException("faultNameFilter matches no fault");
    }
    while (weightedFaults.isEmpty()) {
      for (Fault fault : sampler.chooseSubset(faults, sampler.choose(List.of(0.15, 0.4, 1.0)))) {
        weightedFaults.addAll(Collections.nCopies(fault.weight(), fault));
      }
    }
    simulation.getNetwork().addInterceptor(this::checkTriggers);
  }

  /** Returns the probability that a fault of this run's bursts is one of {@code faultNames}. */
  public double getProbability(Set<String> faultNames) {
    return (double) weightedFaults.stream().map(Fault::name).filter(faultNames::contains).count()
        / weightedFaults.size();
  }

  /** Runs the simulation through one burst, and returns the quiet period that must follow. */
  public Duration runBurst() {
    restoreAtRandom();
    Duration duration = budget.chooseBurstDuration(sampler);
    burstEndNanos = simulation.nanoTime() + duration.toNanos();
    for (int count = sampler.chooseInt(1, 24); count > 0; count--) {
      Predicate<SimulatedFrame> step = ProtocolStep.chooseStep(sampler);
      simulation.schedule(
          sampler.chooseMillis(1, (int) duration.toMillis() / 2), () -> triggers.add(step));
    }
    injectFault(
        weightedFaults, sampler.choose(cluster.listHosts()), sampler.choose(cluster.listHosts()));
    simulation.runFor(duration);
    triggers.clear();
    restoreAtRandom();
    return budget.chooseQuietPeriod(sampler);
  }

  private void restoreAtRandom() {
    if (restoresEnabled && sampler.chooseBoolean(0.5)) {
      restore.restoreMetadata();
    }
  }

  /** Concentrates unrecorded losses and long outages on the damageable hosts. */
  public void runLongOutageOfDamagedHosts() {
    if (!sampler.chooseBoolean(0.15)) {
      return;
    }
    coverage.count("long outage with unrecorded loss");
    Duration duration = sampler.chooseMillis(11_000, 25_000);
    burstEndNanos = simulation.nanoTime() + duration.toNanos();
    List<StorageHost> hosts = budget.getDamageableHosts();
    for (int count = sampler.chooseInt(2, 24); count > 0; count--) {
      simulation.schedule(
          sampler.chooseMillis(1, (int) duration.toMillis() / 2),
          () ->
              injectFault(
                  singleHostFaults, sampler.choose(hosts), sampler.choose(cluster.listHosts())));
    }
    simulation.runFor(duration.plus(budget.chooseQuietPeriod(sampler)));
  }

  private void checkTriggers(SimulatedFrame frame) {
    if (triggers.removeIf(trigger -> trigger.test(frame))) {
      SimulatedHost source = cluster.getHost(frame.getSource());
      SimulatedHost destination = cluster.getHost(frame.getDestination());
      boolean atSource = sampler.chooseBoolean(0.5);
      // The delay selects a moment before, during or after the handling of the frame.
      simulation.schedule(
          Duration.ofNanos(sampler.chooseLogUniform(10_000, 3_000_000)),
          () ->
              injectFault(
                  weightedFaults,
                  atSource ? source : destination,
                  atSource ? destination : source));
    }
  }

  private void injectFault(List<Fault> faults, SimulatedHost host, SimulatedHost peer) {
    int remainingMillis = (int) Duration.ofNanos(burstEndNanos - simulation.nanoTime()).toMillis();
    if (remainingMillis < 1) {
      return;
    }
    Fault fault = sampler.choose(faults);
    LOG.info(
        "{} Injecting {}: host={} peer={}",
        Duration.ofNanos(simulation.nanoTime()),
        fault.name(),
        host,
        peer);
    coverage.count("fault: " + fault.name());
    Injection injection =
        new Injection(host, peer, Duration.ofMillis(remainingMillis), new ArrayList<>());
    fault.action().accept(injection);
    for (Runnable revert : injection.reverts()) {
      Duration delay =
          sampler.chooseBoolean(0.5)
              ? injection.maxDuration()
              : sampler.chooseMillis(1, remainingMillis);
      simulation.schedule(
          delay,
          () -> {
            LOG.info(
                "{} Ending {}: host={} peer={}",
                Duration.ofNanos(simulation.nanoTime()),
                fault.name(),
                host,
                peer);
            revert.run();
          });
    }
  }
}
