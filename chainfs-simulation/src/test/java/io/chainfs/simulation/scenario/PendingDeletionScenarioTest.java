package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.testing.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PendingDeletionScenarioTest extends Scenario {
  PendingDeletionScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3));
  }

  @Test
  void deletionThatCannotFenceItsWriterBlocksNoOtherCall() {
    AsyncClient client = cluster.getDefaultClient().getClient();
    file.writeAndFlush(100);
    for (var member : file.locateChain()) {
      cluster.getMetadataHosts().forEach(host -> network.block(host.getName(), member.getName()));
    }
    CompletableFuture<?> delete = client.delete(file.getPath(), /* recursive= */ false);
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<?> usage = client.getUsage("/");
    CompletableFuture<?> status = client.getStatus(file.getPath(), LengthMode.SEALED);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(status).isCompleted().isNotCompletedExceptionally();
    assertThat(delete).isNotDone();
    boolean answered = usage.isDone();
    network.heal();
    simulation.await(delete);

    assertThat(answered).as("usage of the root was answered").isTrue();
  }

  @Test
  @ExpectedFailure("usage of the root")
  void failureBetweenTheCommitAndTheFenceBlocksNoOtherCall() {
    AsyncClient client = cluster.getDefaultClient().getClient();
    file.writeAndFlush(100);
    var chain = file.locateChain();
    client.delete(file.getPath(), /* recursive= */ false);
    awaitUnfencedDeletion();
    for (var member : chain) {
      cluster.getMetadataHosts().forEach(host -> network.block(host.getName(), member.getName()));
    }

    CompletableFuture<?> usage = client.getUsage("/");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(usage).as("usage of the root").isDone();
  }
}
