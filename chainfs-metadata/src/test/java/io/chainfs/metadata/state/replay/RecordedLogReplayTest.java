package io.chainfs.metadata.state.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.metadata.state.store.StateListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Members of two releases apply one log during a rolling upgrade, so a released feature level must
 * write the same bytes for good. A failure means that a change needs the unreleased level. Never
 * record a release's logs again on later code.
 */
class RecordedLogReplayTest {
  private static final int RESTART_INTERVAL = 100;

  private static final Locale INITIAL_LOCALE = Locale.getDefault();

  /** This locale has its own digits, which must not reach the text of a cached error. */
  @BeforeAll
  static void setArabicLocale() {
    Locale.setDefault(Locale.forLanguageTag("ar-EG"));
  }

  @AfterAll
  static void restoreLocale() {
    Locale.setDefault(INITIAL_LOCALE);
  }

  static List<RecordedLog> readLogs() throws IOException {
    return Stream.concat(readRelease("0.4.0").stream(), readRelease("0.5.0").stream()).toList();
  }

  private static List<RecordedLog> readRelease(String version) throws IOException {
    return RecordedLog.readLogs(Path.of("src/test/fixtures/logs-" + version + ".gz"));
  }

  /** A member stops at an operation that it does not know. */
  @Test
  void everyOperationNeedsTheLevelOfTheReleaseThatAddedIt() throws IOException {
    Set<Command.OperationCase> ofLevel4 = listOperations("0.4.0");
    Set<Command.OperationCase> ofLevel5 = listOperations("0.5.0");

    assertThat(Command.getDescriptor().getRealOneofs().get(0).getFields())
        .map(
            field ->
                Command.newBuilder()
                    .setField(field, Command.getDefaultInstance().getField(field))
                    .build())
        .filteredOn(command -> !ofLevel4.contains(command.getOperationCase()))
        .isNotEmpty()
        .allSatisfy(
            command ->
                assertThat(FeatureLevel.getRequiredLevel(command).getNumber())
                    .isEqualTo(ofLevel5.contains(command.getOperationCase()) ? 5 : 6));
  }

  private static Set<Command.OperationCase> listOperations(String version) throws IOException {
    return readRelease(version).stream()
        .flatMap(log -> log.steps().stream())
        .flatMap(step -> step.entry().getCommandsList().stream())
        .map(Command::getOperationCase)
        .collect(Collectors.toSet());
  }

  @ParameterizedTest
  @MethodSource("readLogs")
  void everyEntryWritesTheRecordedBytes(RecordedLog log) {
    InMemoryKeyValueStore store = log.createInitialStore();
    MetadataState state = new MetadataState(store, 64);
    for (RecordedLog.Step step : log.steps()) {
      long index = store.getAppliedIndex() + 1;
      if (index % RESTART_INTERVAL == 0) {
        state = new MetadataState(store, 64);
      }
      List<CommandResult> results = state.applyEntry(index, step.entry(), new StateListener() {});

      assertThat(store.getDigest())
          .as(() -> "digest at index=%d after %s with %s".formatted(index, step.entry(), results))
          .isEqualTo(step.digest());
    }
  }
}
