package io.chainfs.simulation.bug;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.simulation.SeededRun;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SnapshotRunTest {
  /** The leader takes a follower's length, which can lack the latest flush. */
  private static final class StaleLength implements PlantedBug {
    @Override
    public void interceptFrame(SimulatedFrame frame) {
      if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)
          && frame.getDestination().startsWith("metadata")) {
        ReplicaLength answer = frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH);
        frame.replaceMessage(
            answer.toBuilder().setLength(Math.max(0, answer.getLength() - 1)).build());
      }
    }
  }

  @Test
  void missingFlushedByteIsReported() {
    assertThatThrownBy(
            () ->
                LongStream.rangeClosed(1, 20)
                    .forEach(
                        seed -> new SeededRun(seed, new StaleLength()).enableSnapshots().run()))
        .hasMessageContaining("ImmutableSnapshots")
        .hasMessageContaining("below flushedLength");
  }
}
