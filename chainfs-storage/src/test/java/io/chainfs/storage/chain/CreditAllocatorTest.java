package io.chainfs.storage.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Limits;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CreditAllocatorTest {
  private static final long BUDGET_BYTES = 4 << 20;

  private final CreditAllocator allocator = new CreditAllocator(BUDGET_BYTES, BUDGET_BYTES);

  @Test
  void clientGainsNothingByOpeningMoreStreams() {
    List<CreditAllocator.Window> greedy =
        Stream.generate(() -> createBackloggedWindow(1)).limit(64).toList();
    CreditAllocator.Window single = createBackloggedWindow(2);

    assertThat(single.grantBytes()).isEqualTo(BUDGET_BYTES / 2);
    assertThat(sumGrants(greedy)).isEqualTo(BUDGET_BYTES / 2);
  }

  @Test
  void shareOfAnIdleOrEndedStreamReturnsToTheOthers() {
    CreditAllocator.Window busy = createBackloggedWindow(1);
    CreditAllocator.Window idle = createBackloggedWindow(2);
    createBackloggedWindow(3).release();

    assertThat(idle.expireBacklog(0)).isFalse();
    assertThat(idle.expireBacklog(0)).isTrue();
    assertThat(idle.grantBytes()).isEqualTo(64 << 10);
    assertThat(busy.grantBytes()).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void creditOfManyIdleStreamsIsBounded() {
    assertThat(sumGrants(LongStream.range(0, 2000).mapToObj(allocator::createWindow).toList()))
        .isBetween(BUDGET_BYTES, 4 * BUDGET_BYTES);
  }

  private CreditAllocator.Window createBackloggedWindow(long clientId) {
    CreditAllocator.Window window = allocator.createWindow(clientId);
    assertThat(window.recordUse(Limits.INITIAL_CREDIT_BYTES)).isTrue();
    return window;
  }

  private static long sumGrants(List<CreditAllocator.Window> windows) {
    return windows.stream().mapToLong(CreditAllocator.Window::grantBytes).sum();
  }
}
