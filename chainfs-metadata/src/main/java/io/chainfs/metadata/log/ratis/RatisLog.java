package io.chainfs.metadata.log.ratis;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.DigestHistory;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.CopyMarker;
import io.chainfs.metadata.log.directory.MemberDirectory;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Presents the current {@link RaftNode} to the service's event loop. The methods of {@link
 * ReplicatedLog} run on that loop; the others are thread-safe.
 */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final int MAX_QUEUED_ENTRIES = 32;

  /** Counts toward the snapshot threshold, so that many small entries reach it too. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /**
   * Makes all members start their digests at one position, also after an upgrade from version 1.
   */
  static final ByteString START_DIGEST_ENTRY = ByteString.EMPTY;

  /**
   * Reads wait for at most this much applying, and one more entry, in each iteration of the loop.
   */
  private static final Duration APPLY_TIME_SLICE = Duration.ofMillis(1);

  /** A member that does not lead has no reads to serve, and may be replaying its log to lead. */
  private static final Duration CATCH_UP_TIME_SLICE = Duration.ofMillis(20);

  private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FOLLOWER_POLL_INTERVAL = Duration.ofMillis(10);

  private record CommittedEntry(LogPosition position, @Nullable ByteString data) {}

  private final EventLoop loop;
  private final RpcClient rpcClient;
  private final RocksDbStore store;
  private final CopyMarker copyMarker;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Queue<CommittedEntry> committedEntries = new ConcurrentLinkedQueue<>();
  private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_ENTRIES);
  private final AtomicLong appliedBytes = new AtomicLong();
  private final AtomicBoolean snapshotRequested = new AtomicBoolean();
  private final AtomicLong applyNanos = new AtomicLong();
  private final Queue<String> joinerAddresses = new ConcurrentLinkedQueue<>();
  private volatile @Nullable RaftNode node;
  private volatile LogPosition appliedPosition = new LogPosition(0, 0);
  private long applyingTerm;
  private volatile long resignedTerm;
  private volatile boolean halted;
  private final AtomicReference<String> successorAddress = new AtomicReference<>("");

  /** Present while the listener has been told that it leads. */
  private volatile @Nullable LeadershipConfirmer leadership;

  private volatile Runnable leadershipCheck = () -> {};
  private volatile Tasks.Action applyHook = () -> {};
  private @Nullable Listener listener;
  private boolean sliceScheduled;

  public RatisLog(
      Network serviceNetwork, MemberDirectory directory, Consumer<Throwable> fatalErrorHandler) {
    loop = serviceNetwork.getEventLoop();
    rpcClient = new RpcClient(serviceNetwork);
    store = directory.getStore();
    copyMarker = directory.getCopyMarker();
    this.fatalErrorHandler = fatalErrorHandler;
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void append(ByteString entry) {
    if (entry.size() > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "entry of " + entry.size() + " bytes exceeds the limit of " + MAX_ENTRY_BYTES);
    }
    LeadershipConfirmer current = leadership;
    RaftNode currentNode = getNode();
    if (current == null || currentNode == null || current.getTerm() <= resignedTerm) {
      return;
    }
    if (!currentNode.tryAppend(Proposal.create(current.getTerm(), entry.asReadOnlyByteBuffer()))) {
      // Later entries may depend on this one, so none may follow it in this term.
      resign(current.getTerm());
    }
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    LeadershipConfirmer current = leadership;
    return current == null || isHalted()
        ? CompletableFuture.failedFuture(createNotLeaderError())
        : current.confirm();
  }

  @Override
  public void reportForkedHistory(long logIndex, String witness) {
    fatalErrorHandler.accept(
        new ChainFsException(
            ErrorCode.STALE_HISTORY,
            "%s has witnessed log index %d of another history, so the group has run on old directories; stop ALL members, including those without this error, then start them on their current directories, or restore from the most recent one"
                .formatted(witness, logIndex)));
  }

  @Override
  public void reportWitnessedIndex(long logIndex, String witness) {
    RaftNode currentNode = getNode();
    if (currentNode == null || logIndex <= store.getAppliedIndex()) {
      return;
    }
    confirmLeadership()
        .thenRun(
            () -> {
              // Witnesses see only entries of the service, not those that an election appends.
              if (logIndex > store.getAppliedIndex()) {
                fatalErrorHandler.accept(
                    createLostHistoryError(witness, logIndex, store.getAppliedIndex()));
              }
            });
  }

  @Override
  public boolean isFromCopy() {
    return copyMarker.isCopy();
  }

  @Override
  public void confirmCopy() {
    copyMarker.setCopy(false);
  }

  @Override
  public void requestSnapshot() {
    // The applied position advances after the listener has returned.
    loop.execute(() -> snapshotRequested.set(true));
  }

  public boolean takeSnapshotRequest() {
    return snapshotRequested.getAndSet(false);
  }

  @Override
  public CompletableFuture<Void> awaitFollowers() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    pollFollowers(store.getAppliedIndex(), loop.nanoTime() + FOLLOWER_TIMEOUT.toNanos(), result);
    return result;
  }

  /** Even the first poll waits, because the caller may run before the entry's apply hook. */
  private void pollFollowers(long index, long deadlineNanos, CompletableFuture<Void> result) {
    loop.schedule(
        FOLLOWER_POLL_INTERVAL,
        () -> {
          RaftNode currentNode = getNode();
          if (currentNode == null
              || currentNode.haveVotersApplied(index)
              || loop.nanoTime() - deadlineNanos >= 0) {
            result.complete(null);
          } else {
            pollFollowers(index, deadlineNanos, result);
          }
        });
  }

  @Override
  public void transferLeadership(String address) {
    RaftNode currentNode = getNode();
    // A successor with a backlog would serve nothing, and return the leadership.
    if (currentNode != null
        && currentNode.getResponsiveVoters().stream()
            .noneMatch(voter -> voter.getAddress().equals(address) && voter.hasApplyBacklog())) {
      resignFor(address);
    }
  }

  /** Ends the service's leadership, and makes {@code address} the preferred next leader. */
  void resignFor(String address) {
    LeadershipConfirmer current = leadership;
    if (current != null) {
      successorAddress.set(address);
      resign(current.getTerm());
    }
  }

  @Override
  public long getAppliedTerm() {
    return appliedPosition.term();
  }

  @Override
  public boolean isEntryOfCurrentLeader() {
    RaftNode currentNode = getNode();
    return currentNode != null
        && currentNode.hasKnownLeader()
        && currentNode.getTerm() == applyingTerm;
  }

  @Override
  public String getLeaderAddress() {
    RaftNode currentNode = getNode();
    return currentNode == null || (currentNode.isRaftLeader() && !isLeader())
        ? ""
        : currentNode.getLeaderAddress();
  }

  @Override
  public List<String> getMemberAddresses() {
    RaftNode currentNode = getNode();
    return currentNode == null ? List.of() : GroupPeers.getAddresses(currentNode.getVoters());
  }

  @Override
  public List<String> getJoinerAddresses() {
    return List.copyOf(joinerAddresses);
  }

  /** Lists {@code address} as a joiner until the result of {@code addition} completes. */
  public <T> CompletableFuture<T> trackJoiner(
      String address, Supplier<CompletableFuture<T>> addition) {
    joinerAddresses.add(address);
    return addition.get().whenComplete((result, error) -> joinerAddresses.remove(address));
  }

  public static ChainFsException createLostHistoryError(
      String witness, long witnessedIndex, long lastIndex) {
    return new ChainFsException(
        ErrorCode.STALE_HISTORY,
        witness
            + " has witnessed log index "
            + witnessedIndex
            + ", but the metadata log ends at index "
            + lastIndex
            + "; stop ALL members, then start them on their current directories or restore a backup");
  }

  public ChainFsException createNotLeaderError() {
    return new ChainFsException(
        ErrorResponse.newBuilder()
            .setCode(ErrorCode.NOT_LEADER)
            .setMessage("this member is not the confirmed metadata leader")
            .setLeaderAddress(isLeader() ? "" : getLeaderAddress())
            .addAllMemberAddresses(getMemberAddresses())
            .build());
  }

  /** Returns null while no Ratis server runs, and after {@link #halt} or a store failure. */
  public @Nullable RaftNode getNode() {
    return isHalted() ? null : node;
  }

  public void setNode(@Nullable RaftNode node) {
    this.node = node;
    resignedTerm = 0;
    scheduleLeadershipUpdate();
  }

  /** {@code check} runs on the loop before each leadership, and may halt the log. */
  public void setLeadershipCheck(Runnable check) {
    leadershipCheck = check;
  }

  /** {@code hook} runs on the loop after each entry of the service, and may block briefly. */
  public void setApplyHook(Tasks.Action hook) {
    applyHook = hook;
  }

  public boolean isLeader() {
    return leadership != null && !isHalted();
  }

  public LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  public DigestHistory getDigests() {
    return store.getDigests();
  }

  public long getAppliedBytes() {
    return appliedBytes.get();
  }

  /** Returns the total time that the listener has spent applying entries. */
  public long getApplyNanos() {
    return applyNanos.get();
  }

  /** Ends the service's leadership in {@code term}. The Raft leadership is transferred later. */
  public synchronized void resign(long term) {
    resignedTerm = Math.max(resignedTerm, term);
    scheduleLeadershipUpdate();
  }

  /** Returns and clears the preferred next leader, which may be empty. */
  String takeSuccessorAddress() {
    return successorAddress.getAndSet("");
  }

  public long getResignedTerm() {
    return resignedTerm;
  }

  /** Permanently stops applying entries, leading and answering peers. */
  public void halt() {
    halted = true;
    scheduleLeadershipUpdate();
  }

  /** Blocks while the loop is behind. {@code entry} is null for an entry of Ratis itself. */
  void enqueueEntry(LogPosition position, @Nullable ByteString entry) {
    queuePermits.acquireUninterruptibly();
    committedEntries.add(new CommittedEntry(position, entry));
    executeOnLoop(this::applyTimeSlice);
  }

  /** Blocks until the queued entries are applied and the snapshot has replaced the store. */
  void loadSnapshot(Snapshot snapshot) throws IOException {
    Tasks.runAndWait(
        loop,
        () -> {
          while (!committedEntries.isEmpty()) {
            applyNextEntry();
          }
          updateLeadership();
          store.loadCheckpoint(snapshot.directory(), snapshot.manifest().getFilesList());
          appliedPosition = snapshot.getPosition();
          requireNonNull(listener).onSnapshotInstalled();
        });
  }

  public void scheduleLeadershipUpdate() {
    executeOnLoop(this::updateLeadership);
  }

  private boolean isHalted() {
    return halted || store.getFailure() != null;
  }

  /** A failure halts the log before the loop runs its next task. */
  private void executeOnLoop(Runnable task) {
    loop.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            if (store.getFailure() == null) {
              fatalErrorHandler.accept(e);
            } else {
              // MemberLifecycle decides whether the member stops or rejoins.
              updateLeadership();
            }
            // Ratis cannot stop while it waits for the entries behind a failed one.
            loop.execute(this::applyTimeSlice);
          }
        });
  }

  private void applyTimeSlice() {
    if (sliceScheduled) {
      return;
    }
    long startNanos = loop.nanoTime();
    while (!committedEntries.isEmpty()) {
      Duration slice = leadership == null ? CATCH_UP_TIME_SLICE : APPLY_TIME_SLICE;
      if (loop.nanoTime() - startNanos >= slice.toNanos()) {
        sliceScheduled = true;
        // Unlike a task, a timer runs only after the sockets have been served.
        loop.schedule(
            Duration.ZERO,
            () -> {
              sliceScheduled = false;
              executeOnLoop(this::applyTimeSlice);
            });
        return;
      }
      applyNextEntry();
    }
  }

  private void applyNextEntry() {
    CommittedEntry entry = committedEntries.remove();
    queuePermits.release();
    if (!isHalted()) {
      applyEntry(entry.position(), entry.data());
    }
  }

  private void applyEntry(LogPosition position, @Nullable ByteString entry) {
    if (START_DIGEST_ENTRY.equals(entry)) {
      store.startDigest();
    } else if (entry != null && position.index() > store.getAppliedIndex()) {
      // The condition skips the entries that a checkpoint includes beyond its position.
      long startNanos = loop.nanoTime();
      applyingTerm = position.term();
      requireNonNull(listener).applyEntry(position.index(), entry);
      applyNanos.addAndGet(loop.nanoTime() - startNanos);
      try {
        applyHook.run();
      } catch (IOException e) {
        fatalErrorHandler.accept(e);
      }
    }
    appliedBytes.addAndGet(ENTRY_OVERHEAD_BYTES + (entry == null ? 0L : entry.size()));
    appliedPosition = position;
    // Every term starts with a configuration entry.
    if (entry == null) {
      updateLeadership();
    }
  }

  private void updateLeadership() {
    long term = appliedPosition.term();
    RaftNode currentNode = getNode();
    boolean leading =
        currentNode != null
            && term > resignedTerm
            && currentNode.getGate().isOpen()
            && currentNode.isLeaderOfTerm(term);
    LeadershipConfirmer current = leadership;
    if (current != null && (!leading || current.getTerm() != term)) {
      LOG.info("Lost the leadership of term {}", current.getTerm());
      leadership = null;
      requireNonNull(listener).onLeadershipLost();
      current.close();
    }
    if (leading && leadership == null) {
      leadershipCheck.run();
      if (isHalted()) {
        return;
      }
      LOG.info("Leading in term {} from index {}", term, appliedPosition.index());
      leadership =
          new LeadershipConfirmer(
              loop,
              rpcClient,
              requireNonNull(currentNode),
              store,
              term,
              this::createNotLeaderError);
      if (!store.hasDigest()) {
        append(START_DIGEST_ENTRY);
      }
      requireNonNull(listener).onLeadershipAcquired();
    }
  }
}
