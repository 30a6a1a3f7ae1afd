package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file of an open replica leaves a full data disk for another one. */
class FileMoveTest {
  private static final int LENGTH = 1_100_000;
  private static final int APPEND_BYTES = 9000;

  private StoreFixture fixture;
  private SimulatedDisk source;
  private SimulatedDisk target;

  private interface Interruption {
    void run() throws ChainFsException;
  }

  @ParameterizedTest
  @ValueSource(ints = {LENGTH, 4 << 20, 4_300_000})
  void replicaContinuesOnTheOtherDisk(int length) throws ChainFsException {
    startMove(1, length);
    fixture.runBackgroundWork();
    assertThat(listReplicaFiles(source)).isEmpty();

    fixture.appendDurably(fixture.getReplica(1), APPEND_BYTES, true);
    fixture.simulation.await(fixture.getReplica(1).seal(length + APPEND_BYTES));
    fixture.runBackgroundWork();
    assertThat(listReplicaFiles(target)).singleElement().asString().endsWith(".sealed");
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, length + APPEND_BYTES);
  }

  @Test
  void sourceThatCannotBeDeletedDoesNotSupersedeTheCopy() throws ChainFsException {
    startMove(1, LENGTH);
    source.setUndeletableFiles(name -> name.endsWith(".open"));
    fixture.runBackgroundWork();
    assertThat(listReplicaFiles(source)).hasSize(1).isEqualTo(listReplicaFiles(target));

    assertAppendSurvivesPowerLoss();
  }

  @Test
  void readThatWaitsForTheSourceFollowsTheFile() throws ChainFsException {
    startMove(1, LENGTH);
    fixture.simulation.runUntil(() -> !StoreFixture.listReplicaFiles(target).isEmpty());
    source.setAddedLatency(Duration.ofSeconds(1));
    var read = fixture.getReplica(1).read(0, 1000);
    source.setAddedLatency(Duration.ZERO);
    fixture.simulation.runUntil(() -> listReplicaFiles(source).isEmpty());
    assertThat(read).isNotDone();

    StoreFixture.verifyChunks(1, 0, 1000, fixture.simulation.await(read));
    assertThat(fixture.unavailableReplicaIds).isEmpty();
  }

  @Test
  void targetThatHangsCountsAsFailed() throws ChainFsException {
    startMove(1, LENGTH);
    target.setWritesBlocked(true);
    source.setFull(false);
    fixture.simulation.runFor(Duration.ofSeconds(35));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();

    fixture.appendDurably(fixture.getReplica(1), APPEND_BYTES, true);
    target.setWritesBlocked(false);
    fixture.runBackgroundWork();
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, LENGTH + APPEND_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashAtAnyStepLosesNothing(boolean powerLoss) throws ChainFsException {
    interruptEachStep(
        () -> {
          fixture.crashProcess(powerLoss ? SimulatedDisk::losePower : SimulatedDisk::killProcess);
          source.setFull(false);
          fixture.startStore();
          fixture.assertIntact(1, LENGTH);
          assertThat(listReplicaFiles(target)).isEqualTo(StoreFixture.listReplicaFiles(target));
          assertAppendSurvivesPowerLoss();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskFailureAtAnyStepLosesNothing(boolean sourceFails) throws ChainFsException {
    interruptEachStep(
        () -> {
          SimulatedDisk disk = sourceFails ? source : target;
          source.setFull(false);
          disk.setFailed(true);
          fixture.runBackgroundWork();
          disk.setFailed(false);
          fixture.simulation.runFor(Duration.ofMinutes(1));
          assertAppendSurvivesPowerLoss();
        });
  }

  @Test
  void deletionAtAnyStepLeavesNoFile() throws ChainFsException {
    interruptEachStep(
        () -> {
          fixture.store.deleteReplica(1);
          fixture.runBackgroundWork();
          assertThat(listReplicaFiles(source)).isEmpty();
          assertThat(listReplicaFiles(target)).isEmpty();
          fixture.closeStore();
        });
  }

  private void interruptEachStep(Interruption interruption) throws ChainFsException {
    int completedCount = 0;
    for (int seed = 0; completedCount < 5; seed++) {
      assertThat(seed).as("attempts until five moves have completed").isLessThan(500);
      startMove(seed, LENGTH);
      fixture.simulation.runFor(Duration.ofNanos(100_000L * seed));
      completedCount += listReplicaFiles(source).isEmpty() ? 1 : 0;
      interruption.run();
    }
  }

  /** The source file ends with the zeros of a failed write. */
  private void startMove(long seed, int length) throws ChainFsException {
    fixture = new StoreFixture(seed, 2).startStore();
    fixture.createReplica(1, length, true);
    int sourceIndex = listReplicaFiles(fixture.getDataDisk()).isEmpty() ? 1 : 0;
    source = fixture.dataDisks.get(sourceIndex);
    target = fixture.dataDisks.get(1 - sourceIndex);
    String name = listReplicaFiles(source).get(0);
    source.replaceFile(name, Arrays.copyOf(source.readFile(name), length + 4 * APPEND_BYTES));
    source.setFull(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    assertThatThrownBy(() -> StoreFixture.appendContent(fixture.getReplica(1), APPEND_BYTES, true))
        .hasMessageContaining("is full");
  }

  private void assertAppendSurvivesPowerLoss() throws ChainFsException {
    fixture.appendDurably(fixture.getReplica(1), APPEND_BYTES, true);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, LENGTH + APPEND_BYTES);
  }

  /** Includes partial copies. */
  private static List<String> listReplicaFiles(SimulatedDisk disk) {
    return disk.listFiles().stream().filter(name -> name.contains("1_1_")).toList();
  }
}
