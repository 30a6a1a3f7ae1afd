package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The links of a replacement chain exist before any member fails. */
class StandbyLinkScenarioTest extends Scenario {
  private static final Duration SETUP_DURATION = Duration.ofSeconds(2);
  private static final Duration INTERVAL_BETWEEN_FAILURES = Duration.ofSeconds(2);

  StandbyLinkScenarioTest() {
    super(
        new ClusterOptions().setStorageNodeCount(16).setMaxShardCount(4).set("block.size", "8MiB"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void successiveChangesOfALogUseExistingLinks(int memberIndex) {
    file.writeAndFlush(100);
    for (int failure = 0; failure < 3; failure++) {
      simulation.runFor(INTERVAL_BETWEEN_FAILURES);
      assertChangeUsesExistingLinks(file, memberIndex);
    }
    file.closeAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void changeOfABulkStreamUsesExistingLinks(int memberIndex) {
    ScenarioFile stream = new ScenarioFile(cluster, "bulk", 0, 2 << 20);
    simulation.await(stream.startWrite(1 << 20));
    simulation.runFor(SETUP_DURATION);

    assertThat(assertChangeUsesExistingLinks(stream, memberIndex)).allMatch(OpenStream::getBulk);
    stream.closeAndVerify();
  }

  @Test
  void linksReturnAfterTheOtherNodesHaveRestarted() {
    file.writeAndFlush(100);
    simulation.runFor(SETUP_DURATION);
    List<StorageHost> others = new ArrayList<>(cluster.getStorageHosts());
    others.removeAll(file.locateChain());
    others.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(1));
    others.forEach(StorageHost::start);
    simulation.runFor(Duration.ofMinutes(2));

    assertChangeUsesExistingLinks(file, 2);
    file.closeAndVerify();
  }

  /** The block gets its standby after 2 s, so the cases precede, meet and follow that. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void lostSpareIsReplacedByAConnectedNode(int setupSeconds) {
    crashSpare(80);
    simulation.runFor(Duration.ofSeconds(setupSeconds));

    assertChangeUsesExistingLinks(file, 0);
  }

  @Test
  void newStandbyThatIsNoSpareHasItsLink() {
    crashSpare(0);
    simulation.runFor(Duration.ofMillis(2500));

    assertChangeUsesExistingLinks(file, 0);
  }

  private void crashSpare(int otherLogCount) {
    List<ScenarioFile> logs =
        IntStream.range(0, otherLogCount)
            .mapToObj(index -> new ScenarioFile(cluster, "log" + index))
            .toList();
    logs.forEach(log -> log.writeAndFlush(100));
    CompletableFuture<SimulatedFrame> open =
        interceptOnce(frame -> frame.getType() == FrameType.OPEN_STREAM, frame -> {});
    file.writeAndFlush(100);
    Pipeline pipeline = Frames.parseControlMessage(open.join(), OpenStream.parser()).getPipeline();
    cluster.getHost(pipeline.getSpares(0).getAddress().split(":", -1)[0]).crash();
    logs.forEach(log -> log.writeAndFlush(100));
  }

  /** Returns the requests that opened the new chain. */
  private List<OpenStream> assertChangeUsesExistingLinks(ScenarioFile target, int memberIndex) {
    StorageHost failed = target.locateChain().get(memberIndex);
    long failureNanos = simulation.nanoTime();
    List<OpenStream> requests = new ArrayList<>();
    List<Long> connectionNanos = new ArrayList<>();
    Runnable removal =
        network.addInterceptor(
            frame -> {
              if (frame.getType() == FrameType.OPEN_STREAM) {
                OpenStream request = Frames.parseControlMessage(frame, OpenStream.parser());
                if (frame.getSource().equals(target.getClient().getName())
                    || (!requests.isEmpty()
                        && request.getClientId() == requests.get(0).getClientId())) {
                  requests.add(request);
                  connectionNanos.add(frame.getConnectionStartNanos());
                }
              }
            });
    failed.crash();
    target.writeAndFlush(100);
    removal.run();

    assertThat(connectionNanos).hasSize(3).allMatch(nanos -> nanos < failureNanos);
    return requests;
  }
}
