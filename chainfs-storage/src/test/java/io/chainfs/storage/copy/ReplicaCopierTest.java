package io.chainfs.storage.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.CopyPurpose;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.storage.store.ReplicaStores;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaCopierTest {
  private static final String SOURCE_ADDRESS = "source:1";
  private static final int REPAIR_COUNT = 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess source = simulation.startProcess("source");
  private final RpcServer server = new RpcServer(source.getEventLoop());
  private final SimulatedDisk dataDisk = new SimulatedDisk("data", 2);
  private ReplicaStore store;
  private ReplicaCopier copier;

  @BeforeEach
  void startNodes() throws IOException {
    source.listen(SOURCE_ADDRESS, server::accept);

    SimulatedProcess target = simulation.startProcess("target");
    var meters = new SimpleMeterRegistry();
    store =
        simulation
            .await(
                ReplicaStores.openShards(
                    1,
                    index -> target.getEventLoop(),
                    target.getAllocator(),
                    new SimulatedDisk("journal", 1),
                    List.of(dataDisk),
                    Settings.of(SimulatedDisk.SMALL_STORE_SETTINGS),
                    meters))
            .get(0);
    simulation.await(store.completeRegistration("cluster", store.getDurableSequence() + 1));
    copier =
        new ReplicaCopier(
            target,
            new RpcClient(target),
            16 << 20,
            new RepairPacer(target.getEventLoop(), () -> 1 << 20),
            meters);
  }

  @Test
  void rangeWithABadSectorIsSplitIntoChunks() throws IOException {
    Set<Integer> requestedLengths = new TreeSet<>();
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        request -> 0,
        (peer, request) -> {
          requestedLengths.add(request.getLength());
          throw new ChainFsException(ErrorCode.DISK_FAILED, "Input/output error");
        });

    copier.copyForRepair(
        new ReplicaCopy.Task(
            store.createReplica(1, 1, 1),
            List.of(ReplicaLocation.newBuilder().setAddress(SOURCE_ADDRESS).build()),
            1,
            16 << 10));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(requestedLengths).containsExactly(4 << 10, 8 << 10, 16 << 10);
  }

  @Test
  void copyFailsIfItsSourceRefusesEveryRead() throws IOException {
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        request -> 0,
        (peer, request) -> {
          throw new ChainFsException(ErrorCode.OVERLOADED, "the disk does not complete reads");
        });

    ReplicaCopy copy =
        copier.copyForRepair(
            new ReplicaCopy.Task(
                store.createReplica(1, 1, 1),
                List.of(ReplicaLocation.newBuilder().setAddress(SOURCE_ADDRESS).build()),
                1,
                16 << 10));

    simulation.runFor(Duration.ofSeconds(14));
    assertThat(copy.getResult()).isNotDone();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(copy.getResult()).isCompletedExceptionally();
  }

  /** At the pacer's rate of 1 MiB/s, the first repair has reserved the next half second. */
  @Test
  void copyOfALastReplicaOvertakesQueuedRepairs() throws IOException {
    Map<Long, CopyPurpose> purposesByBlockId = new TreeMap<>();
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        request -> 0,
        (peer, request) -> {
          purposesByBlockId.put(request.getBlockId(), request.getPurpose());
          return new CompletableFuture<>();
        });
    var sources = List.of(ReplicaLocation.newBuilder().setAddress(SOURCE_ADDRESS).build());
    for (long blockId = 1; blockId <= REPAIR_COUNT; blockId++) {
      copier.copyForRepair(
          new ReplicaCopy.Task(store.createReplica(blockId, blockId, 1), sources, 1, 4 << 20));
    }
    simulation.runFor(Duration.ofMillis(100));

    long urgentBlockId = REPAIR_COUNT + 1;
    copier.copyForUrgentRepair(
        new ReplicaCopy.Task(
            store.createReplica(urgentBlockId, urgentBlockId, 1), sources, 1, 4 << 20));
    simulation.runFor(Duration.ofMillis(100));

    assertThat(purposesByBlockId)
        .isEqualTo(
            Map.of(1L, CopyPurpose.COPY_REPAIR, urgentBlockId, CopyPurpose.COPY_URGENT_REPAIR));
  }

  @Test
  void repairReadsWhileAStreamKeepsTheStoreSaturated() throws IOException {
    Set<Long> requestedOffsets = new TreeSet<>();
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        request -> 0,
        (peer, request) -> {
          requestedOffsets.add(request.getOffset());
          return new CompletableFuture<>();
        });
    Replica target = store.createReplica(1, 1, 1);
    Replica stream = store.createReplica(2, 2, 1);
    dataDisk.setWritesBlocked(true);
    ByteBuf packet = Unpooled.wrappedBuffer(new byte[64 << 10]);
    while (!stream.isSaturated(/* unlogged= */ true)) {
      stream.append(packet, 0, packet.capacity(), /* unlogged= */ true);
    }

    var sources = List.of(ReplicaLocation.newBuilder().setAddress(SOURCE_ADDRESS).build());
    copier.copyForRepair(new ReplicaCopy.Task(target, sources, 1, 4 << 20));
    simulation.runFor(Duration.ofMillis(1500));

    assertThat(requestedOffsets).containsExactly(0L, 512L << 10);
  }

  @Test
  void stalledWritersCopyOvertakesQueuedRepairs() throws IOException {
    Set<Long> requestedBlockIds = new TreeSet<>();
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        request -> 0,
        (peer, request) -> {
          requestedBlockIds.add(request.getBlockId());
          return new CompletableFuture<>();
        });
    Pipeline pipeline =
        Pipeline.newBuilder()
            .addSources(ReplicaLocation.newBuilder().setAddress(SOURCE_ADDRESS))
            .build();

    for (long blockId = 1; blockId <= REPAIR_COUNT; blockId++) {
      copier.copyForRepair(
          new ReplicaCopy.Task(
              store.createReplica(blockId, blockId, 1), pipeline.getSourcesList(), 1, 4 << 20));
    }
    long stalledBlockId = REPAIR_COUNT + 1;
    copier.copyPrefix(store.createReplica(stalledBlockId, stalledBlockId, 1), pipeline, 300);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(requestedBlockIds).containsExactly(1L, stalledBlockId);
  }
}
