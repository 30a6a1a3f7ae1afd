package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspicionScenarioTest extends Scenario {

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void frozenMemberStallsAFlushForUnder40Milliseconds(int memberIndex) {
    file.writeAndFlush(40_000);
    StorageHost frozen = file.locateChain().get(memberIndex);
    frozen.pause();

    simulation.runUntil(file.startFlush(300)::isDone, Duration.ofMillis(40));

    assertThat(file.locateChain()).doesNotContain(frozen);
    assertThat(file.getMetrics().recoveryCount()).isOne();
    assertThat(file.getMetrics().flushLatency().getCount()).isEqualTo(2);
    assertThat(file.getMetrics().flushLatency().getPercentile(50))
        .isLessThan(Duration.ofMillis(15));
    assertThat(file.getMetrics().flushLatency().getPercentile(99))
        .isBetween(Duration.ofMillis(15), Duration.ofMillis(45));
    file.closeAndVerify();
  }

  @Test
  void wrongSuspicionCostsAnAllocationAndNoStall() {
    file.writeAndFlush(40_000);
    List<StorageHost> chain = file.locateChain();
    chain.get(1).pause();
    CompletableFuture<Long> flush = file.startFlush(300);
    SimulatedFrame allocation =
        holdNextFrame(frame -> frame.isResponse(NamespaceMethods.ALLOCATE_PIPELINE));

    chain.get(1).resume();

    simulation.runUntil(flush::isDone, Duration.ofMillis(30));
    allocation.release();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(file.locateChain()).isEqualTo(chain);
    assertThat(file.getMetrics().recoveryCount()).isZero();
    assertThat(file.getMetrics().wastedReplacementCount()).isOne();
    file.closeAndVerify();
  }

  @Test
  void suspectThatResumesDuringTheChangeDelaysNoFlush() {
    file.writeAndFlush(40_000);
    List<StorageHost> chain = file.locateChain();
    List<String> names = chain.stream().map(StorageHost::getName).toList();
    chain.get(2).pause();
    CompletableFuture<Long> flush = file.startFlush(300);
    SimulatedFrame newAck =
        holdNextFrame(
            frame -> frame.getType() == FrameType.ACK && !names.contains(frame.getSource()));
    chain.get(2).resume();
    simulation.runFor(Duration.ofMillis(5));
    assertThat(flush).as("a flush that only the old chain could have acked").isNotDone();
    newAck.release();
    simulation.runUntil(flush::isDone, Duration.ofMillis(10));

    file.writeAndFlush(300);
    assertThat(file.locateChain()).doesNotContain(chain.get(2));
    assertThat(file.getMetrics().recoveryCount()).isOne();
    file.closeAndVerify();
  }

  @Test
  void eachAttemptOnAnUncommittedPipelineWaitsLonger() {
    List<PipelineRecovery> recoveries = new ArrayList<>();
    file.getClient().getClient().setRecoveryListener(recoveries::add);
    network.addInterceptor(
        frame -> {
          if (isWriterOpenStream(frame)) {
            var head = cluster.getHost(frame.getDestination());
            head.pause();
            simulation.schedule(Duration.ofMillis(400), head::resume);
          }
        });

    file.writeAndFlush(300);

    assertThat(recoveries).map(PipelineRecovery::attemptCount).containsExactly(1);
  }
}
