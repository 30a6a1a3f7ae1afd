package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.AsyncClient;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchScenarioTest extends Scenario {
  private final AsyncClient client = cluster.getDefaultClient().getClient();

  WatchScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).set("watch.retention", "60s"));
  }

  @Test
  void deletionIsDeliveredOnlyAfterItsWriterIsFenced() {
    file.writeAndFlush(100);
    CompletableFuture<WatchResponse> poll = startPoll("/", getCursor());
    client.delete(file.getPath(), /* recursive= */ false);
    awaitUnfencedDeletion();
    cluster
        .getMetadataHosts()
        .forEach(
            member ->
                cluster
                    .getStorageHosts()
                    .forEach(node -> network.block(member.getName(), node.getName())));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(poll).isNotDone();
    network.heal();
    assertThat(simulation.await(poll).getEventsList())
        .extracting(NamespaceEvent::getType)
        .containsExactly(EventType.EVENT_DELETE);
  }

  @Test
  void idleWatchOutlivesTheRetentionButAnUnusedCursorExpires() {
    String oldCursor = getCursor();
    String cursor = oldCursor;
    for (int index = 0; index < 10; index++) {
      CompletableFuture<WatchResponse> poll = startPoll("/idle", cursor);
      simulation.await(client.createDirectories("/busy/" + index, 0755));
      assertThat(simulation.await(poll).getEventsList()).isEmpty();
      cursor = poll.join().getCursor();
    }
    assertThatThrownBy(() -> simulation.await(startPoll("/idle", oldCursor)))
        .hasStackTraceContaining("the cursor has expired");
  }

  /** Each empty page with {@code has_more} is one scan of the leader that serves only one watch. */
  @Test
  void watchesShareTheScanOfABacklog() {
    String cursor = getCursor();
    for (int batch = 0; batch < 21; batch++) {
      String prefix = "/busy/" + batch + "-";
      IntStream.range(0, 100)
          .mapToObj(index -> client.createDirectories(prefix + index, 0755))
          .toList()
          .forEach(simulation::await);
    }
    List<CompletableFuture<WatchResponse>> polls =
        IntStream.range(0, 20).mapToObj(index -> startPoll("/idle/" + index, cursor)).toList();

    assertThat(polls.stream().map(simulation::await).filter(WatchResponse::getHasMore).count())
        .as("the scans of the same backlog")
        .isLessThanOrEqualTo(1);
  }

  @Test
  void watchesThatSkipOtherTreesMissNoEvent() {
    List<String> paths = List.of("/a/b", "/a", "/a/b/c/d", "/ab", "/x", "/x/b/c", "/absent");
    String cursor = getCursor();
    List<Runnable> changes =
        List.of(
            () -> simulation.await(client.createDirectories("/a/b/c", 0755)),
            () -> simulation.await(client.createDirectories("/ab", 0755)),
            () -> simulation.await(client.rename("/a", "/x", /* overwrite= */ false)),
            () -> simulation.await(client.delete("/x/b", /* recursive= */ true)));
    for (Runnable change : changes) {
      change.run();
      String prefix = "/busy/" + changes.indexOf(change) + "-";
      IntStream.range(0, 130)
          .mapToObj(index -> client.createDirectories(prefix + index, 0755))
          .toList()
          .forEach(simulation::await);
    }

    List<Integer> eventCounts =
        paths.stream()
            .map(path -> simulation.await(startPoll(path, cursor)).getEventsCount())
            .toList();

    assertThat(eventCounts).containsExactly(4, 4, 4, 1, 2, 2, 0);
  }

  @Test
  void restoreEndsAWaitingWatch() {
    simulation.await(client.createDirectories("/a", 0755));
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    CompletableFuture<WatchResponse> poll = startPoll("/", getCursor());
    cluster.restoreMetadata(backup);
    assertThatThrownBy(() -> simulation.await(poll)).hasStackTraceContaining("before a restore");
  }

  @Test
  void unfinalizedClusterRefusesAWatch() {
    SimulatedCluster unfinalized =
        SimulatedCluster.start(new Simulation(2), new ClusterOptions().setFeatureLevel(4));
    CompletableFuture<WatchResponse> poll =
        unfinalized.getDefaultClient().getClient().pollEvents(WatchRequest.getDefaultInstance());
    assertThatThrownBy(() -> unfinalized.getSimulation().await(poll))
        .hasStackTraceContaining("admin upgrade --finalize");
  }

  private String getCursor() {
    return simulation.await(client.pollEvents(WatchRequest.getDefaultInstance())).getCursor();
  }

  private CompletableFuture<WatchResponse> startPoll(String path, String cursor) {
    return client.pollEvents(
        WatchRequest.newBuilder().setPath(path).setCursor(cursor).setWaitMillis(10_000).build());
  }
}
