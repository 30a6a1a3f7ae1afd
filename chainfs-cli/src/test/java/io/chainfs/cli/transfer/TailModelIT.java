package io.chainfs.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random rotations beside a {@code tail -F} that falls behind. Each record that a file had at the
 * path is printed once and in its file's order, or a later notice names the way in which it was
 * lost. The property {@code tail.seed.count} selects more seeds.
 */
@Timeout(300)
class TailModelIT {
  private static final int BATCH_SIZE = 8;
  private static final long SEED_COUNT = Long.getLong("tail.seed.count", 24);

  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  enum PlantedBug {
    NONE,
    IGNORES_RETURNED_FILES,
    IGNORES_TRUNCATION_EVENTS,
    IGNORES_GAPS
  }

  @Test
  void eachRecordIsPrintedOnceOrItsLossIsReported() throws IOException {
    assertThat(findViolation(PlantedBug.NONE, SEED_COUNT)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void modelFindsPlantedBug(PlantedBug bug) throws IOException {
    assertThat(findViolation(bug, 400)).isPresent();
  }

  private static Optional<String> findViolation(PlantedBug bug, long seedCount) throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      for (long firstSeed = 1; firstSeed <= seedCount; firstSeed += BATCH_SIZE) {
        List<CompletableFuture<Optional<String>>> runs =
            LongStream.range(firstSeed, firstSeed + BATCH_SIZE)
                .mapToObj(
                    seed ->
                        CompletableFuture.supplyAsync(
                            new History(client, seed, bug)::findViolation,
                            task -> new Thread(task).start()))
                .toList();
        List<String> violations = runs.stream().flatMap(run -> run.join().stream()).toList();
        if (!violations.isEmpty()) {
          return Optional.of(violations.get(0));
        }
      }
    }
    return Optional.empty();
  }

  private static final class Log {
    final List<String> records = new ArrayList<>();
    String path;
    ChainFsOutputStream output;
  }

  /** A notice with {@code text}, at or after {@code noticeIndex}, may replace a record. */
  private record Loss(String text, int noticeIndex) {}

  private static final class History {
    private static final int STEP_COUNT = 30;

    private final ChainFsClient client;
    private final long seed;
    private final PlantedBug bug;
    private final Random random;
    private final String root = "/" + UUID.randomUUID();
    private final String directory = root + "/current";
    private final String path = directory + "/log";
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final List<String> steps = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private final List<Log> logs = new ArrayList<>();
    private final List<String> otherDirectories = new ArrayList<>();
    private final Map<String, Log> logsByRecord = new HashMap<>();
    private final Set<String> requiredRecords = new HashSet<>();
    private final Map<String, List<Loss>> lossesByRecord = new HashMap<>();
    private int nameCount = 100;

    History(ChainFsClient client, long seed, PlantedBug bug) {
      this.client = client;
      this.seed = seed;
      this.bug = bug;
      random = new Random(seed * 0x9e3779b97f4a7c15L);
    }

    Optional<String> findViolation() {
      try (RotatingFileFollower follower = createFollower()) {
        client.createDirectories(directory);
        for (int step = 0; step < STEP_COUNT; step++) {
          changeFiles();
          for (int count = random.nextInt(4) == 0 ? random.nextInt(5) : 0; count > 0; count--) {
            follower.runStep(Duration.ZERO);
          }
        }
        // The file at the path must still be followed. A new file then marks the output's end.
        appendRecord(getOrCreateLog());
        moveLog(getOrCreateLog(), root + "/" + nameCount++);
        String lastRecord = appendRecord(getOrCreateLog());
        for (Log log : logs) {
          closeLog(log);
        }
        while (!output.toString(UTF_8).contains(lastRecord)) {
          follower.runStep(Duration.ofMillis(100));
        }
      } catch (IOException e) {
        throw new UncheckedIOException("seed=" + seed, e);
      }
      return checkOutput()
          .map(
              violation ->
                  "seed=%d: %s\noutput=%s\n%s"
                      .formatted(
                          seed, violation, output.toString(UTF_8), String.join("\n", steps)));
    }

    private RotatingFileFollower createFollower() throws IOException {
      Set<Long> knownIds = new HashSet<>();
      return new RotatingFileFollower(
          client,
          path,
          output,
          notice -> {
            notices.add(notice);
            steps.add("  " + notice);
          }) {
        @Override
        public void handleArrival(long fileId) {
          if (knownIds.add(fileId) || bug != PlantedBug.IGNORES_RETURNED_FILES) {
            super.handleArrival(fileId);
          }
        }

        @Override
        public void handleTruncation(long fileId) {
          if (bug != PlantedBug.IGNORES_TRUNCATION_EVENTS) {
            super.handleTruncation(fileId);
          }
        }

        @Override
        public void handleGap(String reason) {
          if (bug != PlantedBug.IGNORES_GAPS) {
            super.handleGap(reason);
          }
        }
      };
    }

    private void changeFiles() throws IOException {
      Log current = getOrCreateLog();
      Log other = logs.get(random.nextInt(logs.size()));
      switch (random.nextInt(14)) {
        case 0, 1 -> moveLog(current, root + "/" + nameCount++);
        case 2, 3 -> {
          moveLog(current, root + "/" + nameCount++);
          moveLog(other, path);
        }
        case 4 -> swapDirectory();
        case 5 -> closeLog(other);
        case 6 -> closeLog(current);
        case 7 -> {
          closeLog(current);
          steps.add("truncate");
          client.truncate(path, 0);
          recordLoss(current, "was truncated");
          current.records.clear();
        }
        case 8 -> {
          closeLog(other);
          steps.add("delete " + other.path);
          client.delete(other.path);
          recordLoss(other, "was deleted");
          logs.remove(other);
        }
        case 9 -> appendRecord(other);
        default -> appendRecord(current);
      }
      logs.stream()
          .filter(log -> log.path.equals(path))
          .forEach(log -> requiredRecords.addAll(log.records));
    }

    private Log getOrCreateLog() throws IOException {
      Optional<Log> current = logs.stream().filter(log -> log.path.equals(path)).findAny();
      return current.isPresent() ? current.get() : createLog(path);
    }

    private Log createLog(String logPath) throws IOException {
      steps.add("create " + logPath);
      Log log = new Log();
      log.path = logPath;
      log.output = client.create(logPath);
      logs.add(log);
      return log;
    }

    private String appendRecord(Log log) throws IOException {
      String record = nameCount++ + "\n";
      steps.add("append " + record.strip() + " " + log.path);
      if (log.output == null) {
        log.output = client.append(log.path);
      }
      log.output.write(record.getBytes(UTF_8));
      log.output.flush();
      log.records.add(record);
      logsByRecord.put(record, log);
      if (log.path.equals(path)) {
        requiredRecords.add(record);
      }
      return record;
    }

    private void closeLog(Log log) throws IOException {
      if (log.output != null) {
        steps.add("close " + log.path);
        log.output.close();
        log.output = null;
      }
    }

    private void moveLog(Log log, String newPath) throws IOException {
      steps.add("rename " + log.path + " " + newPath);
      client.rename(log.path, newPath);
      log.path = newPath;
    }

    private void swapDirectory() throws IOException {
      String incoming = root + "/" + nameCount++;
      if (otherDirectories.isEmpty() || random.nextBoolean()) {
        appendRecord(createLog(incoming + "/log"));
      } else {
        incoming = otherDirectories.remove(random.nextInt(otherDirectories.size()));
      }
      String outgoing = root + "/" + nameCount++;
      otherDirectories.add(outgoing);
      recordLoss(getOrCreateLog(), "may have been skipped");
      moveDirectory(directory, outgoing);
      moveDirectory(incoming, directory);
    }

    private void moveDirectory(String oldPath, String newPath) throws IOException {
      steps.add("rename " + oldPath + " " + newPath);
      client.rename(oldPath, newPath);
      logs.stream()
          .filter(log -> log.path.equals(oldPath + "/log"))
          .forEach(log -> log.path = newPath + "/log");
    }

    private void recordLoss(Log log, String text) {
      for (String record : log.records) {
        lossesByRecord
            .computeIfAbsent(record, unused -> new ArrayList<>())
            .add(new Loss(text, notices.size()));
      }
    }

    private Optional<String> checkOutput() {
      List<String> printed = output.toString(UTF_8).lines().map(line -> line + "\n").toList();
      Map<Log, String> lastRecords = new HashMap<>();
      for (String record : printed) {
        String previous = lastRecords.put(logsByRecord.get(record), record);
        if (previous != null && previous.compareTo(record) >= 0) {
          return Optional.of("record=%s follows %s".formatted(record.strip(), previous.strip()));
        }
      }
      return requiredRecords.stream()
          .filter(record -> !printed.contains(record))
          .filter(
              record ->
                  lossesByRecord.getOrDefault(record, List.of()).stream()
                      .noneMatch(this::isReported))
          .findAny()
          .map(record -> "record=%s is missing without a notice".formatted(record.strip()));
    }

    private boolean isReported(Loss loss) {
      return notices.stream()
          .skip(loss.noticeIndex())
          .anyMatch(notice -> notice.contains(loss.text()));
    }
  }
}
