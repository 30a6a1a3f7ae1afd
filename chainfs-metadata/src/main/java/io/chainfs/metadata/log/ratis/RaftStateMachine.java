package io.chainfs.metadata.log.ratis;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.directory.AcknowledgmentFile;
import io.chainfs.metadata.log.directory.LogDirectorySyncer;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.log.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.exceptions.StateMachineException;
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
  private final AcknowledgmentFile acknowledgments;

  /** The applied configuration entries since the latest snapshot, by index. */
  private final NavigableMap<Long, ByteString> configurations = new ConcurrentSkipListMap<>();

  private volatile LongSupplier committedIndexSource = () -> 0;
  private volatile long appliedConfigurationIndex = Long.MIN_VALUE;

  RaftStateMachine(
      RatisLog log,
      SnapshotStore snapshots,
      LogDirectorySyncer directorySyncer,
      AcknowledgmentFile acknowledgments,
      Consumer<Throwable> fatalErrorHandler) {
    this.log = log;
    this.snapshots = snapshots;
    this.directorySyncer = directorySyncer;
    this.fatalErrorHandler = fatalErrorHandler;
    this.acknowledgments = acknowledgments;
    Snapshot snapshot = snapshots.getLatest();
    configurations.put(snapshot.getIndex(), snapshot.manifest().getConfiguration());
    setLastAppliedTermIndex(getLatestSnapshot().getTermIndex());
  }

  void setCommittedIndexSource(LongSupplier committedIndexSource) {
    this.committedIndexSource = committedIndexSource;
  }

  /** Returns the configuration entry in effect at an applied index, and discards earlier ones. */
  ByteString takeConfiguration(long index) {
    Map.Entry<Long, ByteString> entry = requireNonNull(configurations.floorEntry(index));
    configurations.headMap(entry.getKey()).clear();
    return entry.getValue();
  }

  /** Returns the index of the last configuration entry that this instance has applied. */
  long getAppliedConfigurationIndex() {
    return appliedConfigurationIndex;
  }

  private static ByteString getEntryData(LogEntryProto entry) {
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
    try {
      // This is where the leader acknowledges its own copy, with one write for all committed
      // entries.
      acknowledgments.advanceTo(
          entry.getTerm(), Math.max(entry.getIndex(), committedIndexSource.getAsLong()));
    } catch (IOException e) {
      fatalErrorHandler.accept(e);
    }
    log.enqueueEntry(new LogPosition(entry.getTerm(), entry.getIndex()), getEntryData(entry));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    log.enqueueEntry(new LogPosition(term, index), null);
    super.notifyTermIndexUpdated(term, index);
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(configuration)
            .build();
    configurations.put(index, ByteString.copyFrom(entry.toByteArray()));
    appliedConfigurationIndex = index;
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
    try {
      acknowledgments.truncateTo(logIndex - 1);
    } catch (IOException e) {
      fatalErrorHandler.accept(e);
      throw new UncheckedIOException(e);
    }
    return super.truncate(logIndex);
  }

  @Override
  public SnapshotInfo getLatestSnapshot() {
    return new RatisSnapshot(snapshots.getLatest());
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return LifeCycle.State.RUNNING;
  }
}
