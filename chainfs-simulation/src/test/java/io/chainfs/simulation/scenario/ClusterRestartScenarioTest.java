package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CallId;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All servers lose power under waiting writers, and the storage nodes return one by one. */
class ClusterRestartScenarioTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachWriterGetsOnePipeline(int lostNodeCount) {
    List<ScenarioFile> files =
        IntStream.range(0, 12)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index))
            .toList();
    files.forEach(log -> log.writeAndFlush(1000));
    cluster.getStorageHosts().forEach(SimulatedHost::losePower);
    cluster.getMetadataHosts().forEach(SimulatedHost::losePower);
    CompletableFuture<?> flushes =
        CompletableFuture.allOf(
            files.stream().map(log -> log.startFlush(1000)).toArray(CompletableFuture<?>[]::new));
    simulation.runFor(Duration.ofSeconds(4));
    Set<CallId> allocations = new HashSet<>();
    Set<CallId> declinedSuspicions = new HashSet<>();
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(NamespaceMethods.ALLOCATE_PIPELINE)) {
            boolean declined =
                frame.parseResponse(NamespaceMethods.ALLOCATE_PIPELINE).getStamp() == 0;
            (declined ? declinedSuspicions : allocations)
                .add(frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).getCall());
          }
        });

    cluster.getMetadataHosts().forEach(SimulatedHost::start);
    cluster.awaitLeader();
    for (StorageHost node : cluster.getStorageHosts().stream().skip(lostNodeCount).toList()) {
      simulation.runFor(Duration.ofMillis(500));
      assertThat(allocations).isEmpty();
      node.start();
    }
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(flushes).isCompleted();
    assertThat(allocations).hasSameSizeAs(files);
    assertThat(declinedSuspicions).map(CallId::getClientId).doesNotHaveDuplicates();
    files.forEach(ScenarioFile::verifyContent);
  }

  @Test
  void chainsKeepTheirMembers() {
    List<ScenarioFile> files =
        IntStream.range(0, 12)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index))
            .toList();
    files.forEach(log -> log.writeAndFlush(1000));
    List<Set<StorageHost>> chains =
        files.stream().map(log -> Set.copyOf(log.locateChain())).toList();
    List<SimulatedHost> servers = new ArrayList<>(cluster.getMetadataHosts());
    servers.addAll(cluster.getStorageHosts());
    servers.forEach(SimulatedHost::crash);
    List<CompletableFuture<Long>> flushes =
        files.stream().map(log -> log.startFlush(1000)).toList();
    simulation.runFor(Duration.ofSeconds(4));

    servers.forEach(SimulatedHost::start);
    flushes.forEach(simulation::await);

    assertThat(files).map(log -> Set.copyOf(log.locateChain())).isEqualTo(chains);
    files.forEach(ScenarioFile::verifyContent);
  }
}
