package io.chainfs.metadata.state.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.OpenWriterResponse;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After each entry, a member that never reloads has the memory and the digest of one that reloads
 * its store. {@code -Dchainfs.reload.seeds} sets the seed count.
 */
class ReloadPropertyTest implements CommandLog {
  private static final StateListener NO_LISTENER = new StateListener() {};
  private static final int STEP_COUNT = 200;

  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private final InMemoryKeyValueStore reloadedStore = new InMemoryKeyValueStore();
  private final MetadataState state = new MetadataState(store, 64);
  private MetadataState reloadedState = new MetadataState(reloadedStore, 64);
  private int level = MetadataState.FORMAT_VERSION;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("chainfs.reload.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void callsOfCorrectClients(int seed) {
    level = MetadataState.FORMAT_VERSION - seed % 2;
    RandomWorkload workload = new RandomWorkload(new Random(seed), this);
    for (int step = 0; step < STEP_COUNT; step++) {
      level = step == STEP_COUNT / 2 ? MetadataState.FORMAT_VERSION : level;
      workload.runStep();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commandsWithRandomFields(int seed) {
    CommandGenerator generator = new CommandGenerator(new Random(seed));
    for (int step = 0; step < 3 * STEP_COUNT; step++) {
      level =
          Math.min(VersionRange.FEATURE_LEVELS.min() + step / 100, MetadataState.FORMAT_VERSION);
      Command command = generator.generateCommand(state);
      if (FeatureLevel.getRequiredLevel(command).getNumber() <= level) {
        applyCommand(command);
      }
    }
  }

  @Test
  void deletionOfAnObjectDuringTwoUploadsLeavesNoCredit() {
    startUploads("/b/directory/key", "/b/directory/key");

    applyText("change_object {change: DELETE_OBJECT name {bucket: '/b' key: 'directory/key'}}");
  }

  @Test
  void renameOntoTheDestinationOfAnOlderUploadMovesTheCredit() {
    startUploads("/b/renamed/key", "/b/directory/key");

    applyText("rename {source: '/b/directory' destination: '/b/renamed'}");
  }

  /** Stores /b/directory/key, and then stages a file for each path. */
  private void startUploads(String... paths) {
    for (int storageId = 1; storageId <= 3; storageId++) {
      applyText("register_node {storage_id: %d address: 'n%<d' host: 'h%<d'}".formatted(storageId));
    }
    String request =
        " {request {path: '%s' create_parents: true overwrite: true block_size: 4096}"
            + " storage_ids: [1, 2, 3]}";
    OpenWriterResponse writer =
        applyText("create" + request.formatted("/b/directory/key")).getWriter();
    applyText(
        "commit {handle {%s} close_file: true file_length: 9 block {stamp: %d length: 9 seal: true}}"
            .formatted(writer.getHandle(), writer.getPipeline().getStamp()));
    for (String path : paths) {
      applyText("create_staged" + request.formatted(path));
    }
  }

  private CommandResult applyText(String text) {
    CommandResult result = applyCommand(CommandLog.parseCommand("%s", text));
    assertThat(result.hasError()).as("%s", result).isFalse();
    return result;
  }

  @Override
  public CommandResult applyCommand(Command command) {
    long index = store.getAppliedIndex() + 1;
    LogEntry entry =
        LogEntry.newBuilder()
            .setFormatVersion(level)
            .setTimeMillis(1000 * index)
            .setElapsedMillis(1000)
            .setTokenKey(ByteString.copyFromUtf8("key"))
            .setHistoryId(1 + (int) index / 50)
            .addCommands(command)
            .build();
    CommandResult result = state.applyEntry(index, entry, NO_LISTENER).get(0);
    CommandResult expected = reloadedState.applyEntry(index, entry, NO_LISTENER).get(0);
    reloadedState = new MetadataState(reloadedStore, 64);

    assertThat(result).as("the result of %s", command).isEqualTo(expected);
    assertThat(store.getDigest())
        .as("the digest after %s", command)
        .isEqualTo(reloadedStore.getDigest());
    Map<String, Object> actualFields = MemoryImage.captureFields(state);
    Map<String, Object> expectedFields = MemoryImage.captureFields(reloadedState);
    actualFields
        .entrySet()
        .removeIf(field -> expectedFields.remove(field.getKey(), field.getValue()));
    assertThat(actualFields).as("the differing fields after %s", command).isEqualTo(expectedFields);
    return result;
  }

  @Override
  public MetadataState getState() {
    return state;
  }

  @Override
  public KeyValueStore getStore() {
    return store;
  }
}
