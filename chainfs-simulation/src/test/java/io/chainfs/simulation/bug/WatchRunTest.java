package io.chainfs.simulation.bug;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.simulation.SeededRun;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded runs with watchers. The property {@code watch.seed.count} selects more seeds. */
class WatchRunTest {
  private static final long SEED_COUNT = Long.getLong("watch.seed.count", 20);

  @Test
  void watchesMatchTheCommittedLog() {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(new SeededRun(seed, PlantedBug.NONE).enableWatches()::run)
                    .as("seed=%d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void skippedEventIsReported() {
    assertDetected(WatchBugs::skipEventsAtFailover);
  }

  @Test
  void repeatedEventIsReported() {
    assertDetected(WatchBugs::repeatEventAtFailover);
  }

  private static void assertDetected(Supplier<PlantedBug> bugFactory) {
    assertThatThrownBy(
            () ->
                LongStream.rangeClosed(1, 100)
                    .forEach(seed -> new SeededRun(seed, bugFactory.get()).enableWatches().run()))
        .hasMessageStartingWith("CompleteWatches: at logIndex=");
  }
}
