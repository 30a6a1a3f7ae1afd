package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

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

    assertThat(fixture.addBlock(writer.getHandle(), 1).getCapacity()).isEqualTo(5000 - 4096);
    fixture.assertRefused(
        Commands.allocatePipeline(writer.getHandle(), 2, 0, Commands.FIRST_CHAIN), QUOTA_EXCEEDED);

    fixture.applyCommand(Commands.setQuota("/batch", 0, 0));
    Pipeline rebuilt =
        fixture
            .applyCommand(Commands.allocatePipeline(writer.getHandle(), 0, 10, List.of(1L, 2L, 4L)))
            .getPipeline();
    fixture.applyCommand(
        Commands.sealAndClose(writer.toBuilder().setPipeline(rebuilt).build(), 4096));
    assertThat(
            fixture
                .applyCommand(Commands.appendFile("/batch/job/output"))
                .getWriter()
                .hasPipeline())
        .isFalse();
    assertThat(fixture.createFile("/logs/log").getPipeline().getCapacity()).isEqualTo(4096);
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
    fixture.applyCommand(Commands.moveToTrash("/batch/job"));
    fixture.applyCommand(Commands.renamePath("/outside", "/batch/moved", false));
    fixture.assertRefused(Commands.restoreFromTrash("/batch/job", 0, "/batch/job"), QUOTA_EXCEEDED);
  }
}
