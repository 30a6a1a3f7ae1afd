package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoopPacerTest {
  private long nowNanos = -5_000_000;
  private LoopPacer pacer = new LoopPacer(Duration.ofNanos(300_000), nowNanos);

  @Test
  void loopWithManyFlushesWaitsForTheRestOfTheInterval() {
    assertThat(runIterations(FrameType.PACKET, 10, 100_000)).isEqualTo(200_000);
    assertThat(runIterations(FrameType.ACK, 10, 250_000)).isEqualTo(50_000);
    assertThat(runIterations(FrameType.ACK, 10, 400_000)).isZero();
  }

  @Test
  void pacingEndsWithTheLoad() {
    assertThat(runIterations(FrameType.PACKET, 10, 100_000)).isPositive();
    assertThat(runIterations(FrameType.PACKET, 1, 100_000)).isZero();
  }

  @Test
  void otherFramesDoNotActivatePacing() {
    assertThat(runIterations(FrameType.PING, 10, 100_000)).isZero();
  }

  @Test
  void zeroIntervalDisablesPacing() {
    pacer = new LoopPacer(Duration.ZERO, nowNanos);
    assertThat(runIterations(FrameType.PACKET, 10, 100_000)).isZero();
  }

  /** Runs 500 equal iterations and returns the delay after the last one. */
  private long runIterations(byte frameType, int frameCount, long durationNanos) {
    long delayNanos = 0;
    for (int iteration = 0; iteration < 500; iteration++) {
      for (int frame = 0; frame < frameCount; frame++) {
        pacer.recordFrame(frameType);
      }
      nowNanos += durationNanos;
      delayNanos = pacer.finishIteration(nowNanos);
      nowNanos += delayNanos;
    }
    return delayNanos;
  }
}
