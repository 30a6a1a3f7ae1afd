package io.chainfs.bench.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void settlesAfterLastSlowBucket() {
    Timeline timeline = createTimeline(index -> index >= 20 && index < 35);
    assertThat(timeline.getSettlingSeconds(2, 2, 10)).isEqualTo(1.5);
  }

  @Test
  void doesNotSettleBetweenPeriodicPauses() {
    Timeline timeline = createTimeline(index -> index >= 20 && index % 10 == 0);
    assertThat(timeline.getSettlingSeconds(2, 2, 10)).isNaN();
  }

  private static Timeline createTimeline(IntPredicate slowBuckets) {
    Timeline timeline = new Timeline(Duration.ofSeconds(10));
    timeline.addWriter(
        IntStream.range(0, 100).map(index -> slowBuckets.test(index) ? 50_000 : 1000).toArray());
    return timeline;
  }
}
