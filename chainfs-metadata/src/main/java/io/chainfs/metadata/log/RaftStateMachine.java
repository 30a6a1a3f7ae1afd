package io.chainfs.metadata.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;

/** Receives the callbacks of Ratis on its threads and passes them to the {@link RatisLog}. */
final class RaftStateMachine extends BaseStateMachine {
  private final RatisLog log;
  private final SnapshotStore snapshots;
  private final LogDirectorySyncer directorySyncer;
  private final Consumer<Throwable> fatalErrorHandler;
  private volatile boolean paused;
  private TermIndex incomingPosition = TermIndex.INITIAL_VALUE;

  RaftStateMachine(
      RatisLog log,
      SnapshotStore snapshots,
      LogDirectorySyncer directorySyncer,
      Consumer<Throwable> fatalErrorHandler) {
    this.log = log;
    this.snapshots = snapshots;
    this.directorySyncer = directorySyncer;
    this.fatalErrorHandler = fatalErrorHandler;
    setLastAppliedTermIndex(snapshots.getLatest().getTermIndex());
  }

  static ByteString getEntryData(LogEntryProto entry) {
    return UnsafeByteOperations.unsafeWrap(
        entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** Runs under the server's lock, so the term cannot change before the entry is appended. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    long proposalTerm = ((Proposal) transaction.getClientRequest().getMessage()).term();
    long currentTerm = getServer().join().getDivision(getGroupId()).getInfo().getCurrentTerm();
    if (proposalTerm != currentTerm) {
      throw new StateMachineException(
          "proposalTerm=" + proposalTerm + " differs from currentTerm=" + currentTerm, false);
    }
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    log.enqueueEntry(TermIndex.valueOf(entry), getEntryData(entry));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    log.enqueueEntry(TermIndex.valueOf(term, index), null);
    super.notifyTermIndexUpdated(term, index);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    log.scheduleLeadershipUpdate();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    fatalErrorHandler.accept(cause);
  }

  /** Ratis calls this before each sync of the log, and fails the log if the future fails. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      directorySyncer.syncIfSegmentChanged();
      return super.flush(logIndex);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> truncate(long logIndex) {
    directorySyncer.invalidateSegment();
    return super.truncate(logIndex);
  }

  @Override
  public SnapshotInfo getLatestSnapshot() {
    return snapshots.getLatest();
  }

  /** Announces the position of the snapshot whose chunk Ratis is about to receive. */
  void setIncomingPosition(TermIndex position) {
    incomingPosition = position;
  }

  /** Ratis calls this after it has accepted the last chunk and before it purges the log. */
  @Override
  public void pause() {
    try {
      snapshots.publish(snapshots.getIncomingDirectory(), incomingPosition);
    } catch (IOException e) {
      fatalErrorHandler.accept(e);
      throw new UncheckedIOException(e);
    }
    paused = true;
  }

  @Override
  public void reinitialize() throws IOException {
    TermIndex position = snapshots.getLatest().getTermIndex();
    log.loadSnapshot(snapshots.getDirectory(position), position);
    setLastAppliedTermIndex(position);
    paused = false;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }
}
