package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowMemberScenarioTest extends Scenario {
  private static final Duration DISK_DELAY = Duration.ofMillis(200);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void onlyTheFrozenMemberIsReplacedWithinOneSecond(int memberIndex) {
    file.writeAndFlush(1000);
    List<StorageHost> healthyMembers = new ArrayList<>(file.locateChain());
    StorageHost frozen = healthyMembers.remove(memberIndex);
    frozen.pause();

    simulation.runUntil(file.startFlush(1000)::isDone, Duration.ofSeconds(1));
    assertThat(file.locateChain()).containsAll(healthyMembers).doesNotContain(frozen);
    file.closeAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "0,false", "1,false", "2,false"})
  void memberCutOffFromOtherNodesIsReplacedWithinOneSecond(int memberIndex, boolean outbound) {
    ScenarioFile log = startLogs("first").get(0);
    List<StorageHost> healthyMembers = new ArrayList<>(log.locateChain());
    StorageHost cutOff = healthyMembers.remove(memberIndex);
    for (StorageHost peer : cluster.getStorageHosts()) {
      network.block((outbound ? cutOff : peer).getName(), (outbound ? peer : cutOff).getName());
    }

    simulation.runUntil(log.startFlush(1000)::isDone, Duration.ofSeconds(1));
    assertThat(log.locateChain()).containsAll(healthyMembers).doesNotContain(cutOff);
    log.closeAndVerify();
  }

  @Test
  void slowDiskLeavesAllChainsAndIsReadmitted() {
    List<ScenarioFile> logs = startLogs("first");
    StorageHost slow = logs.get(0).locateChain().get(1);
    slow.getJournalDisk().setAddedLatency(DISK_DELAY);
    // A writer leaves the slow member before its first delayed sync ends.
    assertThat(flushRepeatedly(logs, Duration.ofSeconds(5)))
        .isBetween(DISK_DELAY.dividedBy(2), DISK_DELAY);

    assertThat(flushRepeatedly(logs, Duration.ofSeconds(1))).isLessThan(DISK_DELAY);
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(slow);
    assertThat(startLogs("second")).flatMap(ScenarioFile::locateChain).doesNotContain(slow);
    slow.getJournalDisk().setAddedLatency(Duration.ZERO);
    simulation.runFor(Duration.ofMinutes(3));
    assertThat(startLogs("third")).flatMap(ScenarioFile::locateChain).contains(slow);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void chainAvoidsSlowLinkBetweenHealthyNodes(int upstreamIndex) {
    List<ScenarioFile> logs = startLogs("first");
    List<StorageHost> chain = logs.get(0).locateChain();
    Duration delay = Duration.ofMillis(40);
    network.setDelay(
        chain.get(upstreamIndex).getName(), chain.get(upstreamIndex + 1).getName(), delay);
    assertThat(flushRepeatedly(logs, Duration.ofSeconds(6))).isGreaterThan(delay);

    assertThat(flushRepeatedly(logs, Duration.ofSeconds(1))).isLessThan(delay);
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 50})
  void nodeThatIsPausedMostOfTheTimeLeavesAllChainsWithinTwoSeconds(int periodMillis) {
    List<ScenarioFile> logs = startLogs("first");
    StorageHost slow = logs.get(0).locateChain().get(1);
    for (int startMillis = 0; startMillis < 3000; startMillis += periodMillis) {
      simulation.schedule(Duration.ofMillis(startMillis), slow::pause);
      simulation.schedule(Duration.ofMillis(startMillis + periodMillis - 5L), slow::resume);
    }

    flushRepeatedly(logs, Duration.ofSeconds(2));
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(slow);
  }

  /** The link is silent twice before its timeout has adapted. */
  @Test
  void longRoundTripOfTheWriterChangesNoChain() {
    flushRepeatedly(List.of(file), Duration.ofSeconds(1));
    Duration delay = Duration.ofMillis(300);
    for (StorageHost host : cluster.getStorageHosts()) {
      network.setDelay(file.getClient().getName(), host.getName(), delay);
    }

    assertThat(flushRepeatedly(List.of(file), Duration.ofMinutes(1))).isGreaterThan(delay);
    assertThat(file.getMetrics().recoveryCount()).isZero();
  }

  @Test
  void pauseOfAllMembersChangesNoChain() {
    List<ScenarioFile> logs = List.of(file);
    flushRepeatedly(logs, Duration.ofSeconds(1));
    List<StorageHost> chain = file.locateChain();
    chain.forEach(StorageHost::pause);
    simulation.runFor(Duration.ofMillis(200));
    simulation.schedule(Duration.ofMillis(800), () -> chain.forEach(StorageHost::resume));

    CompletableFuture<Long> flush = file.startFlush(1000);
    simulation.runFor(Duration.ofMillis(800));
    assertThat(flush).isNotDone();
    simulation.runUntil(flush::isDone, Duration.ofMillis(30));

    assertThat(file.locateChain()).isEqualTo(chain);

    file.closeAndVerify();
  }

  @Test
  void membersThatResumeFirstFromACommonPauseStayInTheChain() {
    flushRepeatedly(List.of(file), Duration.ofSeconds(1));
    List<StorageHost> chain = file.locateChain();
    chain.forEach(StorageHost::pause);
    simulation.runFor(Duration.ofMillis(200));
    chain.subList(1, 3).forEach(StorageHost::resume);
    simulation.schedule(Duration.ofMillis(800), chain.get(0)::resume);

    simulation.runUntil(file.startFlush(1000)::isDone, Duration.ofMillis(800));
    assertThat(file.locateChain()).containsAll(chain.subList(1, 3));
    file.closeAndVerify();
  }

  @Test
  void slowdownOfAllDisksChangesNoChain() {
    List<ScenarioFile> logs = startLogs("first");
    List<List<StorageHost>> chains = logs.stream().map(ScenarioFile::locateChain).toList();
    cluster.getStorageHosts().forEach(host -> host.getJournalDisk().setAddedLatency(DISK_DELAY));

    assertThat(flushRepeatedly(logs, Duration.ofSeconds(30))).isGreaterThan(DISK_DELAY);
    assertThat(logs).map(ScenarioFile::locateChain).isEqualTo(chains);
  }

  @Test
  void writerWaitsForThreeMachinesAndThenResumesOrNamesTheCause() {
    file.writeAndFlush(1000);
    List<StorageHost> stoppedHosts = new ArrayList<>(cluster.getStorageHosts());
    stoppedHosts.removeAll(file.locateChain().subList(0, 2));
    stoppedHosts.forEach(StorageHost::crash);
    CompletableFuture<Long> flush = file.startFlush(1000);
    simulation.runFor(Duration.ofMinutes(4));
    assertThat(flush).isNotDone();

    stoppedHosts.get(0).start();
    assertThat(simulation.await(flush)).isEqualTo(2000);
    stoppedHosts.get(0).crash();
    CompletableFuture<Long> failedFlush = file.startFlush(1000);
    simulation.runFor(Duration.ofMinutes(6));
    assertThat(simulation.awaitFailure(failedFlush).getCode())
        .isEqualTo(ErrorCode.INSUFFICIENT_NODES);
    file.verifyContent();
  }

  private List<ScenarioFile> startLogs(String prefix) {
    List<ScenarioFile> logs =
        IntStream.range(0, 12)
            .mapToObj(index -> new ScenarioFile(cluster, prefix + index))
            .toList();
    flushRepeatedly(logs, Duration.ofSeconds(3));
    return logs;
  }
}
