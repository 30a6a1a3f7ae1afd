package io.chainfs.simulation;

import io.chainfs.simulation.bug.PlantedBug;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.fault.FaultInjector;
import io.chainfs.simulation.history.History;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.invariant.CleanShutdown;
import io.chainfs.simulation.invariant.CompleteWatches;
import io.chainfs.simulation.invariant.Durability;
import io.chainfs.simulation.invariant.ImmutableSnapshots;
import io.chainfs.simulation.invariant.LinearizableNamespace;
import io.chainfs.simulation.invariant.Liveness;
import io.chainfs.simulation.invariant.MonotonicLength;
import io.chainfs.simulation.invariant.NoDiscardedFollowerBytes;
import io.chainfs.simulation.invariant.NoServiceFromMountPoints;
import io.chainfs.simulation.invariant.NoStaleReplicas;
import io.chainfs.simulation.invariant.NoUnexpectedErrors;
import io.chainfs.simulation.invariant.NoUnexplainedExits;
import io.chainfs.simulation.invariant.NoUnexplainedWaits;
import io.chainfs.simulation.invariant.NoUnprovenDamage;
import io.chainfs.simulation.invariant.NoUnrequestedDeletions;
import io.chainfs.simulation.invariant.PipelineTracker;
import io.chainfs.simulation.invariant.Prefix;
import io.chainfs.simulation.invariant.RackSpread;
import io.chainfs.simulation.invariant.SingleWriter;
import io.chainfs.simulation.invariant.StandbyContent;
import io.chainfs.simulation.invariant.StandbyIsolation;
import io.chainfs.simulation.invariant.StandbyRecords;
import io.chainfs.simulation.invariant.ThreeCopies;
import io.chainfs.simulation.invariant.Visibility;
import io.chainfs.simulation.workload.Workload;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: a cluster, a workload and bursts of faults, all derived from the seed. */
public final class SeededRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeededRun.class);

  /** Multiples of this seed keep their clients running between bursts, concurrently with repair. */
  private static final int CONTINUOUS_LOAD_SEED_INTERVAL = 8;

  /** One seed of this many adds clients that edit, delete and restore closed files. */
  private static final int CONTENT_SEED_INTERVAL = 5;

  /** One seed of this many adds clients that append atomically. */
  private static final int STAGED_APPEND_SEED_INTERVAL = 3;

  /** One seed of this many has two or three racks. */
  private static final int RACK_SEED_INTERVAL = 7;

  private final Simulation simulation;
  private final PlantedBug bug;
  private final Sampler sampler;
  private final Coverage coverage = new Coverage();
  private Predicate<String> faultNameFilter = name -> true;
  private Predicate<HistoryListener> listenerFilter = listener -> true;

  private boolean watchesEnabled;
  private boolean snapshotsEnabled;

  public SeededRun(long seed, PlantedBug bug) {
    this.simulation = new Simulation(seed);
    this.bug = bug;
    this.sampler = new Sampler(simulation.getRandom());
  }

  /**
   * Bursts inject only {@code faultNames}, and no listener ends the run before {@code invariant}
   * can.
   */
  public SeededRun restrictRun(Set<String> faultNames, Class<?> invariant) {
    faultNameFilter = faultNames::contains;
    listenerFilter =
        listener -> listener instanceof PipelineTracker || invariant.isInstance(listener);
    return this;
  }

  /** Adds two watchers, and the content clients. */
  public SeededRun enableWatches() {
    watchesEnabled = true;
    return this;
  }

  /** Adds a client that takes snapshots of the root. */
  public SeededRun enableSnapshots() {
    snapshotsEnabled = true;
    return this;
  }

  /** Throws a {@link Violation}, or whatever a state machine has thrown. */
  public void run() {
    runIf(faults -> true);
  }

  /** Only starts the cluster, and returns the share of {@code faultNames} in this seed's bursts. */
  public double computeFaultProbability(Set<String> faultNames) {
    return runIf(faults -> false).getProbability(faultNames);
  }

  private FaultInjector runIf(Predicate<FaultInjector> condition) {
    Duration leaseTimeout = Duration.ofSeconds(sampler.choose(List.of(4, 60)));
    SimulatedCluster cluster = SimulatedCluster.start(simulation, chooseOptions(leaseTimeout));
    History history =
        new History(
            simulation,
            createListeners(cluster, leaseTimeout).stream().filter(listenerFilter).toList());
    simulation.getNetwork().addInterceptor(bug::interceptFrame);
    for (StorageHost host : cluster.getStorageHosts()) {
      host.setExitListener(
          cause -> history.publish(listener -> listener.onNodeExited(host, cause)));
    }
    Workload workload = new Workload(cluster, sampler, history);
    List<CompleteWatches> watches =
        watchesEnabled
            ? List.of(
                new CompleteWatches(cluster, "watcher-0", "/"),
                new CompleteWatches(cluster, "watcher-1", "/names/a"))
            : List.of();
    boolean contentClients = watchesEnabled || simulation.getSeed() % CONTENT_SEED_INTERVAL == 0;
    if (contentClients) {
      workload.startContentClients(coverage);
    }
    boolean stagedAppends = simulation.getSeed() % STAGED_APPEND_SEED_INTERVAL == 1;
    if (stagedAppends) {
      workload.startStagedAppendClients(coverage);
    }
    ImmutableSnapshots snapshots = new ImmutableSnapshots(cluster, history, coverage);
    if (snapshotsEnabled) {
      workload.startSnapshotClient(snapshots, coverage);
    }
    FaultInjector faults =
        new FaultInjector(
            cluster, workload.getNamespaceClients(), sampler, history, coverage, faultNameFilter);
    if (!condition.test(faults)) {
      return faults;
    }

    simulation.runFor(sampler.chooseMillis(100, 1000));
    for (int burstCount = sampler.chooseInt(1, 4); burstCount > 0; burstCount--) {
      Duration quietPeriod = faults.runBurst();
      if (simulation.getSeed() % CONTINUOUS_LOAD_SEED_INTERVAL != 0) {
        workload.suspend(quietPeriod);
      }
      simulation.runFor(quietPeriod);
    }
    faults.runLongOutageOfDamagedHosts();
    LOG.info("{} Faults have stopped", Duration.ofNanos(simulation.nanoTime()));

    if (getRackCount() > 0) {
      new RackSpread(cluster).verifyOpenChains(workload, coverage);
    }
    workload.requestStop();
    Liveness liveness = new Liveness(cluster, history);
    liveness.awaitIdleClients(workload);
    if (snapshotsEnabled) {
      snapshots.verifyAndDeleteSnapshots(liveness);
    }
    if (stagedAppends) {
      workload.verifyAndDeleteAppends(liveness);
    }
    liveness.awaitReadyStandby();
    if (leaseTimeout.toMinutes() == 0 && sampler.chooseBoolean(0.5)) {
      liveness.awaitLeaseExpiry();
    }
    if (contentClients) {
      workload.verifyAndDeleteContent(liveness);
    }
    liveness.verifyFiles();
    watches.forEach(watch -> coverage.add("watch events", watch.verifyEvents()));
    new CleanShutdown(cluster).verifyShutdown();
    history.publish(HistoryListener::onRunFinished);
    simulation.runFor(Duration.ZERO);
    for (Counter counter : cluster.getMeters().get("chainfs.leader.events").counters()) {
      coverage.add(
          "leader: " + counter.getId().getTag("event").replace('_', ' '), (long) counter.count());
    }
    coverage.add("simulated seconds", Duration.ofNanos(simulation.nanoTime()).toSeconds());
    return faults;
  }

  Coverage getCoverage() {
    return coverage;
  }

  /** Returns a hash of the time and content of every frame. */
  long getTrafficHash() {
    return simulation.getNetwork().getTrafficHash();
  }

  private int getRackCount() {
    return simulation.getSeed() % RACK_SEED_INTERVAL == 0
        ? 2 + Math.floorMod(simulation.getSeed(), 2)
        : 0;
  }

  private ClusterOptions chooseOptions(Duration leaseTimeout) {
    ClusterOptions options =
        new ClusterOptions()
            .setMaxShardCount(simulation.getSeed() % 3 == 0 ? 3 : 1)
            .setRackCount(getRackCount())
            .setStorageNodeCount(sampler.chooseInt(3, 7))
            .setSeparateDataDiskCount(sampler.choose(List.of(0, 0, 1, 2)))
            .setMetadataMemberCount(sampler.chooseBoolean(0.9) ? 3 : 5)
            .set("metadata.cache.records", sampler.choose(List.of("8", "1000")))
            .set("placement.policy", sampler.choose(List.of("copyset", "random")))
            .set("rebalance.threshold.percent", "1")
            .set("storage.transfer.buffer.size", sampler.choose(List.of("64KiB", "32MiB")))
            .set("lease.timeout", leaseTimeout.toSeconds() + "s")
            .set("repair.delay", sampler.choose(List.of("1s", "5s")))
            .set("storage.journal.size", sampler.choose(List.of("64KiB", "128KiB", "256KiB")))
            .set("storage.scrub.delay", sampler.choose(List.of("5s", "600s")))
            .set(
                "client.write.log.recovery",
                sampler.choose(List.of("next-block", "next-block", "copy")))
            .set("client.write.fan.out", String.valueOf(sampler.chooseBoolean(0.2)))
            .set("client.write.window.size", sampler.choose(List.of("64KiB", "32MiB")));
    options
        .set("storage.journal.max.size", sampler.choose(List.of("64KiB", "1MiB")))
        .set("storage.cache.size", sampler.choose(List.of("64KiB", "1MiB")))
        .set("storage.rewrite.delay", sampler.choose(List.of("10ms", "3s", "300s")));
    bug.configureCluster(options);
    return options;
  }

  private List<HistoryListener> createListeners(SimulatedCluster cluster, Duration leaseTimeout) {
    PipelineTracker pipelines = new PipelineTracker(simulation);
    return List.of(
        pipelines,
        new Durability(),
        new Visibility(),
        new MonotonicLength(cluster),
        new SingleWriter(simulation, leaseTimeout),
        new Prefix(),
        new NoDiscardedFollowerBytes(cluster),
        new ThreeCopies(cluster, pipelines),
        new NoStaleReplicas(cluster, pipelines),
        new StandbyIsolation(cluster, pipelines),
        new StandbyContent(cluster, pipelines),
        new StandbyRecords(cluster),
        new LinearizableNamespace(),
        new NoUnprovenDamage(cluster),
        new NoUnrequestedDeletions(cluster),
        new NoUnexpectedErrors(),
        new NoUnexplainedExits(cluster),
        new NoUnexplainedWaits(cluster),
        new NoServiceFromMountPoints(cluster),
        new StandbyCounter(coverage),
        new RecoveryPathCounter(coverage));
  }
}
