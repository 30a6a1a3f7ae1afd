package io.chainfs.metadata.state;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Feature level 3 ignores the preconditions that these commands carry. */
class UnfinalizedCommandsTest {
  @Test
  void preconditionsAreCheckedAfterFinalization() {
    assertSecondMkdirIsRefused(new StateFixture());
    assertAppendBeyondTheEndIsRefused(new StateFixture());
  }

  @Test
  @ExpectedFailure("expected: FILE_ALREADY_EXISTS")
  void secondMkdirIsRefused() {
    assertSecondMkdirIsRefused(new StateFixture(3));
  }

  @Test
  @ExpectedFailure("expected: INVALID_ARGUMENT")
  void appendBeyondTheEndIsRefusedWithoutAChange() {
    assertAppendBeyondTheEndIsRefused(new StateFixture(3));
  }

  private static void assertSecondMkdirIsRefused(StateFixture fixture) {
    Command.Builder mkdir = Commands.createDirectories("/directory");
    mkdir.getCreateDirectoriesBuilder().setExclusive(true);
    fixture.applyCommand(mkdir);

    fixture.assertRefused(mkdir, ErrorCode.FILE_ALREADY_EXISTS);
  }

  private static void assertAppendBeyondTheEndIsRefused(StateFixture fixture) {
    fixture.createClosedFile("/log", 100);
    Command.Builder append = Commands.appendFile("/log");
    append.getAppendBuilder().setMinLength(101);

    fixture.assertRefused(append, ErrorCode.INVALID_ARGUMENT);
  }
}
