package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.store.RetryCache;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryCacheTest {
  private StateFixture fixture = new StateFixture();

  @Test
  void retryReturnsTheOriginalErrorAfterItsCauseIsGone() {
    Command.Builder delete = Commands.deletePath("/file", false).setCall(createCall(1, 1));
    fixture.assertRefused(delete, FILE_NOT_FOUND);
    fixture.createFile("/file");
    fixture.reloadState();
    fixture.assertRefused(delete, FILE_NOT_FOUND);
  }

  @Test
  void reorderedCallsAreEachAppliedOnce() {
    for (int sequence : List.of(3, 1, 2, 3, 2, 1)) {
      createFile(sequence, 1);
    }
    assertThat(fixture.state.getSummary().getBlockCount()).isEqualTo(3);
  }

  @Test
  void duplicateBelowTheWatermarkIsRefused() {
    createFile(1, 1);
    fixture.applyCommand(Commands.deletePath("/1", false).setCall(createCall(2, 2)));
    fixture.assertRefused(Commands.createFile("/1").setCall(createCall(1, 1)), INVALID_ARGUMENT);
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).hasSize(1);
  }

  @Test
  void abandonedCallIsRefusedWhileAnOlderOneIsPending() {
    fixture.applyCommand(
        Commands.createFile("/file")
            .setCall(createCall(3, 1).toBuilder().addAbandonedSequences(2)));

    fixture.assertRefused(
        Commands.deletePath("/file", false).setCall(createCall(2, 1)), INVALID_ARGUMENT);
    createFile(1, 1);
  }

  @Test
  void duplicateWithoutAStartTimeIsRefusedAfterItsResultHasExpired() {
    fixture.createFile("/file");
    Command.Builder delete = Commands.deletePath("/file", false).setCall(createCall(1, 1));
    fixture.applyCommand(delete);
    fixture.advanceClock(RetryCache.RETENTION);
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).isEmpty();
    fixture.createFile("/file");

    fixture.assertRefused(delete, INVALID_ARGUMENT);
  }

  @Test
  void abandonedCallIsRefusedBeforeFinalization() {
    fixture = UnfinalizedCommandsTest.createMigratedState(3);
    abandonedCallIsRefusedWhileAnOlderOneIsPending();
  }

  @Test
  void expiredDuplicateWithoutAStartTimeIsRefusedBeforeFinalization() {
    fixture = UnfinalizedCommandsTest.createMigratedState(3);
    duplicateWithoutAStartTimeIsRefusedAfterItsResultHasExpired();
  }

  @Test
  void expiredDuplicateIsRefusedAfterAnUpgradeFromLevel2() {
    fixture = UnfinalizedCommandsTest.createMigratedState(2);
    duplicateIsRefusedAfterItsResultHasExpired();
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void digestOmitsTheTextOfAnErrorFromLevel5(int level, boolean expectedEqual) {
    long digest = cacheError(level, INVALID_ARGUMENT, "one wording");

    assertThat(cacheError(level, INVALID_ARGUMENT, "another") == digest).isEqualTo(expectedEqual);
    assertThat(cacheError(level, ErrorCode.LEASE_HELD, "one wording")).isNotEqualTo(digest);
  }

  /** Returns the digest after the error was cached, read by a retry at level 5, and has expired. */
  private static long cacheError(int level, ErrorCode code, String message) {
    StateFixture member = new StateFixture(level);
    Command.Builder command = Commands.createDirectories("/directory").setCall(createCall(1, 1));
    command.getRejectionBuilder().setCode(code).setMessage(message);
    member.assertRefused(command, code);
    member.formatVersion = 5;
    member.reloadState();
    assertThat(member.tryCommand(command.clearRejection()).getError().getMessage())
        .isEqualTo(message);
    member.advanceClock(RetryCache.RETENTION);
    assertThat(member.loadTable(Table.CALL_RESULTS)).isEmpty();
    return member.store.getDigest();
  }

  @Test
  void largeWatermarkJumpIsPrunedInBoundedSteps() {
    for (int sequence = 1; sequence <= 300; sequence++) {
      createFile(sequence, 1);
    }
    createFile(1L << 60, 1L << 60);
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).hasSizeBetween(2, 299);
    createFile(1L << 60, 1L << 60);
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).hasSize(1);
  }

  @Test
  void onlyInactiveClientsExpire() {
    for (int sequence = 1; sequence <= 300; sequence++) {
      createFile(sequence, 1);
      fixture.advanceClock(RetryCache.RETENTION.minusMillis(1));
    }
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).hasSize(300);
    fixture.advanceClock(RetryCache.RETENTION);
    fixture.advanceClock(Duration.ZERO);
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).isEmpty();
    assertThat(fixture.loadTable(Table.CLIENTS)).isEmpty();
    assertThat(fixture.loadTable(Table.CLIENT_EXPIRY_CHECKS)).isEmpty();
  }

  @Test
  void duplicateIsRefusedAfterItsResultHasExpired() {
    Command.Builder delete = deleteFileAndExpireTheResult(fixture);

    fixture.assertRefused(delete, ErrorCode.CALL_EXPIRED);
  }

  @Test
  void level2IgnoresTheStartOfACall() {
    StateFixture level2 = new StateFixture(2);
    Command.Builder delete = deleteFileAndExpireTheResult(level2);

    level2.applyCommand(delete);

    assertThat(level2.state.getSummary().getFormatVersion()).isEqualTo(2);
  }

  /** Then creates the file again, and returns the command that deleted it. */
  private static Command.Builder deleteFileAndExpireTheResult(StateFixture fixture) {
    fixture.createFile("/file");
    Command.Builder delete =
        Commands.deletePath("/file", false)
            .setCall(
                createCall(1, 1).toBuilder()
                    .setStartElapsedMillis(fixture.state.getSummary().getElapsedMillis()));
    fixture.applyCommand(delete);
    fixture.advanceClock(RetryCache.RETENTION);
    assertThat(fixture.loadTable(Table.CALL_RESULTS)).isEmpty();
    fixture.createFile("/file");
    return delete;
  }

  @Test
  void malformedCallIdIsRefused() {
    for (CallId call : List.of(CallId.getDefaultInstance(), createCall(0, 0), createCall(1, 2))) {
      fixture.assertRefused(Commands.createFile("/file").setCall(call), INVALID_ARGUMENT);
    }
  }

  private void createFile(long sequence, long lowestPendingSequence) {
    fixture.applyCommand(
        Commands.createFile("/" + sequence)
            .setCall(
                createCall(sequence, lowestPendingSequence).toBuilder()
                    .setStartElapsedMillis(fixture.state.getSummary().getElapsedMillis())));
  }

  private static CallId createCall(long sequence, long lowestPendingSequence) {
    return CallId.newBuilder()
        .setClientId("client")
        .setSequence(sequence)
        .setLowestPendingSequence(lowestPendingSequence)
        .build();
  }
}
