package io.chainfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.CopyProgress.Urgency;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A healthy copy of this length may take 10 s. */
class CopyProgressTest {
  private static final long LENGTH = 200_000_000;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  @ParameterizedTest
  @CsvSource({"0,10", "1,20", "2,40"})
  void copyWithoutReportsIsAbandonedAtATimeoutThatDoubles(int abandonedCopyCount, int seconds) {
    var progress = new CopyProgress(Urgency.RECOVERY, LENGTH, abandonedCopyCount, 0);

    assertThat(progress.shouldAbandon(seconds * SECOND_NANOS - 1)).isFalse();
    assertThat(progress.shouldAbandon(seconds * SECOND_NANOS)).isTrue();
  }

  @Test
  void fourthCopyIsKept() {
    assertThat(new CopyProgress(Urgency.RECOVERY, LENGTH, 3, 0).shouldAbandon(3600 * SECOND_NANOS))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0,50,true", "0,90,false", "89,90,true"})
  void lateCopyIsKeptIfItWillSoonFinish(int prefixPercent, int percent, boolean expectedAbandoned) {
    var progress = new CopyProgress(Urgency.RECOVERY, LENGTH, 0, 0);
    progress.recordReport(LENGTH / 100 * prefixPercent, /* throttled= */ false, 0);
    progress.recordReport(LENGTH / 100 * percent, /* throttled= */ false, 10 * SECOND_NANOS);

    assertThat(progress.shouldAbandon(10 * SECOND_NANOS)).isEqualTo(expectedAbandoned);
  }

  @Test
  void copyThatStallsInItsFinalSyncIsAbandoned() {
    var progress = new CopyProgress(Urgency.RECOVERY, LENGTH, 0, 0);
    progress.recordReport(0, /* throttled= */ false, 0);
    progress.recordReport(LENGTH, /* throttled= */ false, 9 * SECOND_NANOS);

    assertThat(progress.shouldAbandon(13 * SECOND_NANOS)).isFalse();
    assertThat(progress.shouldAbandon(14 * SECOND_NANOS)).isTrue();
  }

  @Test
  void throttledTimeDoesNotCount() {
    var progress = new CopyProgress(Urgency.RECOVERY, LENGTH, 0, 0);
    progress.recordReport(0, /* throttled= */ true, 100 * SECOND_NANOS);

    assertThat(progress.isBehindSchedule(Duration.ofSeconds(1), 100 * SECOND_NANOS)).isFalse();
    assertThat(progress.shouldAbandon(109 * SECOND_NANOS)).isFalse();
    assertThat(progress.shouldAbandon(110 * SECOND_NANOS)).isTrue();
  }
}
