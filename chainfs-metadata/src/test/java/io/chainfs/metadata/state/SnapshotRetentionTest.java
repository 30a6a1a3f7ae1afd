package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.state.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotRetentionTest {
  @Test
  void snapshotRetainsNoBlockOfAFileThatArrivedAfterIt() {
    StateFixture fixture = new StateFixture();
    fixture.createClosedFile("/outside", 10);
    fixture.applyCommand(Commands.createDirectories("/tree"));
    fixture.applyCommand(SnapshotCommandsTest.createSnapshot("/tree", "first"));

    fixture.applyCommand(Commands.renamePath("/outside", "/tree/file", false));
    fixture.applyCommand(Commands.deletePath("/tree/file", false));
    fixture.finishReclaim();

    assertThat(fixture.state.getSummary().getBlockCount()).as("block count").isZero();
  }

  @Test
  void blockOfAnArrivedDirectoryPassesToNoEarlierSnapshot() {
    StateFixture fixture = createArrivedDirectory();
    fixture.applyCommand(SnapshotCommandsTest.createSnapshot("/tree", "second"));
    fixture.applyCommand(Commands.deletePath("/tree/arrived", true));
    assertThat(countBlocks(fixture)).isEqualTo(2);

    fixture.applyCommand(SnapshotCommandsTest.deleteSnapshot("/tree", "second"));

    assertThat(countBlocks(fixture)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"rename,false", "rename,true", "restore,false", "concat,false", "concat,true"})
  void savedBlockOutlastsAMoveIntoAnArrivedDirectory(String move, boolean useTrash) {
    StateFixture fixture = createArrivedDirectory();
    switch (move) {
      case "rename" ->
          fixture.applyCommand(Commands.renamePath("/tree/saved", "/tree/arrived/a/moved", false));
      case "restore" -> {
        fixture.applyCommand(Commands.moveToTrash("/tree/saved"));
        fixture.applyCommand(Commands.restoreFromTrash("/tree/saved", 0, "/tree/arrived/a/moved"));
      }
      default -> fixture.applyCommand(Commands.concatFiles("/tree/arrived/a/file", "/tree/saved"));
    }

    if (useTrash) {
      fixture.applyCommand(Commands.moveToTrash("/tree/arrived"));
      fixture.applyCommand(Commands.purgeTrash("/"));
    } else {
      fixture.applyCommand(Commands.deletePath("/tree/arrived", true));
    }

    // The epoch belongs to a file, so the target of a concat retains its own block too.
    assertThat(countBlocks(fixture)).isEqualTo(move.equals("concat") ? 2 : 1);
    assertThat(fixture.loadTable(Table.BLOCKS)).anyMatch(block -> block.getLength() == 20);
  }

  private static StateFixture createArrivedDirectory() {
    StateFixture fixture = new StateFixture();
    fixture.createClosedFile("/outside/a/file", 10);
    fixture.createClosedFile("/tree/saved", 20);
    fixture.applyCommand(SnapshotCommandsTest.createSnapshot("/tree", "first"));
    fixture.applyCommand(Commands.renamePath("/outside", "/tree/arrived", false));
    return fixture;
  }

  private static long countBlocks(StateFixture fixture) {
    fixture.finishReclaim();
    return fixture.state.getSummary().getBlockCount();
  }
}
