package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.internal.read.ReadResources;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.config.Settings;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteSessionScenarioTest extends Scenario {
  @Test
  void errorInTheRecoveryListenerDoesNotStallTheWriter() {
    file.getClient()
        .getClient()
        .setRecoveryListener(
            recovery -> {
              throw new NoClassDefFoundError("a class of the application");
            });
    file.writeAndFlush(100);
    file.locateChain().get(1).crash();

    file.writeAndFlush(100);

    file.closeAndVerify();
  }

  /** Nodes make a partial last chunk durable only on request, and nobody has requested that. */
  @ParameterizedTest
  @ValueSource(ints = {6 << 20, 7 << 20})
  void idleStreamWithUnflushedBytesDoesNotTimeOut(int burstBytes) {
    ScenarioFile stream = new ScenarioFile(cluster, "burst", 16 << 20, 9 << 20);
    stream.writeAndFlush(100);
    simulation.await(stream.startWrite(burstBytes));
    simulation.runFor(Duration.ofMillis(500));
    stream.write(300_000);

    simulation.runFor(Duration.ofMinutes(6));

    stream.closeAndVerify();
  }

  @Test
  void streamOnANewEventLoopOutlastsAMetadataOutage() {
    SimulatedProcess process = cluster.startClient("two-loops").getProcess();
    WriteResources oneLoop = WriteResources.createForOneLoop(process, 1 << 20);
    AsyncClient client =
        new AsyncClient(
            new PinnedNetwork(
                process,
                ClusterLocator.of(
                    cluster.getMetadataHosts().stream().map(MetadataHost::getAddress).toList())),
            Settings.of(Map.of()),
            new WriteResources(
                oneLoop.budget(),
                oneLoop.wakeupQueues(),
                /* loopCount= */ 2,
                oneLoop.networkFactory(),
                oneLoop.hostName()),
            new ReadResources(new Semaphore(1 << 20), unused -> List.of(process)));
    simulation.await(client.create("/first", CreateOptions.DEFAULT));
    // The second stream gets a channel of its own, which reaches no member before the outage.
    FileWriter second = simulation.await(client.create("/second", CreateOptions.DEFAULT));
    cluster.getMetadataHosts().forEach(MetadataHost::crash);

    CompletableFuture<Long> close = ClientHost.writeAndClose(second, ByteBuffer.allocate(100));
    simulation.runFor(Duration.ofSeconds(20));
    cluster.getMetadataHosts().forEach(MetadataHost::start);

    assertThat(simulation.await(close)).isEqualTo(100);
  }
}
