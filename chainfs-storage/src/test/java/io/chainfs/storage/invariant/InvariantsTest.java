package io.chainfs.storage.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InvariantsTest {
  private static final String FORMAT = "length=%d exceeds limit=%d of replicaId=%d";

  @Test
  void violationInsideAFutureReachesTheEventLoop() {
    Simulation simulation = new Simulation(1);
    EventLoop loop = simulation.startProcess("storage").getEventLoop();
    Invariants.requireAtMost(loop, 2, 2, FORMAT, 7);
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<Void> step =
        CompletableFuture.completedFuture(null)
            .thenRun(() -> Invariants.requireAtMost(loop, 3, 2, FORMAT, 7));

    assertThat(step).isCompletedExceptionally();
    assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
        .hasStackTraceContaining("length=3 exceeds limit=2 of replicaId=7");
  }
}
