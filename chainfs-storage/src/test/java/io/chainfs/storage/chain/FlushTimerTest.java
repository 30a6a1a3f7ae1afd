package io.chainfs.storage.chain;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushTimerTest {
  private final FlushTimer timer = new FlushTimer();
  private long nowNanos;
  private long length;

  @Test
  void addsRoundTripsUntilTheWriterHasSpareCredit() {
    assertThat(measureMillis(1, 20, true)).isEqualTo(20);
    assertThat(measureMillis(1, 30, true)).isEqualTo(50);
    assertThat(measureMillis(1, 10, false)).isEqualTo(60);
    assertThat(measureMillis(1, 10, false)).isEqualTo(10);
  }

  @Test
  void separatesOccasionalFlushesThatFillTheWindowExactly() {
    assertThat(measureMillis(100, 5, true)).isEqualTo(5);
    assertThat(measureMillis(100, 5, true)).isEqualTo(5);
  }

  @Test
  void limitsTheCreditWaitButNotTheRoundTrip() {
    assertThat(measureMillis(1, 3000, true)).isEqualTo(3000);
    assertThat(measureMillis(1, 200, true)).isEqualTo(1200);
  }

  @Test
  void addsTheWaitForAdmission() {
    measureMillis(1, 20, true);
    nowNanos += MILLISECONDS.toNanos(500);
    timer.recordAdmission(nowNanos);

    assertThat(measureMillis(1, 30, false)).isEqualTo(550);
  }

  private long measureMillis(long idleMillis, long roundTripMillis, boolean creditExhausted) {
    nowNanos += MILLISECONDS.toNanos(idleMillis);
    timer.startSample(++length, nowNanos);
    if (creditExhausted) {
      timer.recordExhaustedCredit();
    }
    nowNanos += MILLISECONDS.toNanos(roundTripMillis);
    return NANOSECONDS.toMillis(timer.finishSample(nowNanos));
  }
}
