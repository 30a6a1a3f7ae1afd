package io.chainfs.storage.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CreditBudgetTest {
  private static final long MAX_BYTES = 64_000_000;

  private long nowNanos;
  private final CreditBudget budget =
      new CreditBudget(
          () -> nowNanos,
          new CreditBudget.Policy(
              100_000, 200_000, MAX_BYTES, Duration.ofMillis(50), Duration.ZERO));

  @Test
  void budgetFollowsTheServiceRateInBothDirections() {
    serveBacklog(100_000_000, 1);
    assertThat(budget.getTotalBytes()).isCloseTo(5_000_000, withinPercentage(5));

    serveBacklog(10_000_000, 1);
    assertThat(budget.getTotalBytes()).isCloseTo(500_000, withinPercentage(5));
  }

  @Test
  void longBaseLatencyDoesNotShrinkTheBudget() {
    serveBacklog(10_000_000, 200);

    assertThat(budget.getTotalBytes()).isCloseTo(4_000_000, withinPercentage(5));
    assertThat(budget.getClientBytes()).isCloseTo(3_500_000, withinPercentage(5));
    assertThat(budget.getOverloadNanos()).isEqualTo(Duration.ofMillis(400).toNanos());
  }

  @Test
  void overloadIsReportedOnlyWhileItLasts() {
    budget.addUnackedBytes(200_001);
    assertThat(budget.getOverloadNanos()).isEqualTo(Duration.ofMillis(50).toNanos());

    budget.recordAck(200_001);
    nowNanos += Duration.ofMillis(300).toNanos();
    assertThat(budget.getOverloadNanos()).isZero();
  }

  @Test
  void overloadOfAStalledStreamEndsOnAnIdleNode() {
    budget.addUnackedBytes(200_001);
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(budget.getOverloadNanos()).isPositive();
    budget.recordAck(1);
    budget.addUnackedBytes(-200_000);

    nowNanos += Duration.ofSeconds(4).toNanos();

    assertThat(budget.getOverloadNanos()).isZero();
  }

  /** Sends the whole budget, and acks it after the longer of the latency and its service time. */
  private void serveBacklog(long bytesPerSecond, long latencyMillis) {
    budget.setBackloggedClientCount(1);
    for (long endNanos = nowNanos + Duration.ofSeconds(10).toNanos(); nowNanos < endNanos; ) {
      long byteCount = budget.getTotalBytes();
      budget.addUnackedBytes(byteCount);
      nowNanos += Math.max(latencyMillis * 1_000_000, byteCount * 1_000_000_000 / bytesPerSecond);
      budget.recordAck(byteCount);
    }
  }
}
