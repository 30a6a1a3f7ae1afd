package io.chainfs.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.internal.CallTimeout;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.config.Settings;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkReadTest {
  private static final int FILE_BYTES = 24 << 20;
  private static final int RANGE_BYTES = 1 << 20;

  private final FakeCluster cluster = new FakeCluster(FILE_BYTES);
  private final Simulation simulation = cluster.simulation;
  private final ThrottledNetwork bulkLink = new ThrottledNetwork(cluster.process);
  private final ReadCursor cursor;

  SlowLinkReadTest() {
    cluster.addSealedBlocks(1, FILE_BYTES);
    AsyncClient client =
        new AsyncClient(
            new PinnedNetwork(cluster.process, ClusterLocator.of(List.of("metadata:1"))),
            Settings.empty(),
            WriteResources.createForOneLoop(cluster.process, 0),
            new ReadResources(cluster.budget, unused -> List.of(bulkLink)));
    cursor = simulation.await(client.open(FakeCluster.PATH)).createCursor(Long.MAX_VALUE);
  }

  @AfterEach
  void checkNoLeaks() {
    bulkLink.bytesPerSecond = Long.MAX_VALUE;
    cluster.checkNoLeaks();
  }

  @ParameterizedTest
  @ValueSource(longs = {500_000, 200_000, 20_000})
  void sequentialReadFinishesAfterTheBandwidthDrops(long bytesPerSecond) {
    long offset = 0;
    while (offset < FILE_BYTES / 4) {
      offset += cluster.verifyNextRead(cursor, offset);
    }
    bulkLink.bytesPerSecond = bytesPerSecond;

    readToEnd(offset);

    for (FakeNode node : cluster.nodes) {
      assertThat(node.readRequests).doesNotHaveDuplicates();
    }
  }

  @Test
  void failedReplicaIsRetriedWhileAnotherResponseIsInTransit() {
    cluster.nodes.subList(1, 3).forEach(node -> node.replicasByBlockId.clear());
    bulkLink.bytesPerSecond = 10_000;
    CompletableFuture<ByteBuf> read = cursor.read(0, RANGE_BYTES);

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.nodes.get(1).readRequests).hasSizeGreaterThan(1);

    simulation.await(read).release();
    assertThat(cluster.nodes.get(0).readRequests).hasSize(1);
  }

  @Test
  void responseOfACanceledReadIsNotAwaited() {
    bulkLink.bytesPerSecond = 10_000;
    cursor.read(0, RANGE_BYTES);
    simulation.runFor(Duration.ofSeconds(1));

    cursor.reset();

    cluster.checkNoLeaks();
  }

  @Test
  void silentNodesFailAReadAfterTheLinkWasSlow() {
    bulkLink.bytesPerSecond = 20_000;
    readToEnd(0);
    cluster.nodes.forEach(
        node -> simulation.getNetwork().partition("client", node.process.getName()));

    CompletableFuture<ByteBuf> read = cursor.read(0, RANGE_BYTES);

    simulation.runUntil(read::isDone, Duration.ofMinutes(2));
    assertThat(simulation.awaitFailure(read).getCode()).isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @Test
  void readFailsIfEachConnectionIsResetBeforeItsResponseEnds() {
    bulkLink.bytesPerSecond = 20_000;
    simulation
        .getNetwork()
        .addInterceptor(
            frame -> {
              if (frame.isSuccessfulResponse(StorageMethods.READ_REPLICA)) {
                simulation.schedule(Duration.ofSeconds(10), frame::resetConnection);
              }
            });

    CompletableFuture<ByteBuf> read = cursor.read(0, RANGE_BYTES);

    simulation.runUntil(read::isDone, Duration.ofMinutes(2));
    assertThat(simulation.awaitFailure(read).getCode()).isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @Test
  void hungReadFailsWhileItsNodeAnswersOtherReads() {
    cluster.nodes.subList(1, 3).forEach(node -> node.replicasByBlockId.clear());
    cluster.nodes.get(0).hungOffset = 0;
    FileReader reader = cluster.openReader();
    CompletableFuture<ByteBuf> read = reader.createCursor(1000).read(0, 1);

    for (int second = 0; second < reader.getReadTimeout().toSeconds() + 5; second += 5) {
      cluster.verifyNextRead(reader.createCursor(RANGE_BYTES + 1000), RANGE_BYTES);
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(read).isDone();
    assertThat(simulation.awaitFailure(read).getCode()).isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void hungReadFailsAtTheReadTimeout(int hungNodeCount) {
    cluster.nodes.subList(0, hungNodeCount).forEach(node -> node.hungOffset = 0);
    cluster.nodes.subList(hungNodeCount, 3).forEach(node -> node.replicasByBlockId.clear());
    FileReader reader = cluster.openReader();
    long startNanos = simulation.nanoTime();

    CompletableFuture<ByteBuf> read = reader.createCursor(1000).read(0, 1);
    simulation.runUntil(read::isDone, Duration.ofMinutes(3));

    assertThat(simulation.awaitFailure(read).getCode()).isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isBetween(reader.getReadTimeout(), reader.getReadTimeout().plusSeconds(3));
  }

  @Test
  void slowResponseKeepsExtendingTheTimeoutOfItsCall() {
    bulkLink.bytesPerSecond = 2_000;
    CallTimeout timeout = cursor.startCallTimeout();
    CompletableFuture<ByteBuf> read = cursor.read(0, RANGE_BYTES);

    int secondCount = 0;
    for (; !read.isDone(); secondCount++) {
      assertThat(timeout.countSecond()).as("overdue after %d s", secondCount).isFalse();
      simulation.runFor(Duration.ofSeconds(1));
    }

    simulation.await(read).release();
    assertThat(secondCount).isGreaterThan(500);
  }

  /** Allows the time that the link needs for the file's three replicas. */
  private void readToEnd(long startOffset) {
    long deadlineNanos =
        simulation.nanoTime()
            + Duration.ofSeconds(3L * FILE_BYTES).dividedBy(bulkLink.bytesPerSecond).toNanos();
    for (long offset = startOffset; offset < FILE_BYTES; ) {
      CompletableFuture<ByteBuf> read = cursor.read(offset, 1);
      simulation.runUntil(read::isDone, Duration.ofNanos(deadlineNanos - simulation.nanoTime()));
      ByteBuf data = simulation.await(read);
      assertThat(data)
          .isEqualTo(
              Unpooled.wrappedBuffer(FakeNode.generateContent(1, offset, data.readableBytes())));
      assertThat(data.readableBytes()).isPositive();
      offset += data.readableBytes();
      data.release();
    }
  }
}
