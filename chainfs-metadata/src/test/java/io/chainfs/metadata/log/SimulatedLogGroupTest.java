package io.chainfs.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SimulatedLogGroupTest {
  private static final List<String> HOSTS = List.of("first", "second", "third");

  private record Member(SimulatedProcess process, ReplicatedLog log, RecordingService service) {}

  private final Map<String, Member> members = new TreeMap<>();
  private Simulation simulation;
  private SimulatedLogGroup group;

  @Test
  void acknowledgedEntriesSurviveCrashesPausesAndPartitions() {
    int snapshotCount = 0;
    for (long seed = 0; seed < 50; seed++) {
      simulation = new Simulation(seed);
      group = new SimulatedLogGroup(simulation, HOSTS);
      HOSTS.forEach(this::startMember);
      Map<Long, String> acknowledged = new TreeMap<>();
      for (int step = 0; step < 1500; step++) {
        if (step % 75 == 74) {
          injectFault(HOSTS.get(simulation.getRandom().nextInt(HOSTS.size())));
        }
        for (Member member : members.values()) {
          String value = member.process().getName() + step;
          member
              .process()
              .getEventLoop()
              .execute(
                  () ->
                      member
                          .service()
                          .commit(member.log(), value)
                          .thenAccept(index -> acknowledged.put(index, value)));
        }
        simulation.runFor(Duration.ofMillis(20));
      }
      endFaults();
      simulation.runFor(Duration.ofSeconds(10));

      List<String> expected = members.get(group.getLeaderAddress()).service().readValues();
      assertThat(expected).as("seed=%d", seed).containsSubsequence(acknowledged.values());
      for (Member member : members.values()) {
        assertThat(member.service().readValues()).as("seed=%d", seed).isEqualTo(expected);
        snapshotCount += member.service().getSnapshotCount();
      }
    }
    assertThat(snapshotCount).isPositive();
  }

  private void injectFault(String host) {
    switch (simulation.getRandom().nextInt(6)) {
      case 0 -> {
        members.get(host).process().crash();
        startMember(host);
      }
      case 1 -> members.get(host).process().pause();
      case 2 -> simulation.getNetwork().isolate(host);
      case 3 -> group.forceElection(host);
      default -> endFaults();
    }
  }

  private void endFaults() {
    simulation.getNetwork().heal();
    members.values().forEach(member -> member.process().resume());
  }

  private void startMember(String host) {
    SimulatedProcess process = simulation.startProcess(host);
    ReplicatedLog log = group.startMember(host, process);
    RecordingService service = new RecordingService(group.getStore(host));
    log.start(service);
    members.put(host, new Member(process, log, service));
  }
}
