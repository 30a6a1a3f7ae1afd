package io.chainfs.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void everyBlockIsWrittenThroughAllItsPipelines() throws IOException {
    assertThat(
            WarmUp.runWorkload(
                Settings.empty(), WarmUp.Workload.FULL, Duration.ofMinutes(1), () -> true))
        .isEqualTo((64 + 16 * 5) * (3000 + 15 * 300));
  }

  @Test
  void shortWorkloadWritesTwoBlocksWithTwoChanges() throws IOException {
    assertThat(
            WarmUp.runWorkload(
                Settings.empty(), WarmUp.Workload.SHORT, Duration.ofMinutes(1), () -> true))
        .isEqualTo((70 + 2 * 5) * (3000 + 300));
  }
}
