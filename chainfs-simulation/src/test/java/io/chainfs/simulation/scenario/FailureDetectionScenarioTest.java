package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterStatistics;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.CpuCosts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers find failed members and keep healthy ones. */
class FailureDetectionScenarioTest extends Scenario {

  @Test
  void memberThatAnswersTheLeaderCostsNoAllocation() {
    file.writeAndFlush(40_000);
    List<StorageHost> chain = file.locateChain();
    List<Pipeline> responses = new ArrayList<>();
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(NamespaceMethods.ALLOCATE_PIPELINE)) {
            responses.add(frame.parseResponse(NamespaceMethods.ALLOCATE_PIPELINE));
          }
        });
    network.setDelay(chain.get(0).getName(), chain.get(1).getName(), Duration.ofMillis(300));

    file.writeAndFlush(300);

    assertThat(responses).hasSizeBetween(1, 4).allMatch(pipeline -> pipeline.getStamp() == 0);
    assertThat(file.locateChain()).isEqualTo(chain);
    file.closeAndVerify();
  }

  @Test
  void memberWithASaturatedShardAnswersTheProbe() {
    file.writeAndFlush(300);
    simulation.runFor(Duration.ofSeconds(3));
    List<StorageHost> chain = file.locateChain();
    chain.get(1).getProcess().setCpuCosts(new CpuCosts(0, 0, 5_000));
    var suspicion =
        interceptOnce(frame -> frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE), frame -> {});

    file.writeAndFlush(15_000);

    assertThat(suspicion).isDone();
    assertThat(file.getMetrics().recoveryCount() + file.getMetrics().wastedReplacementCount())
        .isZero();
  }

  @Test
  void slowLinkBeforeAFrozenMemberDoesNotHideIt() {
    file.writeAndFlush(40_000);
    List<StorageHost> chain = file.locateChain();
    network.setDelay(chain.get(1).getName(), chain.get(0).getName(), Duration.ofMillis(40));
    chain.get(2).pause();

    simulation.runUntil(file.startFlush(300)::isDone, Duration.ofMillis(150));

    assertThat(file.locateChain()).contains(chain.get(0), chain.get(1));
    file.closeAndVerify();
  }

  @Test
  void firstFlushOnAFrozenMemberDoesNotWaitForTheFinalTimeout() {
    interceptOnce(
        frame -> frame.getType() == FrameType.OPEN_STREAM,
        frame -> cluster.getHost(frame.getDestination()).pause());

    simulation.runUntil(file.startFlush(300)::isDone, Duration.ofMillis(250));

    file.closeAndVerify();
  }

  @Test
  void frozenReplacementIsReplacedToo() {
    file.writeAndFlush(40_000);
    List<String> names = file.locateChain().stream().map(StorageHost::getName).toList();
    file.locateChain().get(1).pause();
    interceptOnce(
        frame ->
            frame.getType() == FrameType.OPEN_STREAM && !names.contains(frame.getDestination()),
        frame -> cluster.getHost(frame.getDestination()).pause());

    simulation.runUntil(file.startFlush(300)::isDone, Duration.ofSeconds(2));

    file.closeAndVerify();
  }

  @Test
  void brokenLinkIsFoundWhileABulkStreamWaitsForCredit() {
    file.writeAndFlush(300);
    List<StorageHost> chain = file.locateChain();
    cluster
        .getStorageHosts()
        .forEach(host -> host.getJournalDisk().setAddedLatency(Duration.ofMillis(10)));
    CompletableFuture<?>[] bulkWrites =
        IntStream.range(0, 6)
            .mapToObj(
                index -> {
                  ScenarioFile bulk = new ScenarioFile(cluster, "bulk" + index, 4 << 20, 4 << 20);
                  return bulk.startWrite(4 << 20).thenCompose(written -> bulk.startClose());
                })
            .toArray(CompletableFuture<?>[]::new);
    simulation.runFor(Duration.ofMillis(40));
    assertThat(bulkWrites).noneMatch(CompletableFuture::isDone);

    network.partition(chain.get(1).getName(), chain.get(2).getName());

    simulation.runUntil(file.startFlush(300)::isDone, Duration.ofSeconds(1));
    file.closeAndVerify();
  }

  @Test
  void pauseOfTheWriterRaisesNoSuspicion() {
    file.writeAndFlush(40_000);
    CompletableFuture<Long> flush = file.startFlush(300);
    simulation.await(
        interceptOnce(
            frame -> frame.getType() == FrameType.ACK, frame -> file.getClient().pause()));
    simulation.runFor(Duration.ofSeconds(5));

    file.getClient().resume();

    simulation.await(flush);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(file.getMetrics().recoveryCount() + file.getMetrics().wastedReplacementCount())
        .isZero();
  }

  @Test
  void killAndFreezeTogetherStallNoWriterForASecond() {
    List<ScenarioFile> logs =
        IntStream.range(0, 100)
            .mapToObj(index -> new ScenarioFile(cluster, "log" + index))
            .toList();
    logs.forEach(log -> log.writeAndFlush(20_000));

    cluster.getStorageHosts().get(0).crash();
    cluster.getStorageHosts().get(1).pause();

    List<CompletableFuture<Long>> flushes = logs.stream().map(log -> log.startFlush(300)).toList();
    simulation.runUntil(
        () -> flushes.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(1));
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @Test
  void leaseRenewalReportsAFlushThatIsStillWaiting() {
    file.writeAndFlush(300);
    cluster.getStorageHosts().forEach(StorageHost::pause);
    file.startFlush(300);

    WriterStatistics statistics =
        holdNextFrame(frame -> frame.isRequest(NamespaceMethods.RENEW_LEASES))
            .parseRequest(NamespaceMethods.RENEW_LEASES)
            .getStatistics(0);

    assertThat(statistics.getFlushCount()).isOne();
    assertThat(statistics.getMeanFlushMicros()).isBetween(1L, 100_000L);
    assertThat(statistics.getMaxFlushMicros()).isGreaterThan(10_000_000);
  }
}
