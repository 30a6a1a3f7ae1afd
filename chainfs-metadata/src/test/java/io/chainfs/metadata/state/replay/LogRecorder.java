package io.chainfs.metadata.state.replay;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.RestorePreparation;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.metadata.state.store.StateListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Records the fixture of {@link RecordedLogReplayTest}. Run it once per release, on the released
 * code, as docs/internals/building.md describes.
 */
public final class LogRecorder implements CommandLog {
  private static final StateListener NO_LISTENER = new StateListener() {};
  private static final int ENTRIES_PER_LEVEL = 1200;
  private static final int MAX_EQUAL_REFUSALS = 2;
  private static final int WORKLOAD_COUNT = 40;
  private static final int STEPS_PER_WORKLOAD = 200;

  private final Random random;
  private final CommandGenerator generator;
  private final Map<String, Integer> outcomeCounts;
  private InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private MetadataState state = new MetadataState(store, 64);
  private RecordedLog log;
  private long timeMillis = 1000;
  private int historyId = 1;

  private LogRecorder(String name, Map<String, Integer> outcomeCounts) {
    this.outcomeCounts = outcomeCounts;
    random = new Random(name.hashCode());
    generator = new CommandGenerator(random);
    log = new RecordedLog(name, 0, List.of(), new ArrayList<>());
  }

  /** Writes the file {@code arguments[0]}, and prints each outcome with its number of attempts. */
  public static void main(String[] arguments) throws IOException {
    List<RecordedLog> logs = new ArrayList<>();
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    int maxLevel = MetadataState.FORMAT_VERSION;
    // The fixtures of earlier releases cover the earlier levels.
    for (int firstLevel : List.of(1, maxLevel - 1, maxLevel)) {
      LogRecorder upgraded = new LogRecorder("upgraded from level " + firstLevel, outcomeCounts);
      upgraded.recordEntries(firstLevel);
      upgraded.recordEntries(maxLevel);
      logs.add(upgraded.log);
      LogRecorder restored = new LogRecorder("restored from level " + firstLevel, new TreeMap<>());
      restored.recordEntries(firstLevel);
      restored.restoreState();
      restored.recordEntries(maxLevel);
      logs.add(restored.log);
    }
    logs.add(recordRareCases(maxLevel));
    for (int index = 0; index < WORKLOAD_COUNT; index++) {
      logs.add(recordWorkload(index));
    }
    RecordedLog.writeLogs(Path.of(arguments[0]), logs);
    outcomeCounts.forEach((outcome, count) -> System.out.println(count + "\t" + outcome));
  }

  private static RecordedLog recordRareCases(int level) {
    LogRecorder recorder = new LogRecorder("rare cases at level " + level, new TreeMap<>());
    Supplier<LogEntry.Builder> entries = () -> recorder.createEntry(level).clearElapsedMillis();
    new RareCases(command -> recorder.recordEntry(entries.get().addCommands(command)).get(0))
        .recordCases();
    recorder.recordEntry(entries.get().addAllCommands(RareCases.createWideDirectory()));
    return recorder.log;
  }

  private static RecordedLog recordWorkload(int index) {
    LogRecorder recorder = new LogRecorder("workload " + index, new TreeMap<>());
    RandomWorkload workload = new RandomWorkload(new Random(recorder.random.nextLong()), recorder);
    for (int step = 0; step < STEPS_PER_WORKLOAD; step++) {
      if (index % 5 == 0 && step == STEPS_PER_WORKLOAD / 2) {
        recorder.restoreState();
      }
      workload.runStep();
    }
    return recorder.log;
  }

  @Override
  public CommandResult applyCommand(Command command) {
    return recordEntry(createEntry(MetadataState.FORMAT_VERSION).addCommands(command)).get(0);
  }

  @Override
  public MetadataState getState() {
    return state;
  }

  @Override
  public KeyValueStore getStore() {
    return store;
  }

  /** A reloaded state defines the result, whatever a running member keeps in memory. */
  private List<CommandResult> recordEntry(LogEntry.Builder entry) {
    state = new MetadataState(store, 64);
    List<CommandResult> results =
        state.applyEntry(store.getAppliedIndex() + 1, entry.build(), NO_LISTENER);
    log.steps().add(new RecordedLog.Step(entry.build(), store.getDigest()));
    return results;
  }

  /** The restored rows become the log's initial rows, because a restore is no log entry. */
  private void restoreState() {
    long floor = 1 << 20;
    RestorePreparation.prepareStore(
        store,
        floor,
        floor,
        List.of(),
        /* sourceOutdated= */ false,
        ByteString.copyFromUtf8("restored"),
        timeMillis);
    List<Mutation> rows = new ArrayList<>();
    store.scan(new byte[] {0}, new byte[] {-1}, (key, value) -> rows.add(new Mutation(key, value)));
    log = new RecordedLog(log.name(), floor, rows, new ArrayList<>());
    store = log.createInitialStore();
    state = new MetadataState(store, 64);
  }

  private void recordEntries(int level) {
    int endCount = log.steps().size() + ENTRIES_PER_LEVEL;
    while (log.steps().size() < endCount) {
      LogEntry.Builder entry = createEntry(level);
      do {
        Command command = generator.generateCommand(state);
        if (shouldRecord(level, command)) {
          entry.addCommands(command);
        }
      } while (entry.getCommandsCount() == 0 || random.nextInt(20) == 0);
      recordEntry(entry);
    }
  }

  private LogEntry.Builder createEntry(int level) {
    long elapsedMillis = random.nextInt(150) == 0 ? 2_000_000 : random.nextInt(3);
    timeMillis += elapsedMillis + (random.nextInt(300) == 0 ? random.nextInt(-500, 500_000) : 0);
    historyId += random.nextInt(300) == 0 ? 1 : 0;
    return LogEntry.newBuilder()
        .setFormatVersion(level)
        .setTimeMillis(timeMillis)
        .setElapsedMillis(elapsedMillis)
        .setTokenKey(ByteString.copyFromUtf8(log.steps().isEmpty() ? "first" : ""))
        .setHistoryId(level >= 4 ? historyId : 0);
  }

  /** Tries the command on a copy, so that rare outcomes, not frequent ones, fill the fixture. */
  private boolean shouldRecord(int level, Command command) {
    if (FeatureLevel.getRequiredLevel(command).getNumber() > level) {
      return false;
    }
    InMemoryKeyValueStore copy = new InMemoryKeyValueStore();
    copy.installSnapshot(store);
    LogEntry entry =
        LogEntry.newBuilder()
            .setFormatVersion(level)
            .setTimeMillis(timeMillis)
            .addCommands(command)
            .build();
    CommandResult result =
        new MetadataState(copy, 0)
            .applyEntry(copy.getAppliedIndex() + 1, entry, NO_LISTENER)
            .get(0);
    String message = result.getError().getMessage().replaceAll("[/\\[].*|-?\\d+", "");
    String outcome =
        "level=%d %s cached=%b %s"
            .formatted(level, command.getOperationCase(), command.hasCall(), message);
    int count = outcomeCounts.merge(outcome, 1, Integer::sum);
    return result.hasError()
        ? count <= MAX_EQUAL_REFUSALS
        : !copy.hasSameEntries(store) || count <= MAX_EQUAL_REFUSALS || random.nextInt(20) == 0;
  }
}
