package io.chainfs.metadata.state;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Feature level 3 ignores the preconditions of these commands, so no leader serves at it. */
class UnfinalizedCommandsTest {
  @Test
  void preconditionsAreCheckedAfterFinalization() {
    assertSecondMkdirIsRefused(new StateFixture());
    assertAppendBeyondTheEndIsRefused(new StateFixture());
  }

  @Test
  void secondMkdirIsRefused() {
    assertSecondMkdirIsRefused(createMigratedState(3));
  }

  @Test
  void appendBeyondTheEndIsRefusedWithoutAChange() {
    assertAppendBeyondTheEndIsRefused(createMigratedState(3));
  }

  /** Returns a state of {@code oldLevel} as this release first serves it, before finalization. */
  static StateFixture createMigratedState(int oldLevel) {
    StateFixture fixture = new StateFixture(oldLevel);
    fixture.formatVersion = VersionRange.FEATURE_LEVELS.min();
    fixture.advanceClock(Duration.ZERO);
    return fixture;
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
