package io.chainfs.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.transfer.ProgressBar;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.LengthMode;
import io.chainfs.client.WatchEvent;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Changes a source between the jobs of {@code sync --delete}, and between syncs. The mirror never
 * loses bytes of a file that is still in the source. A single sync that succeeds has every byte
 * from before its start, and a following one is complete once its lag says so. The property {@code
 * sync.seed.count} selects more seeds.
 */
@Timeout(600)
class SyncModelIT {
  private static final int BATCH_SIZE = 4;
  private static final long SEED_COUNT = Long.getLong("sync.seed.count", 4);

  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  enum PlantedBug {
    NONE,
    FORGETS_ORIGINALS,
    IGNORES_RENAME_EVENTS,
    UNDERSTATES_LAG
  }

  @Test
  void mirrorKeepsAndGetsEveryByte() throws IOException {
    assertThat(findViolation(PlantedBug.NONE, SEED_COUNT, /* concats= */ false)).isEmpty();
  }

  @Test
  void mirrorKeepsConcatenatedBytes() throws IOException {
    assertThat(findViolation(PlantedBug.NONE, SEED_COUNT, /* concats= */ true)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void modelFindsPlantedBug(PlantedBug bug) throws IOException {
    assertThat(findViolation(bug, 100, /* concats= */ false)).isPresent();
  }

  private static Optional<String> findViolation(PlantedBug bug, long seedCount, boolean concats)
      throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      for (long firstSeed = 1; firstSeed <= seedCount; firstSeed += BATCH_SIZE) {
        List<CompletableFuture<List<String>>> runs =
            LongStream.range(firstSeed, firstSeed + BATCH_SIZE)
                .mapToObj(
                    seed ->
                        CompletableFuture.supplyAsync(
                            new History(client, seed, bug, concats)::findViolations,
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

  private static final class History {
    private static final int MAX_CHANGES_PER_SYNC = 6;

    private final ChainFsClient client;
    private final long seed;
    private final PlantedBug bug;
    private final boolean concats;
    private final Random random;
    private final RemotePath source;
    private final RemotePath mirror;

    /** Concurrent jobs race with each other, but leave no instant at which to check the mirror. */
    private final boolean concurrent;

    private final Map<RandomTree.Version, Integer> mirroredLengths = new HashMap<>();
    private final Set<String> mirroredRecords = new HashSet<>();
    private final List<String> violations = new ArrayList<>();
    private final List<String> output = new CopyOnWriteArrayList<>();
    private RandomTree tree;
    private int remainingChangeCount;
    private long changeNanos;

    History(ChainFsClient client, long seed, PlantedBug bug, boolean concats) {
      this.concats = concats;
      this.client = client;
      this.seed = seed;
      this.bug = bug;
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      concurrent = bug == PlantedBug.NONE && seed % 4 == 0;
      RemotePath root = new RemotePath(client, "/" + UUID.randomUUID());
      source = root.resolve("source");
      mirror = root.resolve("mirror");
    }

    List<String> findViolations() {
      try (RandomTree created = new RandomTree(client, source.path(), random)) {
        tree = created;
        for (int round = 0; round < 4 && violations.isEmpty(); round++) {
          remainingChangeCount = random.nextInt(4);
          while (changeSource()) {}
          remainingChangeCount = MAX_CHANGES_PER_SYNC;
          if (round == 2) {
            followSource();
          } else {
            syncOnce();
          }
        }
        remainingChangeCount = 0;
        syncOnce();
        checkEquality("after a sync of an unchanged source");
      } catch (IOException e) {
        throw new UncheckedIOException("seed=" + seed + "\n" + String.join("\n", tree.steps), e);
      }
      return violations;
    }

    private synchronized boolean changeSource() throws IOException {
      if (remainingChangeCount == 0) {
        return false;
      }
      remainingChangeCount--;
      if (concats && random.nextInt(3) == 0) {
        tree.concatFiles();
      } else {
        tree.changeTree();
      }
      changeNanos = System.nanoTime();
      return true;
    }

    private void syncOnce() throws IOException {
      Map<RandomTree.Version, String> initialContents = new HashMap<>();
      tree.files.values().forEach(version -> initialContents.put(version, version.content));
      tree.steps.add("sync");
      try (TreeSync sync = createSync(false)) {
        sync.syncOnce();
      }
      Map<String, String> copies = readMirror();
      for (RandomTree.Version version : tree.files.values()) {
        int expectedLength = initialContents.getOrDefault(version, "").length();
        if (findMirroredLength(copies, version) < expectedLength) {
          addViolation("the sync has missed " + initialContents.get(version), copies);
        }
      }
    }

    private void followSource() throws IOException {
      tree.steps.add("sync --follow");
      TreeSync sync = createSync(true);
      Thread thread =
          new Thread(
              () -> {
                try {
                  sync.followSource(Duration.ofHours(1));
                } catch (IOException e) {
                  output.add("  the sync has ended: " + e);
                }
              });
      thread.start();
      try (sync) {
        for (int burst = 0; burst < 3; burst++) {
          synchronized (this) {
            remainingChangeCount = MAX_CHANGES_PER_SYNC;
          }
          while (changeSource()) {
            Polling.sleep(Duration.ofMillis(random.nextInt(20)));
          }
          boolean caughtUp =
              Polling.waitUntil(
                  Duration.ofMinutes(2),
                  () -> (System.nanoTime() - changeNanos) / 1e9 > sync.getLagSeconds());
          synchronized (this) {
            if (caughtUp) {
              checkEquality("although the lag is below the age of the last change");
            } else {
              addViolation("the lag does not fall", readMirror());
            }
          }
        }
      } finally {
        thread.interrupt();
      }
    }

    private TreeSync createSync(boolean follow) throws IOException {
      SyncOptions options = new SyncOptions();
      options.delete = true;
      options.follow = follow;
      SyncReport report =
          new SyncReport(
              ProgressBar.createOnTerminal(new PrintWriter(Writer.nullWriter()), false),
              change -> output.add("  " + change.replace(mirror.path(), "")));
      return new TreeSync(
          source,
          source,
          mirror,
          options,
          report,
          error -> addViolation("error: " + error, Map.of())) {
        private boolean closed;

        @Override
        void runJob(Job job) throws IOException {
          synchronized (History.this) {
            if (!closed && random.nextInt(6) == 0) {
              changeSource();
            }
          }
          if (concurrent) {
            super.runJob(job);
            return;
          }
          synchronized (History.this) {
            if (closed) {
              return;
            }
            try {
              super.runJob(job);
            } finally {
              checkMirroredLengths(job);
            }
          }
        }

        @Override
        void submitEvent(WatchEvent event) {
          if (bug != PlantedBug.IGNORES_RENAME_EVENTS || event.type() != WatchEvent.Type.RENAME) {
            super.submitEvent(event);
          }
        }

        @Override
        double getLagSeconds() {
          return bug == PlantedBug.UNDERSTATES_LAG ? 0 : super.getLagSeconds();
        }

        @Override
        public void close() {
          synchronized (History.this) {
            closed = true;
            super.close();
          }
        }
      };
    }

    private void checkMirroredLengths(Job job) throws IOException {
      Map<String, String> copies = readMirror();
      for (RandomTree.Version version : tree.files.values()) {
        int length = findMirroredLength(copies, version);
        if (length < mirroredLengths.getOrDefault(version, 0)) {
          addViolation("%s has removed bytes of %s".formatted(job, version.content), copies);
        }
        mirroredLengths.put(version, length);
      }
      Set<String> removedRecords = new HashSet<>(mirroredRecords);
      mirroredRecords.clear();
      mirroredRecords.addAll(listRecords(copies));
      removedRecords.removeAll(mirroredRecords);
      removedRecords.retainAll(listRecords(tree.describeEntries()));
      if (concats && !removedRecords.isEmpty()) {
        addViolation("%s has removed the records %s".formatted(job, removedRecords), copies);
      }
      if (bug == PlantedBug.FORGETS_ORIGINALS) {
        FileAttributes attributes =
            new FileAttributes(null, null, null, null, null, null, null, /* originId= */ 0L);
        mirror.visitTree(LengthMode.SEALED, copy -> client.setAttributes(copy.path(), attributes));
      }
    }

    private static Set<String> listRecords(Map<String, String> entries) {
      return entries.values().stream()
          .flatMap(content -> Stream.of(content.split(";", -1)))
          .filter(record -> !record.isEmpty() && !record.equals("/"))
          .collect(Collectors.toSet());
    }

    private static int findMirroredLength(Map<String, String> copies, RandomTree.Version version) {
      return copies.values().stream()
          .filter(version.content::startsWith)
          .mapToInt(String::length)
          .max()
          .orElse(0);
    }

    private void checkEquality(String situation) throws IOException {
      Map<String, String> copies = readMirror();
      if (!copies.equals(tree.describeEntries())) {
        addViolation("the mirror differs " + situation, copies);
      }
    }

    private Map<String, String> readMirror() throws IOException {
      tree.steps.addAll(output);
      output.clear();
      Map<String, String> entries = new TreeMap<>();
      mirror.visitTree(
          LengthMode.SEALED,
          copy -> {
            String path = copy.path().substring(mirror.path().length());
            if (copy.directory()) {
              entries.put(path, "/");
              return;
            }
            try (InputStream input = client.open(copy.path())) {
              entries.put(path, new String(input.readAllBytes(), UTF_8));
            }
          });
      entries.remove("");
      return entries;
    }

    private synchronized void addViolation(String message, Map<String, String> copies) {
      violations.add(
          "seed=%d: %s\nsource=%s\nmirror=%s\n%s"
              .formatted(
                  seed, message, tree.describeEntries(), copies, String.join("\n", tree.steps)));
    }
  }
}
