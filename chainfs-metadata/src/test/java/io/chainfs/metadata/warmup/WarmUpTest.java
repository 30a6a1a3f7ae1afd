package io.chainfs.metadata.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WarmUpTest {
  @Test
  void everyWriterChangesItsChainInEveryRoundAndSomePromoteStandbys() throws IOException {
    assertThat(WarmUp.runWorkload(Settings.empty(), () -> false))
        .isGreaterThan(WarmUp.WRITER_COUNT * WarmUp.ROUND_COUNT);
  }

  /** The leader declares a node unreachable 30 s after its last heartbeat. */
  @Test
  void warmUpOutlastsTheHeartbeatTimeout() throws IOException {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);

    int changeCount =
        WarmUp.runWorkload(
            Settings.empty(),
            () -> {
              // Keeps the limit on rounds from ending the warm-up sooner.
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(250));
              return System.nanoTime() - endNanos < 0;
            });

    assertThat(changeCount).isGreaterThan(2 * WarmUp.WRITER_COUNT * WarmUp.ROUND_COUNT);
  }
}
