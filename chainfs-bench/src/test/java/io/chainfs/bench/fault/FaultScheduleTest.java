package io.chainfs.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Window;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
  private final List<String> calls = new CopyOnWriteArrayList<>();

  private void runFaults(int windowSeconds, String... faults) throws Exception {
    FaultSchedule schedule =
        new FaultSchedule(
            new RecordingCluster(), null, Stream.of(faults).map(Fault::parse).toList());
    ErrorLog errors = new ErrorLog();
    Window window = Window.startAt(Instant.now(), Duration.ZERO, Duration.ofSeconds(windowSeconds));
    schedule.start(window, errors, new PrintWriter(Writer.nullWriter()));
    schedule.awaitEvents();
    errors.throwFirstError();
  }

  @Test
  void refusesPartitionWithoutProxies() {
    assertThatThrownBy(() -> runFaults(1, "partition@0s")).hasMessageContaining("--storage-nodes");
  }

  @Test
  void selectsDifferentNodesForSuccessiveFaults() throws Exception {
    runFaults(60, "kill@0s", "kill@10ms", "kill@0s,target=leader");
    assertThat(calls).containsExactlyInAnyOrder("kill s0", "kill s1", "kill m1");
  }

  @Test
  void restartsKilledNodeAfterDuration() throws Exception {
    runFaults(60, "kill@0s,target=s1,duration=10ms");
    assertThat(calls).containsExactly("kill s1", "start s1", "await s1");
  }

  @Test
  void resumesFrozenNodesAtEndOfWindow() throws Exception {
    runFaults(1, "freeze@0s,count=2");
    assertThat(calls)
        .hasSize(4)
        .contains("pause s0", "pause s1")
        .endsWith("resume s0", "resume s1");
  }

  @Test
  void restartsOneNodeAtATime() throws Exception {
    runFaults(60, "rolling-restart@0s,target=storage,period=0s");
    assertThat(calls)
        .containsExactly(
            "terminate s0", "start s0", "await s0", "terminate s1", "start s1", "await s1");
  }

  @Test
  void reportsIncompleteRollingRestart() {
    assertThatThrownBy(() -> runFaults(1, "rolling-restart@0s,period=2s"))
        .hasMessageContaining("of 4 nodes");
  }

  @Test
  void refusesInvalidFaultBeforeInjectingAny() {
    assertThatThrownBy(() -> runFaults(60, "kill@0s", "kill@1s,target=s9"))
        .hasMessageContaining("target=s9");
    assertThatThrownBy(() -> runFaults(60, "kill@0s,count=3")).hasMessageContaining("count=3");
    assertThatThrownBy(() -> runFaults(60, "kill@0s,nodes=3")).hasMessageContaining("nodes");
    assertThat(calls).isEmpty();
  }

  private final class RecordingCluster implements ClusterControl {
    @Override
    public URI getUri() {
      return URI.create("memory://test");
    }

    @Override
    public List<Node> listNodes() {
      return Stream.of("m0", "m1", "s0", "s1")
          .map(
              name ->
                  new Node(
                      name,
                      name.startsWith("m") ? NodeRole.METADATA : NodeRole.STORAGE,
                      name,
                      Path.of(name),
                      0,
                      true))
          .toList();
    }

    @Override
    public Optional<String> findLeader() {
      return Optional.of("m1");
    }

    @Override
    public void killNode(String name) {
      calls.add("kill " + name);
    }

    @Override
    public void terminateNode(String name) {
      calls.add("terminate " + name);
    }

    @Override
    public void pauseNode(String name) {
      calls.add("pause " + name);
    }

    @Override
    public void resumeNode(String name) {
      calls.add("resume " + name);
    }

    @Override
    public void startNode(String name) {
      calls.add("start " + name);
    }

    @Override
    public void awaitNodeReady(String name) {
      calls.add("await " + name);
    }

    @Override
    public void acceptDirectories(String name) {
      awaitNodeReady(name);
    }

    @Override
    public void close() {}
  }
}
