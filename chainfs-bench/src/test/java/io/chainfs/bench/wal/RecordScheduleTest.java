package io.chainfs.bench.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RecordScheduleTest {
  private static WalOptions parseOptions(String... arguments) {
    return CommandLine.populateCommand(new WalOptions(), arguments);
  }

  private static long countRecordsBefore(RecordSchedule schedule, long millis) {
    return LongStream.iterate(
            0, index -> schedule.getDueOffset(index) < millis * 1_000_000, index -> index + 1)
        .count();
  }

  @Test
  void givesBusyAndIdleWritersTheirRates() {
    WalOptions options = parseOptions("--writers=3", "--busy-writers=1", "--idle-writers=1");
    assertThat(
            IntStream.range(0, 3)
                .mapToLong(index -> countRecordsBefore(new RecordSchedule(options, index), 1000)))
        .containsExactly(20_000L, 200L, 1L);
  }

  @Test
  void multipliesRateOnlyDuringBursts() {
    RecordSchedule schedule = new RecordSchedule(parseOptions("--burst-factor=10"), 0);
    assertThat(countRecordsBefore(schedule, 100)).isEqualTo(200);
    assertThat(countRecordsBefore(schedule, 1000)).isEqualTo(380);
    assertThat(countRecordsBefore(schedule, 1100)).isEqualTo(580);
    assertThat(schedule.getRecordsPerSecond()).isEqualTo(380);
  }

  @Test
  void drawsSizesInProportionToWeights() {
    RecordSchedule schedule = new RecordSchedule(parseOptions("--record-size=50B:9,4KiB:1"), 0);
    assertThat(
            LongStream.range(0, 100_000).filter(index -> schedule.getSize(index) == 4096).count())
        .isBetween(9_500L, 10_500L);
  }

  @Test
  void leavesSpaceForTheRunInNearlyFullBlocks() {
    WalOptions options = parseOptions("--prefill=full", "--block-size=128MiB", "--duration=20s");
    long runBytes = 30 * 200 * 300;
    assertThat((128 << 20) - LogFiles.getPrefillLength(options, 0))
        .isBetween(runBytes, 2 * runBytes);
  }
}
