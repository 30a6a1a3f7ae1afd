package io.chainfs.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.MemoryBackendProvider.Defect;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(60)
class BenchCommandTest {
  private static final int HEADER_LENGTH = 64;
  private static final String WAL = "wal --writers=4 --warmup=0s --interval=10ms ";
  private static final String STREAM =
      "stream --size=1MiB --warmup-size=0B --positioned-threads=2 --positioned-duration=100ms";
  private static final String METADATA =
      "metadata --threads=1 --file-size=9B --warmup=0s --duration=100ms --recover-files=3";
  private static final String ROLL = "metadata --operations=roll --roll-logs=3 --roll-bursts=2";

  @TempDir Path directory;

  private record Result(int status, String output, String errorOutput) {
    double getNumber(String pointer) throws IOException {
      return Report.parseJson(output).getNumber(pointer);
    }
  }

  private static Result runBench(Defect defect, String command, String... extraArguments) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.addAll(
        List.of(
            "--json", "--backend=memory", "--uri=memory://test", "--client-set=defect=" + defect));
    arguments.addAll(List.of(extraArguments));
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int status =
        new CommandLine(new BenchCommand(null))
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments.toArray(String[]::new));
    return new Result(status, output.toString(), errorOutput.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--mode=blocking", "--mode=async --pacing-threads=2", "--processes=3"})
  void measuresAndVerifiesEachDueRecordOnce(String options) throws IOException {
    Path histogram = directory.resolve("latency.hlog");
    Result result =
        runBench(Defect.NONE, WAL + "--duration=500ms " + options, "--histogram=" + histogram);

    assertThat(result.status()).as("%s", result).isZero();
    assertThat(result.getNumber("/verified_bytes")).isEqualTo(4 * (HEADER_LENGTH + 50 * 300));
    assertThat(Histograms.readLog(histogram).getTotalCount()).isEqualTo(4 * 50);
  }

  @Test
  void excludesWarmupRecordsFromLatency() throws IOException {
    Path histogram = directory.resolve("latency.hlog");
    runBench(
        Defect.NONE, "wal --writers=1 --warmup=200ms --duration=100ms", "--histogram=" + histogram);

    assertThat(Histograms.readLog(histogram).getTotalCount()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocking", "async"})
  void countsStallAgainstRecordsThatBecomeDueDuringIt(String mode) throws IOException {
    Result result = runBench(Defect.STALL_FLUSH, WAL + "--duration=600ms --mode=" + mode);

    assertThat(result.status()).as("%s", result).isZero();
    assertThat(result.getNumber("/longest_stall_ms"))
        .isGreaterThanOrEqualTo(MemoryBackendProvider.STALL_MILLIS);
    assertThat(result.getNumber("/latency_ms/p50")).isGreaterThan(150);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--mode=blocking", "--mode=async --roll-simultaneously"})
  void rollsLogsUnderFollowersWithoutLosingRecords(String options) throws IOException {
    Result result =
        runBench(
            Defect.NONE, WAL + "--duration=1500ms --roll-interval=200ms --followers=6 " + options);

    assertThat(result.status()).as("%s", result).isZero();
    double rollCount = result.getNumber("/rolled_logs");
    assertThat(rollCount).isPositive();
    assertThat(result.getNumber("/verified_bytes"))
        .isEqualTo((4 + rollCount) * HEADER_LENGTH + 4 * 150 * 300);
    assertThat(result.getNumber("/follower_latency_ms/max")).isPositive();
  }

  @Test
  void writesWellFormedPlotAndTimeline() throws Exception {
    Path plot = directory.resolve("plot.svg");
    Path timeline = directory.resolve("timeline.csv");
    runBench(Defect.NONE, WAL + "--duration=300ms", "--plot=" + plot, "--timeline=" + timeline);

    var document = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plot.toFile());
    assertThat(document.getElementsByTagName("polyline").getLength()).isEqualTo(3);
    assertThat(Files.readAllLines(timeline)).hasSize(1 + 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        STREAM,
        METADATA,
        ROLL,
        WAL + "--duration=200ms --stream-writers=1 --stream-readers=1 --stream-size=1MiB"
      })
  void succeedsOnCorrectBackend(String command) {
    Result result = runBench(Defect.NONE, command);

    assertThat(result.status()).as("%s", result).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "CORRUPT_LAST_BYTE, content mismatch, " + WAL + "--duration=100ms",
    "LOSE_LAST_BYTE, flushedLength, " + WAL + "--duration=100ms",
    "EARLY_FOLLOWER_EOF, follow /, " + WAL + "--duration=100ms --followers=1",
    "FAIL_FLUSH, injected failure, " + WAL + "--duration=100ms",
    "FAIL_FLUSH, injected failure, " + WAL + "--duration=100ms --mode=async",
    "BLOCK_FLUSH, drain timeout, " + WAL + "--duration=100ms --drain-timeout=100ms --mode=async",
    "CORRUPT_LAST_BYTE, content mismatch, " + STREAM,
    "CORRUPT_POSITIONED_READ, content mismatch, " + STREAM,
    "LOSE_LAST_BYTE, flushedLength, " + METADATA + " --operations=create",
    "LOSE_LAST_BYTE, flushedLength, " + METADATA + " --operations=recover",
    "LOSE_LAST_BYTE, flushedLength, " + ROLL
  })
  void reportsViolationWithStatusOne(Defect defect, String expectedMessage, String command) {
    Result result = runBench(defect, command);

    assertThat(result.status()).as("%s", result).isEqualTo(1);
    assertThat(result.output()).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "wal --writers=0, --writers=0",
    "wal --record-size=1KiB:x, weight=x",
    "wal --fault=explode@1s, rolling-restart",
    "wal --fault=kill@130s, --duration",
    "wal --storage-nodes=3, mutually exclusive",
    "stream --size=1KiB, --positioned-size",
    "metadata --operations=stat, require create"
  })
  void refusesInvalidOptionsWithStatusTwo(String command, String expectedMessage) {
    Result result = runBench(Defect.NONE, command);

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.errorOutput().lines().findFirst().orElseThrow()).contains(expectedMessage);
  }
}
