package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.internal.read.FileReader;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.SimulatedHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that needs no metadata continues through an outage that exceeds the client's timeouts. */
class MetadataOutageScenarioTest extends Scenario {
  private static final Duration OUTAGE = Duration.ofMinutes(7);
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(5);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerReceivesEachFlushAndTheLaterClose(boolean crashed) {
    file.writeAndFlush(100);
    FileReader reader = openReader();
    cluster.getMetadataHosts().forEach(crashed ? SimulatedHost::crash : SimulatedHost::pause);

    long length = 100;
    for (long count = OUTAGE.dividedBy(FLUSH_INTERVAL); count > 0; count--) {
      CompletableFuture<Long> growth = reader.awaitGrowth(length, OUTAGE);
      simulation.runFor(FLUSH_INTERVAL);
      file.writeAndFlush(1);
      simulation.runUntil(growth::isDone, Duration.ofMillis(500));
      assertThat(growth).isCompletedWithValue(++length);
    }

    CompletableFuture<Long> end = reader.awaitGrowth(length, OUTAGE);
    cluster.getMetadataHosts().forEach(crashed ? SimulatedHost::start : SimulatedHost::resume);
    file.closeAndVerify();
    assertThat(simulation.await(end)).isEqualTo(length);
    assertThat(reader.getFile().getOpen()).isFalse();
  }

  @Test
  void followerFailsIfItNeedsMetadata() {
    file.writeAndFlush(100);
    FileReader reader = openReader();
    cluster.getMetadataHosts().forEach(SimulatedHost::pause);
    cluster.getStorageHosts().forEach(SimulatedHost::crash);

    CompletableFuture<Long> growth = reader.awaitGrowth(100, OUTAGE);
    simulation.runFor(reader.getReadTimeout().multipliedBy(2));

    assertThat(growth).isDone();
    assertThat(simulation.awaitFailure(growth).getCode()).isEqualTo(ErrorCode.TIMEOUT);
  }

  @Test
  void logKeepsFlushingWhileItsPreviousBlockCannotBeSealed() {
    approachBlockEnd();
    cluster.getMetadataHosts().forEach(SimulatedHost::pause);

    for (long count = OUTAGE.dividedBy(FLUSH_INTERVAL); count > 0; count--) {
      file.writeAndFlush(500);
      simulation.runFor(FLUSH_INTERVAL);
    }

    cluster.getMetadataHosts().forEach(SimulatedHost::resume);
    file.closeAndVerify();
  }

  @Test
  void closeBehindAnUnansweredSealTimesOut() {
    approachBlockEnd();
    cluster.getMetadataHosts().forEach(SimulatedHost::pause);
    file.writeAndFlush(2000);

    CompletableFuture<Long> close = file.startClose();
    simulation.runFor(OUTAGE);

    assertThat(close).isDone();
    assertThat(simulation.awaitFailure(close)).hasMessageContaining("metadata service");
  }

  /** Lets the writer set up its next block. */
  private void approachBlockEnd() {
    for (int count = 1; count < BLOCK_BYTES / 1024; count++) {
      file.writeAndFlush(1024);
      simulation.runFor(Duration.ofMillis(50));
    }
    simulation.runFor(Duration.ofSeconds(2));
  }

  private FileReader openReader() {
    return simulation.await(cluster.startClient("follower").getClient().open(file.getPath()));
  }
}
