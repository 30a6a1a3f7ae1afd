package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.simulation.cluster.ClusterOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PreconditionScenarioTest extends Scenario {
  PreconditionScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3));
  }

  @Test
  void failedPreconditionWaitsForTheFenceOfTheDeletedFile() {
    AsyncClient client = cluster.getDefaultClient().getClient();
    file.writeAndFlush(100);
    long fileId = simulation.await(client.getStatus(file.getPath(), LengthMode.SEALED)).fileId();
    var chain = file.locateChain();
    CompletableFuture<?> delete = client.delete(file.getPath(), /* recursive= */ false);
    awaitUnfencedDeletion();
    for (var member : chain) {
      cluster.getMetadataHosts().forEach(host -> network.block(host.getName(), member.getName()));
    }
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<?> call =
        client
            .withPreconditions(List.of(new Precondition(file.getPath()).withFileId(fileId)))
            .createDirectories("/index", 0755);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(call).isNotDone();
    network.heal();
    simulation.await(delete);
    Throwable failure = simulation.await(call.handle((result, error) -> error));
    assertThat(failure).hasMessageContaining("is no longer at");
  }
}
