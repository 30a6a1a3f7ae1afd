package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.Quota;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers under a byte quota that is smaller than a block. */
class QuotaScenarioTest extends Scenario {
  private static final long LARGE_BLOCK_BYTES = 128 << 20;
  private static final int QUOTA_BYTES = 2 << 20;

  private final ClientHost host = cluster.getDefaultClient();
  private final AsyncClient client = host.getClient();

  QuotaScenarioTest() {
    simulation.await(client.createDirectories("/limited", 0755));
    simulation.await(client.setQuota("/limited", new Quota((long) QUOTA_BYTES, null)));
  }

  @Test
  void parallelWritersStayWithinTheQuota() {
    List<CompletableFuture<Long>> results = startWriters(8, QUOTA_BYTES / 2);

    simulation.await(
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
            .exceptionally(error -> null));

    assertThat(simulation.await(client.getUsage("/limited")).length()).isEqualTo(QUOTA_BYTES);
  }

  @Test
  void idleLogsLeaveRoomForParallelFiles() {
    for (int index = 0; index < 20; index++) {
      createLog("log-" + index).writeAndFlush(100);
    }
    simulation.runFor(Duration.ofSeconds(5));

    startWriters(64, QUOTA_BYTES / 256)
        .forEach(result -> assertThat(simulation.await(result)).isEqualTo(QUOTA_BYTES / 256));
  }

  @Test
  void flushesDoNotWaitForMetadata() {
    ScenarioFile log = createLog("log");
    log.writeAndFlush(100);
    network.addInterceptor(
        frame -> {
          if (frame.getSource().equals(log.getClient().getName())
              && frame.getDestination().startsWith("metadata")) {
            frame.delay(Duration.ofMillis(100));
          }
        });

    for (int flushCount = 0; flushCount < 1000; flushCount++) {
      long startNanos = simulation.nanoTime();
      log.writeAndFlush(1000);
      assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
          .isLessThan(Duration.ofMillis(100));
      simulation.runFor(Duration.ofMillis(5));
    }

    assertThat(simulation.await(host.locateBlocks(log.getPath()))).hasSizeGreaterThan(3);
    log.closeAndVerify();
  }

  @Test
  void streamThatExceedsTheQuotaReleasesItsLease() {
    Throwable error =
        simulation.await(startWriters(1, QUOTA_BYTES + 1).get(0).handle((length, cause) -> cause));
    assertThat(ChainFsException.from(error).getCode()).isEqualTo(ErrorCode.QUOTA_EXCEEDED);

    simulation.await(client.setQuota("/limited", Quota.UNLIMITED));

    assertThat(simulation.await(client.append("/limited/0")).getLength()).isEqualTo(QUOTA_BYTES);
  }

  @Test
  void refusalOfABlockInAdvanceDoesNotEndTheLog() {
    ScenarioFile log = createFullLog();
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(client.setQuota("/limited", Quota.UNLIMITED));

    simulation.runUntil(log.startFlush(100)::isDone, Duration.ofMillis(50));

    log.closeAndVerify();
  }

  @Test
  void refusalThatIsInFlightAtTheWriteDoesNotEndTheLog() {
    ScenarioFile log = createFullLog();
    SimulatedFrame refusal =
        holdNextFrame(frame -> frame.isResponse(NamespaceMethods.ALLOCATE_PIPELINE));
    simulation.await(client.setQuota("/limited", Quota.UNLIMITED));

    CompletableFuture<Long> flush = log.startFlush(100);
    simulation.runFor(Duration.ofMillis(10));
    refusal.release();

    simulation.await(flush);
    log.closeAndVerify();
  }

  @Test
  void refusalDoesNotEndTheLogWhileItsAllocatedBlockOpens() {
    ScenarioFile log = createFullLog();
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(client.setQuota("/limited", Quota.UNLIMITED));
    SimulatedFrame opening = holdNextFrame(frame -> frame.getType() == FrameType.OPEN_STREAM);

    CompletableFuture<Long> flush = log.startFlush(100);
    opening.release();

    simulation.await(flush);
    log.closeAndVerify();
  }

  /** Returns a log that has used its whole quota, and requests its next block in advance. */
  private ScenarioFile createFullLog() {
    simulation.await(client.setQuota("/limited", new Quota(1000L, null)));
    ScenarioFile log = createLog("log");
    log.writeAndFlush(1000);
    return log;
  }

  private ScenarioFile createLog(String name) {
    return new ScenarioFile(cluster, "limited/" + name, LARGE_BLOCK_BYTES, QUOTA_BYTES);
  }

  private List<CompletableFuture<Long>> startWriters(int fileCount, int fileBytes) {
    return IntStream.range(0, fileCount)
        .mapToObj(
            index ->
                host.create("/limited/" + index, LARGE_BLOCK_BYTES)
                    .thenCompose(
                        opened ->
                            ClientHost.writeAndClose(
                                opened.writer(), ByteBuffer.allocate(fileBytes))))
        .toList();
  }
}
