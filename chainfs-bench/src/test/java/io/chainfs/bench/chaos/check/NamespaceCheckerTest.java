package io.chainfs.bench.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a directory that contains the file {@code /a}. */
class NamespaceCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder(true);

  @BeforeEach
  void createFile() {
    history.completeNamespaceCall(
        history.startNamespaceCall(NamespaceOperation.CREATE_FILE, "/a", ""));
  }

  @Test
  void acceptsConcurrentCallsInEitherOrder() {
    long secondRename = startRename("/b", "/c");
    long listing = startListing();
    long firstRename = startRename("/a", "/b");
    history.completeNamespaceCall(secondRename);
    history.completeNamespaceCall(firstRename);
    history.completeNamespaceCall(listing, "/b");
    history.completeNamespaceCall(startListing(), "/c");
    assertThat(history.findFailedCheckers()).isEmpty();
  }

  @Test
  void rejectsStaleRead() {
    history.completeNamespaceCall(startRename("/a", "/b"));
    history.completeNamespaceCall(startListing(), "/a");
    assertViolation();
  }

  @Test
  void rejectsRenameThatIsNotAtomic() {
    startRename("/a", "/b");
    history.completeNamespaceCall(startListing(), "/a", "/b");
    assertViolation();
  }

  @Test
  void rejectsRetryThatWasAppliedAgain() {
    history.failNamespaceCall(startRename("/a", "/b"), ErrorCode.FILE_NOT_FOUND);
    assertViolation();
  }

  @Test
  void rejectsTwoSuccessfulCreatesOfOnePath() {
    long first = history.startNamespaceCall(NamespaceOperation.CREATE_FILE, "/b", "");
    long second = history.startNamespaceCall(NamespaceOperation.CREATE_FILE, "/b", "");
    history.completeNamespaceCall(first);
    history.completeNamespaceCall(second);
    assertViolation();
  }

  @Test
  void timedOutCallMayTakeEffectLaterButIsNeverUndone() {
    history.failNamespaceCall(startRename("/a", "/b"), ErrorCode.TIMEOUT);
    history.completeNamespaceCall(startListing(), "/a");
    history.completeNamespaceCall(startListing(), "/b");
    assertThat(history.findFailedCheckers()).isEmpty();
    history.completeNamespaceCall(startListing(), "/a");
    assertViolation();
  }

  @Test
  void rejectsConcatInTheWrongOrder() {
    String target = putFile("/b");
    String source = putFile("/c");
    history.completeNamespaceCall(
        history.startNamespaceCall(NamespaceOperation.CONCAT, "/c", "/b"));
    history.completeRead(startCall(NamespaceOperation.READ_FILE, "/b"), "/b", target + source);
    assertThat(history.findFailedCheckers()).isEmpty();

    history.completeRead(startCall(NamespaceOperation.READ_FILE, "/b"), "/b", source + target);

    assertViolation();
  }

  @Test
  void rejectsLostTrashEntry() {
    history.completeNamespaceCall(startCall(NamespaceOperation.MOVE_TO_TRASH, "/a"));
    history.failNamespaceCall(
        startCall(NamespaceOperation.RESTORE_FROM_TRASH, "/a"), ErrorCode.FILE_NOT_FOUND);

    assertViolation();
  }

  @Test
  void rejectsGrowthBeyondAQuota() {
    history.completeNamespaceCall(startCall(NamespaceOperation.SET_QUOTA, ""));
    List.of("/b", "/c", "/d").forEach(this::putFile);
    assertThat(history.findFailedCheckers()).isEmpty();

    putFile("/e");

    assertViolation();
  }

  private String putFile(String path) {
    long callId = startCall(NamespaceOperation.PUT_FILE, path);
    history.completeNamespaceCall(callId);
    return history.getContent(callId);
  }

  private long startCall(NamespaceOperation operation, String path) {
    return history.startNamespaceCall(operation, path, "");
  }

  private long startRename(String source, String destination) {
    return history.startNamespaceCall(NamespaceOperation.RENAME, source, destination);
  }

  private long startListing() {
    return history.startNamespaceCall(NamespaceOperation.LIST_DIRECTORY, "", "");
  }

  private void assertViolation() {
    assertThat(history.findFailedCheckers()).containsExactly("p7_namespace");
  }
}
