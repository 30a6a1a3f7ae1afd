package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.storage.disk.DecoratedDisk;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.disk.TemporaryFault;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded comparisons with {@link StoreModel}. Run more seeds with -Dchainfs.store.seeds=N. */
class StoreCrashTest {
  private static final int SEED_COUNT = Integer.getInteger("chainfs.store.seeds", 100);
  private static final int RESTART_COUNT = 6;

  @Test
  void acknowledgedStateSurvivesKillsAndPowerLosses() {
    runSeeds(StoreCrashTest::crashAndVerify);
  }

  @Test
  void mergedRecordsSurviveKillsAndPowerLosses() {
    runSeeds(
        (fixture, model) -> {
          model.runLogOperations(fixture.simulation.getRandom().nextInt(200));
          crashRepeatedly(fixture);
          fixture.settings.put("storage.journal.size", "1MiB");
          fixture.openStore();
          model.verifyRecovery(false);
        });
  }

  static Stream<Named<UnaryOperator<Disk>>> listPlantedBugs() {
    return Stream.of(
        Named.of("log", DecoratedDisk::delayLogSyncs),
        Named.of("index", DecoratedDisk::skipCheckpointSyncs),
        Named.of("compaction", DecoratedDisk::skipRewriteSyncs));
  }

  @ParameterizedTest
  @MethodSource("listPlantedBugs")
  void plantedBugIsFound(UnaryOperator<Disk> bug) {
    assertThatThrownBy(() -> runSeeds(bug, StoreCrashTest::crashAndVerify))
        .hasCauseInstanceOf(AssertionError.class);
  }

  private static void crashAndVerify(StoreFixture fixture, StoreModel model) {
    RandomGenerator random = fixture.simulation.getRandom();
    SimulatedDisk impairedDisk = chooseDisk(fixture);
    model.runOperations(random.nextInt(150));
    impairedDisk.setFull(random.nextInt(4) == 0);
    impairedDisk.setWritesBlocked(random.nextInt(4) == 0);
    model.runOperations(random.nextInt(80));
    impairedDisk.setFull(false);
    impairedDisk.setWritesBlocked(false);
    model.runOperations(random.nextInt(30));
    if (random.nextInt(3) == 0) {
      model.awaitOperations();
    }
    long sequence = fixture.store.getDurableSequence();
    if (random.nextInt(5) == 0) {
      fixture.closeStore();
      model.awaitOperations();
    }
    crashRepeatedly(fixture);
    fixture.openStore();
    assertThat(fixture.store.isJournalLost()).isFalse();
    assertThat(fixture.store.getDurableSequence()).isGreaterThanOrEqualTo(sequence);
    model.verifyRecovery(false);
  }

  @Test
  void failedSyncLosesNothing() {
    runSeeds(
        (fixture, model) -> {
          SimulatedDisk disk = chooseDisk(fixture);
          model.runOperations(fixture.simulation.getRandom().nextInt(100));
          disk.failNextSync(name -> true);
          model.runOperations(50);
          model.awaitOperations();
          disk.failNextSync(name -> false);
          crashRepeatedly(fixture);
          fixture.openStore();
          model.verifyRecovery(false);
        });
  }

  @Test
  void temporaryErrorsLoseAndDamageNothing() {
    runSeeds(StoreCrashTest::injectTemporaryErrorsAndVerify);
  }

  @Test
  void unavailableReplicaTakenForDamagedIsFound() {
    assertThatThrownBy(
            () ->
                runSeeds(
                    DecoratedDisk::reportReadErrorsAsCorruption,
                    StoreCrashTest::injectTemporaryErrorsAndVerify))
        .cause()
        .hasMessageContaining("damaged replicas");
  }

  private static void injectTemporaryErrorsAndVerify(StoreFixture fixture, StoreModel model) {
    RandomGenerator random = fixture.simulation.getRandom();
    List<TemporaryFault> faults = List.of(TemporaryFault.values());
    TemporaryFault fault = faults.get(random.nextInt(faults.size()));
    List<SimulatedDisk> disks = List.of(chooseDisk(fixture), chooseDisk(fixture));
    model.runOperations(random.nextInt(100));
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      disks.forEach(disk -> fault.setActive(disk, true));
      model.runOperations(random.nextInt(60));
      fixture.simulation.runFor(Duration.ofMillis(random.nextInt(3) * 1500L));
      disks.forEach(disk -> fault.setActive(disk, false));
      model.runOperations(random.nextInt(30));
      fixture.simulation.runFor(Duration.ofMillis(random.nextInt(3) * 1500L));
    }
    assertThat(listUnavailableReplicas(fixture))
        .as("damaged replicas")
        .noneMatch(Replica::isDamaged);
    if (fault == TemporaryFault.UNMOUNTED) {
      assertThat(fixture.storeFailure).isNull();
    }
    if (random.nextBoolean()) {
      fixture.simulation.runUntil(
          () ->
              fixture.storeFailure != null
                  || (listUnavailableReplicas(fixture).stream().allMatch(model::isDeleted)
                      && fixture.collectLoad().getFailedDiskCount() == 0));
      model.awaitOperations();
    }
    // Starts meet the errors too.
    disks.forEach(disk -> fault.setActive(disk, random.nextBoolean()));
    crashRepeatedly(fixture);
    disks.forEach(disk -> fault.setActive(disk, false));
    fixture.openStore();
    assertThat(fixture.store.isJournalLost()).isFalse();
    model.verifyRecovery(false);
  }

  private static List<Replica> listUnavailableReplicas(StoreFixture fixture) {
    return fixture.stores.stream()
        .flatMap(store -> store.listUnavailableReplicas().stream())
        .toList();
  }

  @Test
  void damagedFileNeverYieldsShortOrWrongReplica() {
    runSeeds(
        (fixture, model) -> {
          RandomGenerator random = fixture.simulation.getRandom();
          model.runOperations(random.nextInt(150));
          fixture.closeStore();
          SimulatedDisk disk = chooseDisk(fixture);
          List<String> names = disk.listFiles();
          String name = names.get(random.nextInt(names.size()));
          int size = disk.getFileSize(name);
          switch (size == 0 ? 0 : random.nextInt(5)) {
            case 0 -> disk.removeFile(name);
            case 1 -> disk.truncateFile(name, random.nextInt(size));
            default ->
                random
                    .ints(1 + size / 20_000, 0, size)
                    .forEach(position -> disk.flipBit(name, position));
          }
          crashRepeatedly(fixture);
          fixture.openStore();
          model.verifyRecovery(true);
        });
  }

  @Test
  void killDuringFinalizationFollowedByPowerLossKeepsReplica() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      StoreFixture fixture = new StoreFixture(seed, 1).startStore();
      fixture.getDataDisk().setAddedLatency(Duration.ofMinutes(1));
      fixture.simulation.await(fixture.createReplica(1, 1000, false).seal(1000));
      fixture.runBackgroundWork();
      fixture.crashProcess(SimulatedDisk::killProcess);
      fixture.getDataDisk().setAddedLatency(Duration.ZERO);
      fixture.openStore();
      fixture.restartAfterPowerLoss();

      assertThat(fixture.store.getReplica(1)).as("seed=%d", seed).isNotNull();
      fixture.assertIntact(1, 1000);
    }
  }

  /** Crashes the process, and sometimes also its successors during their recovery. */
  private static void crashRepeatedly(StoreFixture fixture) {
    RandomGenerator random = fixture.simulation.getRandom();
    fixture.crashProcess(
        random.nextBoolean() ? SimulatedDisk::losePower : SimulatedDisk::killProcess);
    if (random.nextInt(3) == 0) {
      fixture.settings.put("storage.journal.size", (64 << random.nextInt(4)) + "KiB");
      fixture.startOpening();
      fixture.simulation.runFor(Duration.ofNanos(random.nextInt(4_000_000)));
      crashRepeatedly(fixture);
    }
  }

  private static SimulatedDisk chooseDisk(StoreFixture fixture) {
    int index = fixture.simulation.getRandom().nextInt(fixture.dataDisks.size() + 1);
    return index == 0 ? fixture.journalDisk : fixture.dataDisks.get(index - 1);
  }

  private static void runSeeds(BiConsumer<StoreFixture, StoreModel> runUntilRestart) {
    runSeeds(UnaryOperator.identity(), runUntilRestart);
  }

  private static void runSeeds(
      UnaryOperator<Disk> diskDecorator, BiConsumer<StoreFixture, StoreModel> runUntilRestart) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      StoreFixture fixture = new StoreFixture(seed, seed % 7 == 6 ? 0 : 1 + seed % 2);
      fixture.diskDecorator = diskDecorator;
      fixture.shardCount = seed % 3 == 2 ? 3 : 1;
      fixture.settings.put("storage.cache.size", (64 << (seed / 2 % 4)) + "KiB");
      fixture.settings.put("storage.journal.max.size", (64 << (seed / 3 % 5)) + "KiB");
      fixture.settings.put("storage.rewrite.delay", seed / 4 % 2 == 0 ? "10ms" : "1h");
      fixture.settings.put("storage.buffer.size", (64 << (seed % 5)) + "KiB");
      StoreModel model = new StoreModel(fixture);
      try {
        fixture.openStore();
        for (int restart = 0; restart < RESTART_COUNT; restart++) {
          fixture.registerStore();
          runUntilRestart.accept(fixture, model);
        }
        fixture.closeStore();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("failure with seed=" + seed, failure);
      }
    }
  }
}
