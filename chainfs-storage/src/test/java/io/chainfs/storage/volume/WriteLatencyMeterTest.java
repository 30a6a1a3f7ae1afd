package io.chainfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriteLatencyMeterTest {
  /** A volume counts as slow while this duration is high, which delays noticing a hung sibling. */
  @Test
  void slowWriteExpiresOnAnIdleVolume() {
    AtomicLong clockNanos = new AtomicLong();
    WriteLatencyMeter meter = new WriteLatencyMeter(clockNanos::get);
    WriteLatencyMeter.Sample sample = meter.startSample(1);
    clockNanos.addAndGet(Duration.ofSeconds(10).toNanos());
    meter.finishSample(sample);

    clockNanos.addAndGet(Duration.ofHours(1).toNanos());

    assertThat(meter.getLastDurationNanos())
        .as("duration of the last write after an idle hour")
        .isZero();
  }
}
