package io.chainfs.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteDelayMeterTest {
  private final WriteDelayMeter meter = new WriteDelayMeter();

  @ParameterizedTest
  @CsvSource({"300,2500,false", "300,8000,true", "8000,16000,false", "8000,40000,true"})
  void congestionIsRelativeToTheFastestWrites(long idleMicros, long busyMicros, boolean congested) {
    recordWrites(idleMicros);
    recordWrites(busyMicros);
    assertThat(meter.getCongestion() > 1).isEqualTo(congested);

    recordWrites(idleMicros);
    assertThat(meter.getCongestion()).isLessThan(0.1);
  }

  private void recordWrites(long durationMicros) {
    for (int index = 0; index < 100; index++) {
      meter.recordWrite(1000 * durationMicros);
    }
  }
}
