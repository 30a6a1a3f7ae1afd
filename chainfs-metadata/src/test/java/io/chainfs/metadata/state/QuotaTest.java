package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.OpenFile;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private final StateFixture fixture = new StateFixture();

  @BeforeEach
  void createLimitedDirectory() {
    fixture.createClosedFile("/batch/job/existing", 1000);
    fixture.applyCommand(Commands.setQuota("/batch", 6000, 4));
  }

  @Test
  void blocksEndAtTheByteQuotaAndCanStillBeRebuiltAndSealed() {
    OpenWriterResponse writer = fixture.createCommittedFile("/batch/job/output", 10);
    long capacity = writer.getPipeline().getCapacity();
    int blockCount = 1;
    while (capacity < 5000) {
      capacity += fixture.addBlock(writer.getHandle(), blockCount++).getCapacity();
    }
    assertThat(capacity).isEqualTo(5000);
    fixture.assertRefused(
        Commands.allocatePipeline(writer.getHandle(), blockCount, 0, Commands.FIRST_CHAIN),
        QUOTA_EXCEEDED);

    fixture.applyCommand(Commands.setQuota("/batch", 0, 0));
    Pipeline rebuilt =
        fixture
            .applyCommand(Commands.allocatePipeline(writer.getHandle(), 0, 10, List.of(1L, 2L, 4L)))
            .getPipeline();
    fixture.applyCommand(
        Commands.sealAndClose(
            writer.toBuilder().setPipeline(rebuilt).build(), rebuilt.getCapacity()));
    assertThat(
            fixture
                .applyCommand(Commands.appendFile("/batch/job/output"))
                .getWriter()
                .hasPipeline())
        .isFalse();
    assertThat(fixture.createFile("/logs/log").getPipeline().getCapacity()).isEqualTo(4096);
  }

  @Test
  void movedOpenBlocksCountAtTheirCapacity() {
    fixture.createCommittedFile("/outside/first", 1);
    fixture.createCommittedFile("/outside/second", 1);
    fixture.applyCommand(Commands.renamePath("/outside/first", "/batch/first", false));
    fixture.reloadState();

    fixture.assertRefused(
        Commands.renamePath("/outside/second", "/batch/second", false), QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.deletePath("/batch/first", false));
    fixture.applyCommand(Commands.renamePath("/outside/second", "/batch/second", false));
  }

  @Test
  void trashCountsUntilItIsPurgedEvenIfItsParentIsDeleted() throws ChainFsException {
    OpenWriterResponse writer = fixture.createCommittedFile("/batch/job/log", 10);
    fixture.applyCommand(Commands.moveToTrash("/batch/job/existing"));
    OpenFile recovering =
        fixture.applyCommand(Commands.startRecovery("/batch/job/log", 0)).getOpenFile();
    fixture.applyCommand(Commands.moveToTrash("/batch/job/log"));
    fixture.applyCommand(Commands.deletePath("/batch/job", false));
    fixture.applyCommand(
        Commands.finishRecovery(
            recovering, Commands.createRecoveredBlock(writer.getPipeline(), 20)));
    assertThat(fixture.getUsage("/batch").getTrashBytes()).isEqualTo(1020);

    fixture.applyCommand(Commands.setQuota("/batch", 1020, 4));
    fixture.applyCommand(Commands.restoreFromTrash("/batch/job/log", 0, "/batch/job/log"));
    assertThat(fixture.getUsage("/batch").getTrashBytes()).isEqualTo(1000);
    fixture.createClosedFile("/outside", 1);
    fixture.assertRefused(Commands.renamePath("/outside", "/batch/moved", false), QUOTA_EXCEEDED);

    fixture.applyCommand(Commands.purgeTrash("/batch"));
    fixture.applyCommand(Commands.renamePath("/outside", "/batch/moved", false));
  }

  @Test
  void featureLevel2CountsNeitherOpenBlocksNorTheTrash() {
    StateFixture released = new StateFixture(2);
    released.createClosedFile("/batch/deleted", 4000);
    released.applyCommand(Commands.setQuota("/batch", 4096, 10));
    released.applyCommand(Commands.moveToTrash("/batch/deleted"));

    assertThat(released.createFile("/batch/first").getPipeline().getCapacity()).isEqualTo(4096);
    assertThat(released.createFile("/batch/second").getPipeline().getCapacity()).isEqualTo(4096);
  }

  @Test
  void featureLevel2EndsTheSecondBlockAtTheQuotaAndChargesARestore() {
    StateFixture released = new StateFixture(2);
    released.createClosedFile("/batch/deleted", 4000);
    released.applyCommand(Commands.setQuota("/batch", 5000, 10));
    released.applyCommand(Commands.moveToTrash("/batch/deleted"));
    OpenWriterResponse writer = released.createCommittedFile("/batch/output", 10);
    assertThat(released.addBlock(writer.getHandle(), 1).getCapacity()).isEqualTo(5000 - 4096);

    released.applyCommand(Commands.sealAndClose(writer, 4096));
    released.assertRefused(
        Commands.restoreFromTrash("/batch/deleted", 0, "/batch/deleted"), QUOTA_EXCEEDED);
  }

  @Test
  void entryQuotaCountsMissingParentsButNotReplacements() {
    fixture.assertRefused(Commands.createFile("/batch/a/b/file"), QUOTA_EXCEEDED);
    fixture.createClosedFile("/batch/a/file", 1);
    fixture.assertRefused(Commands.createDirectories("/batch/b"), QUOTA_EXCEEDED);

    fixture.createClosedFile("/outside", 1);
    fixture.applyCommand(Commands.renamePath("/outside", "/batch/a/file", true));
    fixture.applyCommand(Commands.renamePath("/batch/a", "/batch/job/a", false));
    fixture.applyCommand(Commands.createFile("/batch/job/existing", true));
  }

  @Test
  void renameConcatAndRestoreRespectTheQuota() {
    fixture.createClosedFile("/outside/a", 3000);
    fixture.createClosedFile("/outside/b", 3000);

    fixture.assertRefused(Commands.renamePath("/outside", "/batch/moved", false), QUOTA_EXCEEDED);
    fixture.assertRefused(
        Commands.concatFiles("/batch/job/existing", "/outside/a", "/outside/b"), QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.moveToTrash("/outside"));
    fixture.assertRefused(Commands.restoreFromTrash("/outside", 0, "/batch/moved"), QUOTA_EXCEEDED);
  }
}
