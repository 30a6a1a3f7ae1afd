package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SnapshotRetentionTest {
  @Test
  @ExpectedFailure("block count")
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
}
