package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.OpenWriterResponse;
import org.junit.jupiter.api.Test;

class LeasedTruncationTest {
  private final StateFixture fixture = new StateFixture();

  @Test
  void truncationTakesTheLeaseOrChangesNothing() throws ChainFsException {
    fixture.createClosedFile("/log", 10);
    fixture.assertRefused(truncateByPath(11), INVALID_ARGUMENT);

    OpenWriterResponse writer = fixture.applyCommand(truncateByPath(4)).getWriter();

    assertThat(writer.getFile().getSealedLength()).isEqualTo(4);
    fixture.assertRefused(truncateByPath(0), LEASE_HELD);
    fixture.assertRefused(Commands.appendFile("/log"), LEASE_HELD);
    fixture.applyCommand(Commands.sealAndClose(writer, 3));
    assertThat(fixture.locateBlocks("/log").getFile().getSealedLength()).isEqualTo(7);
  }

  @Test
  void writerKeepsTheLeaseAcrossARenameAndAReload() throws ChainFsException {
    OpenWriterResponse first = fixture.createFile("/old");
    closeBlocks(first);
    fixture.applyCommand(Commands.renamePath("/old", "/log", false));
    fixture.assertRefused(Commands.appendFile("/log"), LEASE_HELD);
    fixture.reloadState();

    OpenWriterResponse second = fixture.applyCommand(truncateByLease(first, 4)).getWriter();

    fixture.assertRefused(truncateByLease(first, 0), LEASE_LOST);
    fixture.applyCommand(Commands.sealAndClose(second, 1));
    assertThat(fixture.getUsage("/").getSealedLength()).isEqualTo(5);
  }

  @Test
  void leaseTruncatesNoOpenBlockAndNothingInTheTrash() {
    fixture.assertRefused(
        truncateByLease(fixture.createCommittedFile("/open", 10), 0), INVALID_ARGUMENT);

    OpenWriterResponse writer = fixture.createFile("/log");
    closeBlocks(writer);
    fixture.applyCommand(Commands.moveToTrash("/log"));
    fixture.assertRefused(truncateByLease(writer, 0), LEASE_LOST);
  }

  @Test
  void eachStepFreesABoundedNumberOfBlocks() {
    fixture.createClosedFile("/log", 1);
    for (int count = 0; count <= Limits.MAX_EDITED_BLOCKS; count++) {
      fixture.applyCommand(
          Commands.sealAndClose(fixture.applyCommand(Commands.appendFile("/log")).getWriter(), 1));
    }

    OpenWriterResponse first = fixture.applyCommand(truncateByPath(0)).getWriter();
    OpenWriterResponse second = fixture.applyCommand(truncateByLease(first, 0)).getWriter();
    fixture.applyCommand(Commands.closeFile(second.getHandle(), 0));

    assertThat(first.getFile().getSealedLength()).isEqualTo(2);
    assertThat(fixture.state.getSummary().getBlockCount()).isZero();
  }

  private void closeBlocks(OpenWriterResponse writer) {
    Command.Builder close = Commands.sealAndClose(writer, 10);
    close.getCommitBuilder().setKeepLease(true);
    fixture.applyCommand(close);
  }

  private static Command.Builder truncateByPath(long length) {
    Command.Builder command = Commands.appendFile("/log");
    command.getAppendBuilder().setTruncatedLength(length);
    return command;
  }

  private static Command.Builder truncateByLease(OpenWriterResponse writer, long length) {
    Command.Builder command = truncateByPath(length);
    command.getAppendBuilder().clearPath().setOwnLease(writer.getHandle());
    return command;
  }
}
