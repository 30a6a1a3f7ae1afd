package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.command.CommandDispatcher;
import io.chainfs.metadata.state.command.Reclaimer;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class DeepDirectoryCostTest {
  @Test
  @ExpectedFailure("row writes")
  void costOfCreatingAncestorsIsLinearInTheirCount() {
    assertThat(countRowWrites(250)).as("row writes").isLessThan(20 * countRowWrites(25));
  }

  private static long countRowWrites(int depth) {
    StateFixture fixture = new StateFixture();
    Tables tables = new Tables(fixture.store, 0);
    LogEntry entry =
        LogEntry.newBuilder().addCommands(Commands.createDirectories("/d".repeat(depth))).build();

    assertThat(new CommandDispatcher(tables, new Reclaimer(tables)).applyCommands(entry))
        .noneMatch(result -> result.hasError());
    return tables.records.getWriteCount();
  }
}
