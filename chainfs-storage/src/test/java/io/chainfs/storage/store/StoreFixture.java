package io.chainfs.storage.store;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A store on simulated disks. Replica content is a function of block ID and offset. */
public final class StoreFixture implements ReplicaStore.Listener {
  static final String CLUSTER_ID = "cluster";

  final Simulation simulation;
  final SimulatedDisk journalDisk;
  final List<SimulatedDisk> dataDisks = new ArrayList<>();
  final Map<String, String> settings = new HashMap<>(SimulatedDisk.SMALL_STORE_SETTINGS);
  final MeterRegistry meters = new SimpleMeterRegistry();
  final List<Long> unavailableReplicaIds = new ArrayList<>();
  final List<Long> restoredReplicaIds = new ArrayList<>();
  SimulatedProcess process;
  List<ReplicaStore> stores;

  /** The store of shard 0. */
  ReplicaStore store;

  int shardCount = 1;
  UnaryOperator<Disk> diskDecorator = UnaryOperator.identity();
  ChainFsException storeFailure;
  int saturationEndCount;

  /** Without data disks, the journal disk holds the replica files too. */
  StoreFixture(long seed, int dataDiskCount) {
    simulation = new Simulation(seed);
    journalDisk = new SimulatedDisk("journal", simulation.getRandom().nextLong());
    if (dataDiskCount == 0) {
      dataDisks.add(journalDisk);
    }
    for (int index = 0; index < dataDiskCount; index++) {
      dataDisks.add(new SimulatedDisk("data-" + index, simulation.getRandom().nextLong()));
    }
  }

  CompletableFuture<List<ReplicaStore>> startOpening() {
    process = simulation.startProcess("storage");
    storeFailure = null;
    return ReplicaStores.openShards(
        shardCount,
        index -> process.getEventLoop(),
        process.getAllocator(),
        diskDecorator.apply(journalDisk),
        dataDisks.stream().map(diskDecorator).toList(),
        Settings.of(settings),
        meters);
  }

  /** Opens the store, and accepts its directories as a leader and an operator would. */
  void openStore() {
    openStoreWithoutLeader();
    simulation.await(store.getDirectories().formatDirectories());
    stores.forEach(ReplicaStore::acceptDirectories);
  }

  void openStoreWithoutLeader() {
    stores = simulation.await(startOpening());
    store = stores.get(0);
    stores.forEach(shard -> shard.setListener(this));
  }

  void registerStore() {
    for (int index = stores.size() - 1; index >= 0; index--) {
      simulation.await(
          stores.get(index).completeRegistration(CLUSTER_ID, store.getDurableSequence() + 1000));
    }
  }

  StoreFixture startStore() {
    openStore();
    registerStore();
    return this;
  }

  void crashProcess(Consumer<SimulatedDisk> diskFault) {
    process.crash();
    diskFault.accept(journalDisk);
    dataDisks.forEach(diskFault);
  }

  void losePower() {
    crashProcess(SimulatedDisk::loseUnsyncedWrites);
  }

  void restartAfterPowerLoss() {
    losePower();
    openStore();
  }

  void closeStore() {
    stores.stream().map(ReplicaStore::close).toList().forEach(simulation::await);
    simulation.runFor(Duration.ofMillis(1));
    assertThat(process.getAllocator().getLiveBufferCount()).as("unreleased buffers").isZero();
  }

  /** Creates a replica whose block ID equals its replica ID, and syncs {@code length} bytes. */
  Replica createReplica(long replicaId, int length, boolean unlogged) throws ChainFsException {
    Replica replica = getStore(replicaId).createReplica(replicaId, replicaId, 1);
    appendDurably(replica, length, unlogged);
    return replica;
  }

  /** Creates a sealed replica and waits until its file is complete. */
  Replica createFinalizedReplica(long replicaId, int length) throws ChainFsException {
    Replica replica = createReplica(replicaId, length, true);
    simulation.await(replica.seal(length));
    runBackgroundWork();
    return replica;
  }

  void appendDurably(Replica replica, int length, boolean unlogged) throws ChainFsException {
    appendContent(replica, length, unlogged);
    simulation.await(replica.sync());
  }

  ReplicaStore getStore(long blockId) {
    return stores.get(Shards.getShardIndex(blockId, stores.size()));
  }

  Replica getReplica(long replicaId) {
    return stores.stream()
        .map(shard -> shard.getReplica(replicaId))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Replica::getBlockId))
        .orElse(null);
  }

  long getCount(String counterName) {
    return (long) meters.counter(counterName).count();
  }

  <T> T callDisk(SimulatedDisk disk, Disk.Operation<T> operation) {
    return simulation.await(disk.call(process.getEventLoop(), Disk.Queue.READ, operation));
  }

  /** Damages the log record that starts at {@code offset} of a block. */
  void flipBitOfLoggedBytes(long blockId, int offset) {
    String name = findLogSegment(blockId, offset);
    journalDisk.flipBit(name, findLoggedBytes(name, blockId, offset));
  }

  /** Zeroes the page with the log record that starts at {@code offset} of a block. */
  void zeroPageOfLoggedBytes(long blockId, int offset) {
    String name = findLogSegment(blockId, offset);
    byte[] content = journalDisk.readFile(name).clone();
    int start = findLoggedBytes(name, blockId, offset) & -Disk.PAGE_BYTES;
    Arrays.fill(content, start, start + Disk.PAGE_BYTES, (byte) 0);
    journalDisk.replaceFile(name, content);
  }

  /** Returns the name of the segment whose record starts at {@code offset} of a block. */
  String findLogSegment(long blockId, int offset) {
    return journalDisk.listFiles().stream()
        .filter(name -> findLoggedBytes(name, blockId, offset) >= 0)
        .findFirst()
        .orElseThrow(() -> new AssertionError("the log has no record with offset=" + offset));
  }

  private int findLoggedBytes(String fileName, long blockId, int offset) {
    return ByteBufUtil.indexOf(
        createContent(blockId, offset, 100),
        Unpooled.wrappedBuffer(journalDisk.readFile(fileName)));
  }

  void runBackgroundWork() {
    simulation.runFor(Duration.ofSeconds(3));
  }

  NodeLoad collectLoad() {
    NodeLoad.Builder load = NodeLoad.newBuilder();
    store.collectLoad(load);
    return load.build();
  }

  SimulatedDisk getDataDisk() {
    return dataDisks.get(0);
  }

  static List<String> listReplicaFiles(SimulatedDisk disk) {
    return disk.listFiles().stream().filter(name -> ReplicaFileName.parse(name) != null).toList();
  }

  /** Returns the name of a replica's file on the first data disk. */
  String getFileName(long replicaId) {
    return getDataDisk().listFiles().stream()
        .filter(name -> name.startsWith(replicaId + "_"))
        .findFirst()
        .orElseThrow();
  }

  void assertIntact(long replicaId, long expectedLength) {
    Replica replica = getReplica(replicaId);
    assertThat(replica.isAvailable()).as("replicaId=%d is available", replicaId).isTrue();
    assertThat(replica.getDurableLength()).isEqualTo(expectedLength);
    for (long offset = 0; offset < expectedLength; offset += Limits.MAX_READ_BYTES) {
      int length = (int) Math.min(Limits.MAX_READ_BYTES, expectedLength - offset);
      verifyChunks(
          replica.getBlockId(), offset, length, simulation.await(replica.read(offset, length)));
    }
  }

  static void appendContent(Replica replica, int length, boolean unlogged) throws ChainFsException {
    int index = 3;
    ByteBuf data = createContent(replica.getBlockId(), replica.getLength() - index, index + length);
    try {
      replica.append(data, index, length, unlogged);
    } finally {
      data.release();
    }
  }

  /** Checks the coverage, content and checksums of a read, and releases it. */
  static void verifyChunks(long blockId, long offset, int length, Replica.Chunks chunks) {
    ByteBuf data = chunks.data();
    int dataBytes = data.readableBytes();
    assertThat(chunks.offset()).isEqualTo(offset - offset % CHUNK_BYTES);
    assertThat(chunks.offset() + dataBytes).isGreaterThanOrEqualTo(offset + length);
    assertThat(data).isEqualTo(createContent(blockId, chunks.offset(), dataBytes));
    int[] expected = new int[ReplicaFile.countChunks(dataBytes)];
    for (int index = 0; index < dataBytes; index += CHUNK_BYTES) {
      expected[index / CHUNK_BYTES] =
          Checksums.compute(data, index, Math.min(CHUNK_BYTES, dataBytes - index));
    }
    assertThat(chunks.checksums()).isEqualTo(expected);
    data.release();
  }

  public static ByteBuf createContent(long blockId, long offset, int length) {
    byte[] content = new byte[length];
    for (int index = 0; index < length; index++) {
      content[index] = (byte) ((((blockId << 32) + offset + index) * 0x9E3779B97F4A7C15L) >>> 56);
    }
    return Unpooled.wrappedBuffer(content);
  }

  @Override
  public void onReplicaUnavailable(Replica replica) {
    unavailableReplicaIds.add(replica.getReplicaId());
  }

  @Override
  public void onReplicaRestored(Replica replica) {
    restoredReplicaIds.add(replica.getReplicaId());
  }

  @Override
  public void onSaturationEnded() {
    saturationEndCount++;
  }

  @Override
  public void onStoreFailed(ChainFsException cause) {
    storeFailure = cause;
  }
}
