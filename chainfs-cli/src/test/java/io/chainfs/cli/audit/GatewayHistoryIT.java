package io.chainfs.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Checks the history of resuming, competing and fenced writers while gateways and nodes fail. */
@Timeout(400)
class GatewayHistoryIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of("block.size", "1MiB"));

  private static final int FLUSHES_PER_FAULT = 600;

  @Test
  void historyKeepsPromises(@TempDir Path directory) throws Exception {
    Path historyFile = directory.resolve("history");
    ExecutorService executor = Executors.newCachedThreadPool();
    AtomicBoolean running = new AtomicBoolean(true);
    try (Recorder recorder = new Recorder(historyFile, StandardOpenOption.CREATE_NEW);
        ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        GatewayProcess first = new GatewayProcess(CLUSTER.getUri());
        GatewayProcess second = new GatewayProcess(CLUSTER.getUri())) {
      GatewayWorkload workload =
          new GatewayWorkload(
              recorder, List.of(first.getAddress(), second.getAddress()), executor, running::get);
      CompletableFuture<?>[] actors =
          Stream.of(0, 1, 2, 3, 4, 5)
              .map(
                  index ->
                      CompletableFuture.runAsync(
                          () -> {
                            for (int round = 0; running.get(); round++) {
                              String path = "/history/" + index + "-" + round;
                              if (index < 2) {
                                workload.writeLog(path, client);
                              } else {
                                workload.contendForLog(path, client);
                              }
                            }
                          },
                          executor))
              .toArray(CompletableFuture<?>[]::new);
      try {
        injectFaults(recorder, first, second);
      } finally {
        running.set(false);
        CompletableFuture.allOf(actors).join();
        executor.shutdown();
      }
    }

    List<Call> history = Files.readAllLines(historyFile).stream().map(Call::parseLine).toList();
    assertThat(HistoryChecker.findViolations(history, List.of())).isEmpty();
    assertThat(history)
        .as("refused resumes")
        .anyMatch(
            call ->
                call.writerId() < GatewayWorkload.FIRST_JAVA_WRITER_ID
                    && call.outcome().equals("LEASE_LOST"));
  }

  private static void injectFaults(Recorder recorder, GatewayProcess first, GatewayProcess second)
      throws IOException {
    awaitProgress(recorder);
    first.kill();
    first.start();
    awaitProgress(recorder);
    LocalNode node = CLUSTER.getCluster().getNode("storage-0");
    node.kill();
    second.kill();
    second.start();
    awaitProgress(recorder);
    CLUSTER.getCluster().startNode(node);
    first.terminateAsync().join();
    first.start();
    awaitProgress(recorder);
  }

  private static void awaitProgress(Recorder recorder) {
    long expectedCount = recorder.flushCount.sum() + FLUSHES_PER_FAULT;
    await().atMost(Duration.ofMinutes(1)).until(() -> recorder.flushCount.sum() >= expectedCount);
  }
}
