package io.chainfs.metadata.log.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Applies random faults to a real group with entries in flight and frequent snapshots. */
class RandomFaultTest extends GroupTestBase {
  private static final int ROUND_COUNT = Integer.getInteger("chainfs.fault.rounds", 8);

  private final Random random = new Random(Long.getLong("chainfs.fault.seed", 1));

  @Test
  void acknowledgedEntriesSurviveCrashesPartitionsAndDiskLosses() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    List<TestMember> members = group.start(3);
    Map<Long, String> acknowledged = new ConcurrentHashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      TestMember leader = group.awaitLeader();
      for (int index = 0; index < 100; index++) {
        String value = "in-flight-" + round + "-" + index;
        leader.commit(value).thenAccept(logIndex -> acknowledged.put(logIndex, value));
      }
      injectFault(random.nextBoolean() ? leader : members.get(random.nextInt(members.size())));
      group.setWitnessedIndex(group.commitValues(200));
      group.awaitConvergence();
    }

    assertThat(group.awaitLeader().readValues())
        .containsSubsequence(new TreeMap<>(acknowledged).values());
  }

  private void injectFault(TestMember faultyMember) throws IOException {
    switch (random.nextInt(4)) {
      case 0 -> faultyMember.stop();
      case 1 -> group.isolate(faultyMember);
      default -> faultyMember.crash();
    }
    group.commitValues(random.nextInt(1000));
    if (!faultyMember.isRunning()) {
      if (random.nextInt(3) == 0) {
        faultyMember.wipeDisk();
      }
      faultyMember.start();
    }
    group.heal();
  }
}
