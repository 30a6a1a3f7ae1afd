package io.chainfs.storage.shard;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.active.WitnessMemory;
import io.chainfs.storage.chain.FlowControl;
import io.chainfs.storage.chain.StreamService;
import io.chainfs.storage.chain.TrafficStatistics;
import io.chainfs.storage.command.CommandService;
import io.chainfs.storage.command.CopyService;
import io.chainfs.storage.copy.RepairPacer;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.load.LinkMonitor;
import io.chainfs.storage.load.LoadMonitor;
import io.chainfs.storage.read.ReadService;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.standby.StandbyService;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The part of a storage node that one event loop owns: a store with its log, and the connections,
 * streams and copies of its blocks. Any thread may construct it. It is then confined to its loop.
 */
public final class Shard {
  /** Receives, on the shard's loop, the events that concern the whole node. */
  public interface Listener {
    void onReplicaDamaged();

    void onOpenReplicaRestored();

    void onFirstStream();

    void onStoreFailed(ChainFsException cause);
  }

  /** What all shards of a node share. */
  public record Environment(
      int shardCount,
      AccessControl access,
      RepairPacer repairPacer,
      long transferBufferBytes,
      MeterRegistry meters) {}

  private final int shardIndex;
  private final int maxIdleBlockCount;
  private final Network network;
  private final ReplicaStore store;
  private final RpcClient rpc;
  private final LinkMonitor links;
  private final ReplicaTable replicas;
  private final FlowControl flowControl;
  private final StreamService streams;
  private final ReadService reads;
  private final CommandService commands;
  private final CopyService copies;
  private final StandbyService standbys;
  private final LoadMonitor monitor;
  private Runnable openReplicaListener = () -> {};
  private long idleBlockCursor;

  /** Creates a shard for temporary data, which needs no witness. */
  public Shard(int shardIndex, Network network, ReplicaStore store, Environment environment) {
    this(shardIndex, network, store, WitnessMemory.NONE, environment);
  }

  public Shard(
      int shardIndex,
      Network network,
      ReplicaStore store,
      WitnessMemory witnessMemory,
      Environment environment) {
    this.shardIndex = shardIndex;
    maxIdleBlockCount = Limits.MAX_PAGE_ENTRIES / environment.shardCount();
    this.network = network;
    this.store = store;
    EventLoop loop = network.getEventLoop();
    AccessControl access = environment.access();
    MeterRegistry meters = environment.meters();
    rpc = new RpcClient(network);
    links = new LinkMonitor(network);
    replicas = new ReplicaTable(store, witnessMemory);
    flowControl = new FlowControl(loop, environment.transferBufferBytes());
    var copier =
        new ReplicaCopier(
            network, rpc, environment.transferBufferBytes(), environment.repairPacer(), meters);
    var statistics =
        new TrafficStatistics(meters, store.getStallHistory(), store::recordFlushLatency);
    streams =
        new StreamService(
            loop,
            access,
            replicas,
            copier,
            links.getLinks(),
            flowControl,
            statistics,
            shardIndex,
            environment.shardCount());
    reads = new ReadService(loop, access, replicas, meters);
    commands = new CommandService(access, store, replicas);
    copies = new CopyService(loop, access, replicas, copier);
    standbys = new StandbyService(network, rpc, access, store, replicas, streams, copier, meters);
    monitor = new LoadMonitor(loop, store, streams, links, statistics);
  }

  public void start(Listener listener) {
    replicas.pruneWitness();
    store
        .listUnavailableReplicas()
        .forEach(replica -> replicas.reportDamage(replica.getReplicaId()));
    replicas.setDamageListener(listener::onReplicaDamaged);
    openReplicaListener = listener::onOpenReplicaRestored;
    streams.setFirstStreamListener(listener::onFirstStream);
    store.setOverloadSignal(streams::isOverloaded);
    store.setListener(
        new ReplicaStore.Listener() {
          @Override
          public void onReplicaUnavailable(Replica replica) {
            replicas.reportDamage(replica.getReplicaId());
          }

          @Override
          public void onReplicaRestored(Replica replica) {
            reportRestoredReplica(replica);
          }

          @Override
          public void onSaturationEnded() {
            flowControl.resumeStreams();
          }

          @Override
          public void onStoreFailed(ChainFsException cause) {
            listener.onStoreFailed(cause);
          }
        });
  }

  private void reportRestoredReplica(Replica replica) {
    replicas.cancelDamageReport(replica.getReplicaId());
    if (!replica.isSealed()) {
      openReplicaListener.run();
    }
  }

  /** Thread-safe. */
  public Network getNetwork() {
    return network;
  }

  public int getIndex() {
    return shardIndex;
  }

  public ReplicaStore getStore() {
    return store;
  }

  public StreamService getStreams() {
    return streams;
  }

  public ReadService getReads() {
    return reads;
  }

  public CommandService getCommands() {
    return commands;
  }

  public CopyService getCopies() {
    return copies;
  }

  public StandbyService getStandbys() {
    return standbys;
  }

  /** Returns the load since the previous call. */
  public NodeLoad collectLoad() {
    return monitor.collectLoad();
  }

  /** Returns this shard's part of a heartbeat. */
  public HeartbeatRequest collectReport(boolean includeIdleBlocks) {
    replicas.takeUnblockedReplicas().forEach(this::reportRestoredReplica);
    HeartbeatRequest.Builder report =
        HeartbeatRequest.newBuilder()
            .setLoad(collectLoad())
            .addAllDamagedReplicaIds(replicas.listUnreportedDamage())
            .addAllLaggingStandbyBlockIds(standbys.listLaggingBlockIds());
    if (includeIdleBlocks) {
      report.addAllIdleOpenBlockIds(listNextIdleBlocks());
      if (report.getLoad().getStreamCount() > 0) {
        // Idle writers cause no I/O, so nothing else would reveal a hung disk.
        store.probeJournal();
      }
    }
    return report.build();
  }

  /** Successive reports cycle through all blocks, within this shard's share of a heartbeat. */
  private List<Long> listNextIdleBlocks() {
    List<Long> blockIds =
        store.listOpenReplicas().stream()
            .filter(replica -> replica.isAvailable() && !streams.hasStream(replica.getStamp()))
            .filter(replica -> !standbys.isFollowing(replica))
            .map(Replica::getBlockId)
            .filter(blockId -> blockId > idleBlockCursor)
            .sorted()
            .limit(maxIdleBlockCount)
            .toList();
    idleBlockCursor = blockIds.size() < maxIdleBlockCount ? 0 : blockIds.get(blockIds.size() - 1);
    return blockIds;
  }

  public void applyResponse(HeartbeatRequest request, HeartbeatResponse response) {
    replicas.confirmDamageReported(request.getDamagedReplicaIdsList());
    streams.requestReplacements(response);
    streams.setSpace(request.getLoad().getAvailableBytes(), response.getReserveBytes());
    monitor.applyInstructions(response);
  }

  /** Gives up the witness once the store can make nothing more durable. */
  public CompletableFuture<Void> closeStore() {
    return store.close().whenComplete((closed, error) -> replicas.closeWitness());
  }

  /** Stops all network activity, but leaves the store open. */
  public void close() {
    monitor.close();
    standbys.close();
    links.getLinks().close();
    rpc.close();
  }
}
