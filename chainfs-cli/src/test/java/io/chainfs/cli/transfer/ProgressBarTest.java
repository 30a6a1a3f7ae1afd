package io.chainfs.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
  private final StringWriter terminal = new StringWriter();
  private final AtomicLong clock = new AtomicLong();
  private final ProgressBar progress = new ProgressBar(new PrintWriter(terminal), clock::get);

  @Test
  void showsFractionOfAllFilesAndRate() {
    progress.addFile(3 << 20);
    progress.addFile(1 << 20);
    clock.set(2_000_000_000);

    progress.addTransferredBytes(1 << 20);

    assertThat(terminal.toString())
        .endsWith("[######------------------]  25%  1.0 MiB / 4.0 MiB  512.0 KiB/s");
  }

  @Test
  void omitsFractionIfAnyLengthIsUnknown() {
    progress.addFile(4096);
    progress.addFile(ProgressBar.UNKNOWN_LENGTH);
    clock.set(1_000_000_000);

    progress.addTransferredBytes(2048);

    assertThat(terminal.toString()).isEqualTo("\r\033[K2.0 KiB  2.0 KiB/s");
  }
}
