package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class BlockFilterTest {
  private final StateFixture fixture = new StateFixture();

  @Test
  void directoryIncludesTheDeletedFilesOfItsSnapshotDuringTheirRecovery() throws ChainFsException {
    fixture.createClosedFile("/directory/logs/closed", 1000);
    fixture.createCommittedFile("/directory/logs/open", 1000);
    fixture.applyCommand(Commands.createDirectories("/other"));
    Command.Builder snapshot = Command.newBuilder();
    snapshot.getCreateSnapshotBuilder().setPath("/directory").setName("hourly");
    fixture.loadTable(Table.BLOCKS).stream()
        .filter(block -> !block.getSealed())
        .forEach(
            block ->
                snapshot.getCreateSnapshotBuilder().putOpenBlockLengths(block.getBlockId(), 1000));
    fixture.applyCommand(snapshot);

    fixture.applyCommand(Commands.deletePath("/directory/logs", true));

    assertThat(fixture.getUsage("/directory").getSnapshotBytes()).isZero();
    assertThat(fixture.getUsage("/directory").getHasSnapshots()).isTrue();
    assertThat(fixture.loadTable(Table.BLOCKS))
        .hasSize(2)
        .allMatch(createFilter("/directory"))
        .noneMatch(createFilter("/other"));
  }

  private Predicate<BlockRecord> createFilter(String path) throws ChainFsException {
    long directoryId = fixture.state.getReader().getStatus(StateFixture.ADMIN, path).getFileId();
    return fixture.state.createBlockFilter(StateFixture.ADMIN, path, directoryId);
  }
}
