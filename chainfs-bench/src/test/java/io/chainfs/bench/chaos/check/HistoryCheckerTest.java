package io.chainfs.bench.chaos.check;

import static io.chainfs.bench.chaos.check.HistoryBuilder.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.BlockObserved;
import io.chainfs.bench.chaos.history.Event.FsckCompleted;
import io.chainfs.bench.chaos.history.Event.NodeResuming;
import io.chainfs.bench.chaos.history.Event.NodeStopped;
import io.chainfs.bench.chaos.history.Event.ReplicaObserved;
import io.chainfs.bench.chaos.history.Event.RunEnded;
import io.chainfs.bench.chaos.history.Event.WriterClosing;
import io.chainfs.bench.chaos.history.Event.WriterEnded;
import io.chainfs.bench.chaos.history.FileOperation;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.chaos.history.HistoryFile;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with a writer that has written 200 bytes and flushed 100. */
class HistoryCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder(false);
  private final long writerId = history.openWriter(FileOperation.CREATE, 0);

  @BeforeEach
  void addInitialProgress() {
    history.addProgress(writerId, 200, 100);
  }

  @Test
  void acceptsRecoveryThatKeepsSomeUnflushedBytes() {
    history.recoverLease();
    long successorId = history.openWriter(FileOperation.APPEND, 150);
    history.addProgress(successorId, 300, 300);
    history.addData(
        history.startCall(FileOperation.READ),
        generateBytes(writerId, 0, 150),
        generateBytes(successorId, 150, 300));
    assertFailedCheckers();
  }

  @Test
  void rejectsRecoveryThatLosesFlushedBytes() {
    history.recoverLease();
    history.openWriter(FileOperation.APPEND, 99);
    assertFailedCheckers("p1_durability");
  }

  @Test
  void rejectsLateFlushBeyondRecoveredLength() {
    history.recoverLease();
    history.addStatus(150, false);
    history.addProgress(writerId, 200, 150);
    assertFailedCheckers();
    history.addProgress(writerId, 200, 151);
    assertFailedCheckers("p1_durability");
  }

  @Test
  void rejectsClosedFileThatShrinks() {
    history.recoverLease();
    history.addStatus(150, false);
    history.addStatus(149, false);
    assertFailedCheckers("p1_durability", "p2_visibility");
  }

  @Test
  void rejectsFileThatDisappears() {
    history.addFailedCall(FileOperation.READ, ErrorCode.FILE_NOT_FOUND);
    assertFailedCheckers("p1_durability", "progress");
  }

  @Test
  void requiresOnlyFlushesThatPrecedeTheRead() {
    long readId = history.startCall(FileOperation.READ);
    history.addProgress(writerId, 200, 200);
    history.addData(readId, generateBytes(writerId, 0, 100));
    assertFailedCheckers();
    history.addStatus(199, true);
    assertFailedCheckers("p2_visibility");
  }

  @Test
  void rejectsEarlyEndOfFile() {
    history.addData(history.startCall(FileOperation.READ), generateBytes(writerId, 0, 99));
    assertFailedCheckers("p2_visibility");
  }

  @Test
  void rejectsFlippedBit() {
    byte[] bytes = generateBytes(writerId, 0, 150);
    bytes[149] ^= 1;
    history.addData(history.startCall(FileOperation.READ), bytes);
    assertFailedCheckers("p2_visibility");
  }

  @Test
  void rejectsFollowerThatContinuesAfterDiscardedBytes() {
    long stoppingId = history.startCall(FileOperation.FOLLOW);
    long continuingId = history.startCall(FileOperation.FOLLOW);
    history.recoverLease();
    long successorId = history.openWriter(FileOperation.APPEND, 100);
    history.addProgress(successorId, 300, 300);
    history.addData(stoppingId, generateBytes(writerId, 0, 150));
    assertFailedCheckers();
    history.addData(
        continuingId, generateBytes(writerId, 0, 150), generateBytes(successorId, 150, 300));
    assertFailedCheckers("p2_visibility");
  }

  @Test
  void rejectsSecondWriterBeforeLeaseCanExpire() {
    history.advanceTime(HistoryBuilder.LEASE_TIMEOUT_MILLIS - 1);
    history.openWriter(FileOperation.APPEND, 200);
    assertFailedCheckers("p3_single_writer");
  }

  @Test
  void acceptsSecondWriterAfterLeaseCanExpire() {
    history.advanceTime(HistoryBuilder.LEASE_TIMEOUT_MILLIS);
    history.openWriter(FileOperation.APPEND, 200);
    assertFailedCheckers();
  }

  @Test
  void rejectsTwoWritersAfterOneRecovery() {
    history.recoverLease();
    history.openWriter(FileOperation.APPEND, 200);
    history.openWriter(FileOperation.APPEND, 200);
    assertFailedCheckers("p3_single_writer");
  }

  @Test
  void rejectsFlushOfFencedWriter() {
    history.recoverLease();
    history.addProgress(writerId, 201, 201);
    assertFailedCheckers("p3_single_writer");
  }

  @Test
  void rejectsVisibleBytesOfFencedWriter() {
    history.recoverLease();
    history.addProgress(writerId, 300, 100);
    history.addStatus(201, false);
    assertFailedCheckers("p3_single_writer");
  }

  @Test
  void rejectsCloseOfFencedWriter() {
    history.recoverLease();
    closeWriter();
    assertFailedCheckers("p3_single_writer");
  }

  @Test
  void rejectsBytesThatWereNeverWritten() {
    history.addStatus(201, true);
    assertFailedCheckers("p4_prefix");
  }

  @Test
  void rejectsClosedFileThatGrows() {
    history.recoverLease();
    history.addStatus(150, false);
    history.addStatus(151, false);
    assertFailedCheckers("p4_prefix");
  }

  @Test
  void rejectsWriteThatIsFlushedWhileTwoNodesRun() {
    stopTwoOfFourNodes();
    history.addProgress(writerId, 300, 200);
    assertFailedCheckers();
    history.addProgress(writerId, 300, 201);
    assertFailedCheckers("p5_three_copies");
  }

  @Test
  void acceptsFlushAfterThirdNodeReturns() {
    stopTwoOfFourNodes();
    history.addProgress(writerId, 300, 100);
    history.addEvent(new NodeResuming("storage-1"));
    history.addProgress(writerId, 300, 300);
    assertFailedCheckers();
  }

  @Test
  void rejectsMemberWithoutFlushedBytes() {
    long auditId = history.startCall(FileOperation.AUDIT_REPLICAS);
    history.addEvent(new ReplicaObserved(auditId, 1, "a:1", 0, 4096, 7, 7, 100, false, false));
    assertFailedCheckers();
    history.addEvent(new ReplicaObserved(auditId, 2, "a:1", 0, 4096, 7, 7, 99, false, false));
    assertFailedCheckers("p5_three_copies");
  }

  @Test
  void acceptsShortRestartedMemberOnlyAfterDamageToItsDisk() {
    history.addEvent(new Event.DiskDamaged("a:1"));
    long auditId = history.startCall(FileOperation.AUDIT_REPLICAS);
    history.addEvent(new ReplicaObserved(auditId, 1, "a:1", 0, 4096, 7, 7, 99, false, true));
    assertFailedCheckers();

    history.addEvent(new ReplicaObserved(auditId, 2, "b:1", 0, 4096, 7, 7, 99, false, true));
    assertFailedCheckers("p5_three_copies");
  }

  @Test
  void rejectsDecreasingLengthUnderALiveLease() {
    history.addStatus(150, true);
    history.addStatus(149, true);
    assertFailedCheckers("p2_monotonic_length");
  }

  @Test
  void rejectsDecreasingLengthOnceALaterFlushProvesTheLease() {
    history.advanceTime(HistoryBuilder.LEASE_TIMEOUT_MILLIS);
    history.addStatus(150, true);
    history.addStatus(149, true);
    history.addProgress(writerId, 200, 200);
    assertFailedCheckers();

    history.addProgress(writerId, 201, 201);
    assertFailedCheckers("p2_monotonic_length");
  }

  @Test
  void acceptsRecoveryThatDiscardsVisibleUnflushedBytes() {
    history.addStatus(150, true);
    history.recoverLease();
    history.addStatus(120, false);
    assertFailedCheckers();
  }

  @Test
  void rejectsAnswerOfStaleReplica() {
    long auditId = history.startCall(FileOperation.AUDIT_REPLICAS);
    history.addEvent(new ReplicaObserved(auditId, 1, "a:1", 0, 4096, 7, 6, 100, false, false));
    assertFailedCheckers("p6_stale_replicas");
  }

  @Test
  void rejectsReplicaThatReturnsToItsBlock() {
    long auditId = history.startCall(FileOperation.AUDIT_REPLICAS);
    List<String> addresses = List.of("a:1", "b:1", "c:1");
    history.addEvent(new BlockObserved(auditId, 1, 6, false, List.of(1L, 2L, 3L), addresses));
    history.addEvent(new BlockObserved(auditId, 1, 7, false, List.of(1L, 2L, 4L), addresses));
    assertFailedCheckers();
    history.addEvent(new BlockObserved(auditId, 1, 7, true, List.of(1L, 2L, 3L), addresses));
    assertFailedCheckers("p6_stale_replicas");
  }

  @Test
  void acceptsTimeoutOnlyUnderExternalFaults() {
    HistoryBuilder externalHistory = new HistoryBuilder(true);
    externalHistory.addFailedCall(FileOperation.CREATE, ErrorCode.TIMEOUT);
    assertThat(externalHistory.findFailedCheckers()).isEmpty();
    history.addFailedCall(FileOperation.READ, ErrorCode.TIMEOUT);
    assertFailedCheckers("progress");
  }

  @Test
  void rejectsCallThatNeverReturns() {
    history.startCall(FileOperation.READ);
    endRun(List.of());
    assertFailedCheckers("progress");
  }

  @Test
  void rejectsUncleanFsck() {
    endRun(List.of("blockId=1 has liveReplicaCount=2"));
    assertFailedCheckers("progress");
  }

  @Test
  void savedHistoryPassesUnlessTruncated(@TempDir Path directory) throws IOException {
    history.addFailedCall(FileOperation.APPEND, ErrorCode.LEASE_HELD);
    endRun(List.of());
    Path path = directory.resolve("history");
    try (HistoryFile file = new HistoryFile(path)) {
      for (HistoryEntry entry : history.getEntries()) {
        file.appendEntry(entry);
      }
    }
    List<HistoryEntry> entries = new ArrayList<>();
    HistoryFile.readEntries(path, entries::add);
    assertThat(entries).isEqualTo(history.getEntries());
    assertThat(countViolations(path)).isZero();

    byte[] bytes = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(bytes, bytes.length / 2));
    assertThat(countViolations(path)).isOne();
  }

  private static double countViolations(Path path) throws IOException {
    HistoryChecker checker = new HistoryChecker();
    HistoryFile.readEntries(path, checker::checkEntry);
    return checker.finishReport().getNumber("/violation_count");
  }

  private void stopTwoOfFourNodes() {
    history.addEvent(new NodeStopped("storage-0", NodeRole.STORAGE));
    history.addEvent(new NodeStopped("storage-1", NodeRole.STORAGE));
  }

  private void closeWriter() {
    history.addEvent(new WriterClosing(writerId));
    history.addEvent(new WriterEnded(writerId, null));
  }

  private void endRun(List<String> fsckProblems) {
    closeWriter();
    history.addEvent(new FsckCompleted(fsckProblems));
    history.addEvent(new RunEnded());
  }

  private void assertFailedCheckers(String... expectedNames) {
    assertThat(history.findFailedCheckers()).containsExactlyInAnyOrder(expectedNames);
  }
}
