package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ExpireFilesCommand;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.TruncateRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionClockTest {
  private static final Duration MAX_AGE = Duration.ofHours(1);
  private static final Duration JUMP = Duration.ofHours(2);
  private static final String PATH = "/logs/file";

  private StateFixture fixture = new StateFixture();
  private long fileId;

  RetentionClockTest() {
    advanceTime(Duration.ofDays(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileClosedWhileTheClockWasBehindKeepsItsFullAge(boolean skipTrash) {
    setRetention(skipTrash);
    fixture.timeMillis -= JUMP.toMillis();
    writeFile();
    fixture.timeMillis += JUMP.toMillis();

    assertExpiryAfter(MAX_AGE);
  }

  @Test
  void truncationWhileTheClockWasBehindRestartsTheAge() {
    writeFile();
    advanceTime(MAX_AGE);
    fixture.timeMillis -= JUMP.toMillis();
    fixture.applyCommand(
        Command.newBuilder().setTruncate(TruncateRequest.newBuilder().setPath(PATH).setLength(1)));
    fixture.timeMillis += JUMP.toMillis();
    setRetention(/* skipTrash= */ true);

    assertExpiryAfter(MAX_AGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void policyThatIsSetWhileTheClockIsAheadExpiresNothingEarly(boolean explicitTime) {
    writeFile();
    if (explicitTime) {
      setModificationTime(fixture.timeMillis);
    }
    fixture.timeMillis += JUMP.toMillis();
    setRetention(/* skipTrash= */ true);

    assertExpiryAfter(MAX_AGE);
  }

  @Test
  void downtimeDoesNotDelayTheExpiryOfLaterFiles() {
    setRetention(/* skipTrash= */ true);
    fixture.timeMillis += JUMP.toMillis();
    writeFile();

    assertExpiryAfter(MAX_AGE);
  }

  @Test
  void restoreOfAnOldBackupDoesNotDelayTheExpiryOfLaterFilesWithExplicitTimes() {
    setRetention(/* skipTrash= */ true);
    fixture.timeMillis += Duration.ofDays(7).toMillis();
    fixture.restoreState(/* floor= */ 1_000_000);
    RestorePreparation.advanceSlewedTime(fixture.store, fixture.timeMillis);
    fixture.reloadState();
    writeFile();
    setModificationTime(fixture.timeMillis);

    assertExpiryAfter(MAX_AGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backdatedFileExpiresByItsModificationTime(boolean skipTrash) {
    setRetention(skipTrash);
    writeFile();
    setModificationTime(fixture.timeMillis - Duration.ofMinutes(50).toMillis());

    assertExpiryAfter(Duration.ofMinutes(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void clockJumpDoesNotExpireAnOldFileWithARenewedTime(int futureMinutes) {
    writeFile();
    setRetention(/* skipTrash= */ true);
    advanceTime(MAX_AGE);
    setModificationTime(fixture.timeMillis + Duration.ofMinutes(futureMinutes).toMillis());
    fixture.timeMillis += JUMP.toMillis();

    assertExpiryAfter(MAX_AGE.plusMinutes(futureMinutes));
  }

  @Test
  void clockJumpMovesNoFileWithAnExplicitTimeToTheTrash() {
    setRetention(/* skipTrash= */ false);
    writeFile();
    setModificationTime(fixture.timeMillis);
    fixture.timeMillis += JUMP.toMillis();

    assertExpiryAfter(MAX_AGE);
  }

  @Test
  void fileClosedBeforeFinalizationWhileTheClockWasBehindKeepsItsFullAge() {
    fixture = new StateFixture(3);
    advanceTime(Duration.ofDays(1));
    setRetention(/* skipTrash= */ true);
    fixture.timeMillis -= JUMP.toMillis();
    writeFile();
    fixture.formatVersion = MetadataState.FORMAT_VERSION;
    fixture.timeMillis += JUMP.toMillis();

    assertThat(tryExpiry()).as("the expiry of a file from before finalization").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileFromBeforeFinalizationAgesFromTheFinalization(boolean skipTrash) {
    writeOldFileAndFinalize(skipTrash);
    fixture.reloadState();

    assertExpiryAfter(MAX_AGE);
  }

  @Test
  void fileFromBeforeFinalizationExpiresByATimeThatIsSetAfterIt() {
    writeOldFileAndFinalize(/* skipTrash= */ true);
    setModificationTime(fixture.timeMillis - Duration.ofMinutes(50).toMillis());

    assertExpiryAfter(Duration.ofMinutes(10));
  }

  @Test
  void expiryAtLevel3IsAppliedAsInThePreviousRelease() {
    fixture = new StateFixture(3);
    writeFile();
    fixture.timeMillis += JUMP.toMillis();
    setRetention(/* skipTrash= */ true);

    assertThat(tryExpiry()).isTrue();
    assertThat(fixture.state.getSummary().hasFileAgeStartMillis()).isFalse();
  }

  private void writeOldFileAndFinalize(boolean skipTrash) {
    fixture = new StateFixture(3);
    setRetention(skipTrash);
    writeFile();
    advanceTime(Duration.ofDays(1));
    fixture.formatVersion = MetadataState.FORMAT_VERSION;
    advanceTime(Duration.ZERO);
  }

  private void assertExpiryAfter(Duration delay) {
    Duration tolerance = Duration.ofSeconds(10);
    advanceTime(delay.minus(tolerance));
    assertThat(tryExpiry()).isFalse();
    advanceTime(tolerance);
    assertThat(tryExpiry()).isTrue();
  }

  private boolean tryExpiry() {
    fixture.applyCommand(
        Command.newBuilder()
            .setExpireFiles(ExpireFilesCommand.newBuilder().addFileIds(fileId).setUseTrash(true)));
    return fixture.state.isDeleted(fileId);
  }

  private void advanceTime(Duration duration) {
    fixture.timeMillis += duration.toMillis();
    fixture.advanceClock(duration);
  }

  private void writeFile() {
    OpenWriterResponse writer = fixture.createFile(PATH);
    fixture.applyCommand(Commands.sealAndClose(writer, 2));
    fileId = writer.getHandle().getFileId();
  }

  private void setModificationTime(long timeMillis) {
    fixture.applyCommand(
        Command.newBuilder()
            .setSetAttributes(
                SetAttributesRequest.newBuilder()
                    .setPath(PATH)
                    .setModificationTimeMillis(timeMillis)));
  }

  private void setRetention(boolean skipTrash) {
    fixture.applyCommand(
        Command.newBuilder()
            .setSetRetention(
                SetRetentionRequest.newBuilder()
                    .setPath("/")
                    .setRetention(
                        RetentionRule.newBuilder()
                            .setMaxAgeMillis(MAX_AGE.toMillis())
                            .setSkipTrash(skipTrash))));
  }
}
