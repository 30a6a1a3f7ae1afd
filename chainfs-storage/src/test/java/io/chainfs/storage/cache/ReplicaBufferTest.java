package io.chainfs.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.store.StoreFixture;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ReplicaBufferTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.startProcess("storage");
  private final ReplicaBuffer buffer = new ReplicaBuffer(process.getAllocator());

  @Test
  void prependedBytesThatTheFirstPageStillHoldsAppearOnce() {
    buffer.appendCopy(createContent(0, 3000), 0, 3000);
    buffer.appendCopy(createContent(3000, 12_000), 0, 9000);
    buffer.discardBefore(8192 - 2048);
    buffer.prependBytes(createContent(0, 8192 - 2048));

    verifyAndRelease(buffer.retainRange(0, 12_000), 0, 12_000);
  }

  @Test
  void retainedRangeOutlivesTheReuseOfOtherPages() {
    buffer.attachPool(new PagePool(process.getEventLoop(), new SimulatedDisk("disk", 1), 1 << 20));
    RandomGenerator random = simulation.getRandom();
    for (int round = 0; round < 300; round++) {
      int start = random.nextInt(buffer.getStart(), buffer.getEnd() + 1);
      int end = random.nextInt(start, buffer.getEnd() + 1);
      RetainedRange range = buffer.retainRange(start, end);
      buffer.discardBefore(random.nextInt(buffer.getStart(), buffer.getEnd() + 1));
      int length = random.nextInt(100_000);
      ByteBuf content = createContent(buffer.getEnd(), buffer.getEnd() + length);
      if (round % 5 == 0) {
        buffer.appendRetained(content, 0, length);
      } else {
        buffer.appendCopy(content, 0, length);
      }
      simulation.runFor(Duration.ofMillis(5));
      verifyAndRelease(range, start, end);
    }
    buffer.reset(0);
    assertThat(process.getAllocator().getLiveBufferCount()).isZero();
  }

  private static ByteBuf createContent(int start, int end) {
    return StoreFixture.createContent(1, start, end - start);
  }

  private static void verifyAndRelease(RetainedRange range, int start, int end) {
    ByteBuf actual = Unpooled.buffer();
    range.getViews().forEach(view -> actual.writeBytes(view.duplicate()));
    assertThat(actual).isEqualTo(createContent(start, end));
    range.release();
  }
}
