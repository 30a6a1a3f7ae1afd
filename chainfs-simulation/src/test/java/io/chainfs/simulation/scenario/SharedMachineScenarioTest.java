package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes with different addresses share one kernel, as containers do. */
class SharedMachineScenarioTest extends Scenario {
  private static final Duration START_DURATION = Duration.ofSeconds(10);

  private final List<StorageHost> containers = cluster.getStorageHosts().subList(0, 3);

  SharedMachineScenarioTest() {
    super(new ClusterOptions());
    containers.forEach(StorageHost::losePower);
    containers.forEach(container -> container.shareKernelWith(cluster.getStorageHosts().get(5)));
    cluster.getStorageHosts().get(5).crash();
    simulation.runFor(REPAIR_DURATION);
  }

  @Test
  void onlyOneOfSimultaneousNodesWithoutAHostNameServes() {
    containers.forEach(StorageHost::start);
    simulation.runFor(START_DURATION);

    assertThat(containers).filteredOn(StorageHost::isReady).hasSize(1);
    assertThat(containers)
        .filteredOn(container -> !container.isReady())
        .allSatisfy(
            container ->
                assertThat(container.getExitCause().orElseThrow())
                    .hasMessageContaining("node.host"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatWasPausedWhileAnotherRegisteredDoesNotServeBesideIt(boolean leaderChanges) {
    for (StorageHost container : containers) {
      container.start();
      simulation.runUntil(container::isReady);
      container.pause();
      simulation.runFor(START_DURATION);
    }
    if (leaderChanges) {
      cluster.changeLeader();
    }

    containers.forEach(StorageHost::resume);
    simulation.runFor(REPAIR_DURATION);

    assertThat(containers).filteredOn(StorageHost::isReady).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "'', machine, false",
    "machine, '', false",
    "'', storage-0, true",
    "machine, machine, true",
    "first, second, true"
  })
  void secondNodeServesIfTheHostNamesAreEqualOrExplicit(
      String firstHost, String secondHost, boolean expectedReady) {
    containers.get(0).moveTo(firstHost, "");
    simulation.runFor(START_DURATION);
    containers.get(1).moveTo(secondHost, "");
    simulation.runFor(START_DURATION);

    assertThat(containers.get(0).isReady()).isTrue();
    assertThat(containers.get(1).isReady()).isEqualTo(expectedReady);
  }
}
