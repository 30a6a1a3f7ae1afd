package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.command.CommandDispatcher;
import io.chainfs.metadata.state.command.Reclaimer;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.store.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeepDirectoryCostTest {
  @Test
  void costOfCreatingAncestorsIsLinearInTheirCount() {
    assertThat(countRowWrites(250)).as("row writes").isLessThan(20 * countRowWrites(25));
  }

  @Test
  void nestedDirectoriesGetTheRowsOfSeparateCalls() {
    StateFixture nested = new StateFixture();
    StateFixture separate = new StateFixture();
    for (StateFixture fixture : List.of(nested, separate)) {
      fixture.createClosedFile("/tree/file", 10);
      fixture.applyCommand(SnapshotCommandsTest.createSnapshot("/tree", "first"));
    }

    nested.applyCommand(Commands.createDirectories("/tree/a/bb/ccc/dddd"));
    for (String path : List.of("a", "a/bb", "a/bb/ccc", "a/bb/ccc/dddd")) {
      separate.applyCommand(Commands.createDirectories("/tree/" + path));
    }

    for (Table<?> table : List.of(Table.USAGE, Table.SAVED_USAGE, Table.INODE_LINKS)) {
      assertThat(nested.loadTable(table)).isEqualTo(separate.loadTable(table));
    }
    assertThat(nested.loadTable(Table.EVENTS).stream().map(record -> record.getEvent()).toList())
        .isEqualTo(
            separate.loadTable(Table.EVENTS).stream().map(record -> record.getEvent()).toList());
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
