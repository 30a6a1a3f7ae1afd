package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.ClientMetrics;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.StandbyState;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** A file with seeded content and its own client, and the checks that every scenario shares. */
final class ScenarioFile {
  private static final int MAX_LENGTH = 256 << 10;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final String path;
  private final ClientHost client;
  private final FileWriter writer;
  private final WriterHandle handle;
  private final byte[] content;
  private int writtenLength;
  private int flushedLength;

  ScenarioFile(SimulatedCluster cluster, String name) {
    this(cluster, name, 0, MAX_LENGTH);
  }

  /** A {@code blockSize} of 0 selects the cluster's default. */
  ScenarioFile(SimulatedCluster cluster, String name, long blockSize, int maxLength) {
    content = new byte[maxLength];
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    path = "/" + name;
    client = cluster.startClient(name + "-writer");
    ClientHost.OpenedWriter opened = simulation.await(client.create(path, blockSize));
    writer = opened.writer();
    handle = opened.lease().getHandle();
    new Random(handle.getFileId()).nextBytes(content);
  }

  String getPath() {
    return path;
  }

  WriterHandle getHandle() {
    return handle;
  }

  ClientHost getClient() {
    return client;
  }

  ClientMetrics getMetrics() {
    return client.getClient().getMetrics();
  }

  byte[] getContent(int length) {
    return Arrays.copyOf(content, length);
  }

  void write(int byteCount) {
    try {
      assertThat(writer.write(ByteBuffer.wrap(content, writtenLength, byteCount)))
          .isEqualTo(byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writtenLength += byteCount;
  }

  /** Like {@link #write}, but waits for buffer space. */
  CompletableFuture<Void> startWrite(int byteCount) {
    try {
      int acceptedCount = writer.write(ByteBuffer.wrap(content, writtenLength, byteCount));
      writtenLength += acceptedCount;
      return acceptedCount == byteCount
          ? CompletableFuture.completedFuture(null)
          : writer.whenWritable().thenCompose(writable -> startWrite(byteCount - acceptedCount));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  CompletableFuture<Long> startFlush(int byteCount) {
    write(byteCount);
    return writer.flush().thenApply(this::recordFlush);
  }

  void writeAndFlush(int byteCount) {
    assertThat(simulation.await(startFlush(byteCount))).isEqualTo(writtenLength);
  }

  /** Does the work of the client's monitor thread. */
  void scheduleProgressChecks() {
    writer.checkProgress();
    simulation.schedule(Duration.ofSeconds(1), this::scheduleProgressChecks);
  }

  CompletableFuture<Long> startClose() {
    return writer.close().thenApply(this::recordFlush);
  }

  void closeAndVerify() {
    assertThat(simulation.await(startClose())).isEqualTo(writtenLength);
    verifyReplicas();
  }

  CompletableFuture<?> startLeaseRecovery() {
    return cluster.getDefaultClient().recoverLease(path);
  }

  List<StorageHost> locateChain() {
    // The writer may already have opened the next block.
    return simulation.await(cluster.getDefaultClient().locateBlocks(path)).stream()
        .filter(block -> block.getFileOffset() <= writtenLength)
        .reduce((first, second) -> second)
        .orElseThrow()
        .getReplicasList()
        .stream()
        .map(cluster::getStorageHost)
        .toList();
  }

  StorageHost locateStandby() {
    String address = describeOpenFile().getStandbyAddress();
    return cluster.getStorageHosts().stream()
        .filter(host -> host.getAddress().equals(address))
        .findAny()
        .orElseThrow();
  }

  boolean hasReadyStandby() {
    return describeOpenFile().getStandbyState() == StandbyState.STANDBY_READY;
  }

  OpenFileInfo describeOpenFile() {
    return simulation
        .await(
            cluster
                .getDefaultClient()
                .getClient()
                .call(
                    AdminMethods.LIST_OPEN_FILES,
                    ListOpenFilesRequest.newBuilder().setPath(path).build()))
        .getFiles(0);
  }

  /** Checks that a new reader gets a prefix with every flushed byte, and returns its length. */
  int verifyContent() {
    byte[] actual = simulation.await(cluster.getDefaultClient().readFile(path));
    assertThat(actual.length).isBetween(flushedLength, writtenLength);
    assertThat(actual).isEqualTo(Arrays.copyOf(content, actual.length));
    return actual.length;
  }

  /** Also checks that each block is sealed and that three stores hold its exact bytes. */
  int verifyReplicas() {
    for (LocatedBlock block : simulation.await(cluster.getDefaultClient().locateBlocks(path))) {
      assertThat(block.getSealed()).isTrue();
      assertThat(block.getReplicasList())
          .map(ReplicaLocation::getAddress)
          .hasSize(3)
          .doesNotHaveDuplicates();
      int start = (int) block.getFileOffset();
      int length = (int) block.getLength();
      for (ReplicaLocation location : block.getReplicasList()) {
        Replica replica = cluster.getStorageHost(location).getReplica(location.getReplicaId());
        for (int offset = 0; offset < length; offset += Limits.MAX_READ_BYTES) {
          int byteCount = Math.min(Limits.MAX_READ_BYTES, length - offset);
          ByteBuf data = simulation.await(replica.read(offset, byteCount)).data();
          assertThat(ByteBufUtil.getBytes(data, data.readerIndex(), byteCount))
              .isEqualTo(Arrays.copyOfRange(content, start + offset, start + offset + byteCount));
          data.release();
        }
      }
    }
    return verifyContent();
  }

  private long recordFlush(long length) {
    flushedLength = (int) length;
    return length;
  }
}
