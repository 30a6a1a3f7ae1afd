package io.chainfs.metadata.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WarmUpTest {
  @Test
  void everyWriterContinuesItsBlockInEveryRound() throws IOException {
    assertThat(WarmUp.runWorkload(Settings.empty(), () -> false))
        .isEqualTo(WarmUp.WRITER_COUNT * WarmUp.ROUND_COUNT);
  }
}
