package io.chainfs.metadata.state.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.StateListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Members of two releases apply one log during a rolling upgrade, so a released feature level must
 * write the same bytes for good. A failure means that a change needs the unreleased level. Never
 * record a release's logs again on later code.
 */
class RecordedLogReplayTest {
  private static final int RESTART_INTERVAL = 100;

  static List<RecordedLog> readLogs() throws IOException {
    return RecordedLog.readLogs(Path.of("src/test/fixtures/logs-0.4.0.gz"));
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
