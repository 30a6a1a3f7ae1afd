package io.chainfs.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.log.SimulatedLogGroup;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.simulation.SimulatedNetwork;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A whole cluster of production state machines in virtual time. Its hosts are named {@code
 * metadata-0}, {@code storage-0} and so on. A test injects faults through the hosts, their disks
 * and {@link #getNetwork}, and advances time through {@link #getSimulation}.
 */
public final class SimulatedCluster {
  private final Simulation simulation;
  private final Settings settings;
  private final SimulatedLogGroup logGroup;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Map<String, SimulatedHost> hostsByName = new LinkedHashMap<>();
  private final List<MetadataHost> metadataHosts;
  private final List<StorageHost> storageHosts;
  private final List<ClientHost> clientHosts = new ArrayList<>();
  private final Map<String, StorageHost> copiesByName = new LinkedHashMap<>();
  private final ClientHost defaultClient;

  private SimulatedCluster(Simulation simulation, ClusterOptions options) {
    this.simulation = simulation;
    List<String> memberNames = createNames("metadata", options.metadataMemberCount);
    List<String> memberAddresses = memberNames.stream().map(SimulatedHost::toAddress).toList();
    settings =
        options.settings.withOverrides(
            Map.of(TransportSettings.METADATA_ADDRESSES.key(), String.join(",", memberAddresses)));
    logGroup = new SimulatedLogGroup(simulation, memberAddresses);
    metadataHosts =
        memberNames.stream()
            .map(
                name ->
                    startHost(
                        new MetadataHost(
                            simulation, name, logGroup, settings, meters, options.featureLevels)))
            .toList();
    List<StorageHost> hosts = new ArrayList<>();
    for (String name : createNames("storage", options.storageNodeCount)) {
      Map<String, String> rack =
          options.rackCount == 0
              ? Map.of()
              : Map.of("node.rack", "rack-" + hosts.size() % options.rackCount);
      hosts.add(
          startHost(
              new StorageHost(simulation, name, options, settings.withOverrides(rack), meters)));
    }
    storageHosts = List.copyOf(hosts);
    defaultClient = startClient("client");
  }

  /** Returns once every storage node has registered. */
  public static SimulatedCluster start(Simulation simulation, ClusterOptions options) {
    FrameLogger.installIfEnabled(simulation);
    SimulatedCluster cluster = new SimulatedCluster(simulation, options);
    simulation.runUntil(() -> cluster.storageHosts.stream().allMatch(StorageHost::isReady));
    return cluster;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public SimulatedNetwork getNetwork() {
    return simulation.getNetwork();
  }

  /** Returns the registry that all servers share, so its counters are cluster-wide sums. */
  public MeterRegistry getMeters() {
    return meters;
  }

  public ClientHost startClient(String name) {
    ClientHost client = startHost(new ClientHost(simulation, name, settings));
    clientHosts.add(client);
    return client;
  }

  /** Starts a node on copies of the disks of {@code original}. No list of hosts includes it. */
  public StorageHost startCopy(StorageHost original) {
    StorageHost copy = original.createCopy(simulation, "storage-copy-" + copiesByName.size());
    copiesByName.put(copy.getName(), copy);
    copy.start();
    return copy;
  }

  /** Returns the client that every cluster starts with. */
  public ClientHost getDefaultClient() {
    return defaultClient;
  }

  public List<SimulatedHost> listHosts() {
    return List.copyOf(hostsByName.values());
  }

  public List<MetadataHost> getMetadataHosts() {
    return metadataHosts;
  }

  public List<StorageHost> getStorageHosts() {
    return storageHosts;
  }

  public List<ClientHost> getClientHosts() {
    return clientHosts;
  }

  public SimulatedHost getHost(String name) {
    return requireNonNull(hostsByName.getOrDefault(name, copiesByName.get(name)), name);
  }

  public StorageHost getStorageHost(String name) {
    return (StorageHost) getHost(name);
  }

  public StorageHost getStorageHost(ReplicaLocation replica) {
    return Stream.concat(storageHosts.stream(), copiesByName.values().stream())
        .filter(host -> host.getAddress().equals(replica.getAddress()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the holders of the file's last committed block; if it is open, in chain order. */
  public List<StorageHost> locateLastBlock(String path) {
    List<LocatedBlock> blocks = simulation.await(defaultClient.locateBlocks(path));
    return blocks.get(blocks.size() - 1).getReplicasList().stream()
        .map(this::getStorageHost)
        .toList();
  }

  /** Runs the simulation until a metadata member leads. */
  public MetadataHost awaitLeader() {
    simulation.runUntil(() -> !logGroup.getLeaderAddress().isEmpty());
    return metadataHosts.get(logGroup.getAddresses().indexOf(logGroup.getLeaderAddress()));
  }

  /** Replays the most recent member's whole log on a copy of its store, as a restore does. */
  public InMemoryKeyValueStore replayMostRecentMember() {
    String address = logGroup.findMostRecentMember();
    InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    store.installSnapshot(logGroup.getStore(address));
    MetadataState state = new MetadataState(store, 0);
    logGroup
        .listEntries(address)
        .tailMap(Math.toIntExact(store.getAppliedIndex()), /* inclusive= */ false)
        .forEach(
            (index, bytes) ->
                state.applyEntry(
                    index, MetadataState.parseEntry(index, bytes), new StateListener() {}));
    return store;
  }

  /** Returns a copy of the leader's applied state. */
  public InMemoryKeyValueStore backUpMetadata() {
    InMemoryKeyValueStore backup = new InMemoryKeyValueStore();
    backup.installSnapshot(awaitLeader().getStore());
    return backup;
  }

  /** Returns a backup whose summary has been modified by {@code modifier}. */
  public InMemoryKeyValueStore backUpMetadata(UnaryOperator<StateSummary.Builder> modifier) {
    InMemoryKeyValueStore backup = backUpMetadata();
    StateSummary.Builder summary = awaitLeader().readState().getSummary().toBuilder();
    RecordStore records = new RecordStore(backup, 0);
    records.put(Table.SUMMARY, Table.SUMMARY.prefix(), modifier.apply(summary).build());
    records.flush(backup, backup.getAppliedIndex());
    return backup;
  }

  /** Restarts the metadata members from {@code backup}. All other hosts keep their state. */
  public void restoreMetadata(InMemoryKeyValueStore backup) {
    restoreMetadata(backup, List.of());
  }

  /** Like {@link #restoreMetadata(InMemoryKeyValueStore)}, with {@code --lost} for some hosts. */
  public void restoreMetadata(InMemoryKeyValueStore backup, List<StorageHost> lostHosts) {
    metadataHosts.forEach(SimulatedHost::crash);
    simulation.runFor(Duration.ofSeconds(1));
    logGroup.replaceDisks(prepareRestore(backup, lostHosts));
    metadataHosts.forEach(SimulatedHost::start);
  }

  /** Restarts every member on {@code oldCopy}, without a restore. */
  public void rollBackMetadata(InMemoryKeyValueStore oldCopy) {
    metadataHosts.forEach(SimulatedHost::crash);
    logGroup.replaceDisks(oldCopy);
    metadataHosts.forEach(SimulatedHost::start);
  }

  /** Starts a second group from {@code backup}. No other host is configured with its address. */
  public void startRestoredCopy(InMemoryKeyValueStore backup) {
    String name = "metadata-copy";
    SimulatedLogGroup group =
        new SimulatedLogGroup(simulation, List.of(SimulatedHost.toAddress(name)));
    group.replaceDisks(prepareRestore(backup, List.of()));
    new MetadataHost(
            simulation,
            name,
            group,
            settings,
            new SimpleMeterRegistry(),
            VersionRange.FEATURE_LEVELS)
        .start();
  }

  private InMemoryKeyValueStore prepareRestore(
      InMemoryKeyValueStore backup, List<StorageHost> lostHosts) {
    List<StorageHost> hosts = new ArrayList<>(storageHosts);
    copiesByName.values().stream().filter(SimulatedHost::isRunning).forEach(hosts::add);
    return new SimulatedRestore(simulation, defaultClient, backup).prepareStore(hosts, lostHosts);
  }

  /** Makes a random follower stand for election. */
  public void changeLeader() {
    List<String> followers = new ArrayList<>(logGroup.getAddresses());
    followers.remove(logGroup.getLeaderAddress());
    logGroup.forceElection(followers.get(simulation.getRandom().nextInt(followers.size())));
  }

  private <H extends SimulatedHost> H startHost(H host) {
    hostsByName.put(host.getName(), host);
    host.start();
    return host;
  }

  private static List<String> createNames(String role, int count) {
    return IntStream.range(0, count).mapToObj(index -> role + "-" + index).toList();
  }
}
