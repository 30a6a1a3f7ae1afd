package io.chainfs.metadata.log;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.log.SimulatedLogGroup.Disk;
import io.chainfs.metadata.log.SimulatedLogGroup.Entry;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** One run of a member of a {@link SimulatedLogGroup}: Raft with pre-votes and fixed membership. */
final class SimulatedLog implements ReplicatedLog {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofMillis(1200).toNanos();
  private static final int SNAPSHOT_LAG_ENTRIES = 50;

  private final SimulatedLogGroup group;
  private final String address;
  private final List<String> peers;
  private final SimulatedProcess process;
  private final EventLoop loop;
  private final Disk disk;
  private final Map<String, Integer> nextIndexes = new HashMap<>();
  private final Map<String, Integer> matchIndexes = new HashMap<>();
  private final Map<String, Long> replyNanos = new HashMap<>();
  private final List<CompletableFuture<Void>> confirmations = new ArrayList<>();
  private Listener listener;
  private String leaderAddress = "";
  private boolean serving;
  private int appliedIndex;
  private long contactNanos;
  private long timeoutNanos;

  SimulatedLog(SimulatedLogGroup group, String address, SimulatedProcess process, Disk disk) {
    this.group = group;
    this.address = address;
    this.process = process;
    this.disk = disk;
    peers = group.getAddresses().stream().filter(peer -> !peer.equals(address)).toList();
    loop = process.getEventLoop();
    appliedIndex = Math.toIntExact(disk.store.getAppliedIndex());
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
    resetTimeout();
    if (peers.isEmpty()) {
      loop.execute(() -> requestVotes(false));
    } else {
      loop.schedule(
          Duration.ofNanos(loop.getRandom().nextLong(HEARTBEAT_INTERVAL.toNanos())),
          this::runTimers);
    }
  }

  @Override
  public void append(ByteString proposal) {
    ByteString entry = group.editEntry(proposal);
    if (entry.size() > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException("entry of " + entry.size() + " bytes exceeds the limit");
    }
    if (serving) {
      appendAsLeader(entry);
    }
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    if (!serving) {
      return CompletableFuture.failedFuture(createNotLeaderError());
    }
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    confirmations.removeIf(CompletableFuture::isDone);
    confirmations.add(confirmation);
    long term = disk.term;
    collectMajority(peer -> peer.disk.term <= term, () -> confirmation.complete(null));
    loop.schedule(
        Duration.ofNanos(MAX_TIMEOUT_NANOS),
        () -> {
          if (!confirmation.isDone()) {
            confirmation.completeExceptionally(createNotLeaderError());
          }
        });
    return confirmation;
  }

  @Override
  public void reportForkedHistory(long logIndex, String witness) {
    loop.execute(
        () -> {
          throw new AssertionError(witness + " witnessed another entry at logIndex=" + logIndex);
        });
  }

  @Override
  public void reportWitnessedIndex(long logIndex, String witness) {
    if (logIndex > getLastIndex()) {
      confirmLeadership()
          .thenRun(
              () ->
                  loop.execute(
                      () -> {
                        throw new AssertionError(
                            witness
                                + " witnessed logIndex="
                                + logIndex
                                + ", which the leader lacks");
                      }));
    }
  }

  @Override
  public void transferLeadership(String successor) {
    long term = disk.term;
    loop.execute(
        () -> {
          if (serving && disk.term == term) {
            replicate(successor);
            stepDown();
            loop.schedule(
                Duration.ofMillis(5),
                () -> group.send(this, successor, peer -> peer.requestVotes(false)));
          }
        });
  }

  @Override
  public long getAppliedTerm() {
    return getTerm(appliedIndex);
  }

  @Override
  public boolean isEntryOfCurrentLeader() {
    return !leaderAddress.isEmpty() && getAppliedTerm() == disk.term;
  }

  @Override
  public String getLeaderAddress() {
    return isLeader() && !serving ? "" : leaderAddress;
  }

  @Override
  public List<String> getMemberAddresses() {
    return group.getAddresses();
  }

  SimulatedProcess getProcess() {
    return process;
  }

  boolean isServing() {
    return serving && process.isRunning();
  }

  void requestVotes(boolean preVote) {
    stepDown();
    if (!preVote) {
      disk.term++;
      disk.vote = address;
    }
    long term = disk.term;
    int lastIndex = getLastIndex();
    long lastTerm = getTerm(lastIndex);
    collectMajority(
        peer -> peer.decideVote(address, preVote, term, lastTerm, lastIndex),
        () -> {
          if (!preVote) {
            becomeLeader();
          } else if (leaderAddress.isEmpty()) {
            requestVotes(false);
          }
        });
  }

  private boolean decideVote(
      String candidate, boolean preVote, long term, long lastTerm, int lastIndex) {
    long ownLastTerm = getTerm(getLastIndex());
    boolean upToDate =
        lastTerm != ownLastTerm ? lastTerm > ownLastTerm : lastIndex >= getLastIndex();
    if (preVote) {
      return upToDate
          && (leaderAddress.isEmpty()
              || (!isLeader() && loop.nanoTime() - contactNanos >= MIN_TIMEOUT_NANOS));
    }
    observeTerm(term);
    if (!upToDate || term < disk.term || disk.vote != null) {
      return false;
    }
    disk.vote = candidate;
    resetTimeout();
    return true;
  }

  /** Runs {@code action} if a majority agrees while the term is unchanged. */
  private void collectMajority(Predicate<SimulatedLog> condition, Runnable action) {
    long term = disk.term;
    Set<String> agreed = new HashSet<>();
    Consumer<String> counter =
        voter -> {
          if (disk.term == term
              && !isMajority(agreed.size())
              && agreed.add(voter)
              && isMajority(agreed.size())) {
            action.run();
          }
        };
    loop.execute(() -> counter.accept(address));
    for (String peer : peers) {
      callPeer(
          peer,
          condition::test,
          agrees -> {
            if (agrees) {
              counter.accept(peer);
            }
          });
    }
  }

  private <R> void callPeer(
      String peerAddress, Function<SimulatedLog, R> request, Consumer<R> replyHandler) {
    long term = disk.term;
    group.send(
        this,
        peerAddress,
        peer -> {
          R reply = request.apply(peer);
          long peerTerm = peer.disk.term;
          group.send(
              peer,
              address,
              recipient -> {
                if (recipient == this) {
                  observeTerm(peerTerm);
                  if (disk.term == term) {
                    replyHandler.accept(reply);
                  }
                }
              });
        });
  }

  private void runTimers() {
    long nowNanos = loop.nanoTime();
    if (!isLeader()) {
      if (nowNanos - contactNanos >= timeoutNanos) {
        requestVotes(true);
      }
    } else if (isMajority(
        1
            + peers.stream()
                .filter(peer -> nowNanos - replyNanos.get(peer) < 2 * MAX_TIMEOUT_NANOS)
                .count())) {
      peers.forEach(this::replicate);
    } else {
      stepDown();
    }
    loop.schedule(HEARTBEAT_INTERVAL, this::runTimers);
  }

  private void becomeLeader() {
    leaderAddress = address;
    matchIndexes.clear();
    for (String peer : peers) {
      nextIndexes.put(peer, disk.entries.size());
      replyNanos.put(peer, loop.nanoTime());
    }
    appendAsLeader(null);
  }

  private void appendAsLeader(ByteString data) {
    long term = disk.term;
    disk.entries.add(new Entry(term, data));
    int index = getLastIndex();
    loop.schedule(
        group.drawDelay(),
        () -> {
          if (disk.term == term) {
            recordMatch(address, index);
          }
        });
    peers.forEach(this::replicate);
  }

  private void replicate(String peerAddress) {
    long term = disk.term;
    int commitIndex = appliedIndex;
    InMemoryKeyValueStore snapshot =
        commitIndex - nextIndexes.get(peerAddress) > SNAPSHOT_LAG_ENTRIES
                && loop.nanoTime() - replyNanos.get(peerAddress) < HEARTBEAT_INTERVAL.toNanos()
            ? copyStore()
            : null;
    int previousIndex = nextIndexes.get(peerAddress) - 1;
    long previousTerm = getTerm(previousIndex);
    int lastIndex = snapshot != null ? getLastIndex() : Math.min(getLastIndex(), previousIndex + 8);
    List<Entry> entries = List.copyOf(disk.entries.subList(previousIndex + 1, lastIndex + 1));
    callPeer(
        peerAddress,
        peer -> {
          boolean accepted =
              peer.acceptEntries(address, term, previousIndex, previousTerm, entries);
          if (accepted) {
            peer.advanceTo(Math.min(commitIndex, lastIndex), snapshot);
          }
          return accepted;
        },
        accepted -> handleReply(peerAddress, accepted, accepted ? lastIndex + 1 : previousIndex));
  }

  private void handleReply(String peer, boolean accepted, int nextIndex) {
    replyNanos.put(peer, loop.nanoTime());
    if (!isLeader()
        || (accepted ? nextIndex <= nextIndexes.get(peer) : nextIndex >= nextIndexes.get(peer))) {
      return;
    }
    nextIndexes.put(peer, nextIndex);
    if (nextIndex <= getLastIndex()) {
      replicate(peer);
    }
    if (accepted) {
      recordMatch(peer, nextIndex - 1);
    }
  }

  private boolean acceptEntries(
      String leader, long term, int previousIndex, long previousTerm, List<Entry> entries) {
    observeTerm(term);
    if (term < disk.term) {
      return false;
    }
    leaderAddress = leader;
    resetTimeout();
    if (previousIndex > getLastIndex() || getTerm(previousIndex) != previousTerm) {
      return false;
    }
    int index = previousIndex;
    for (Entry entry : entries) {
      if (++index > getLastIndex() || getTerm(index) != entry.term()) {
        disk.entries.subList(index, disk.entries.size()).clear();
        disk.entries.add(entry);
      }
    }
    return true;
  }

  private void recordMatch(String member, int index) {
    matchIndexes.merge(member, index, Math::max);
    int[] sorted =
        group.getAddresses().stream()
            .mapToInt(voter -> matchIndexes.getOrDefault(voter, 0))
            .sorted()
            .toArray();
    int commitIndex = sorted[(sorted.length - 1) / 2];
    if (isLeader() && getTerm(commitIndex) == disk.term) {
      advanceTo(commitIndex, null);
    }
  }

  private void advanceTo(int commitIndex, InMemoryKeyValueStore snapshot) {
    if (snapshot != null && commitIndex > appliedIndex) {
      disk.store.installSnapshot(snapshot);
      appliedIndex = commitIndex;
      listener.onSnapshotInstalled();
    }
    while (appliedIndex < commitIndex) {
      Entry entry = disk.entries.get(++appliedIndex);
      if (entry.data() != null) {
        listener.applyEntry(appliedIndex, entry.data());
        group.checkDigest(appliedIndex, disk.store.getDigest());
      } else if (isLeader() && entry.term() == disk.term) {
        serving = true;
        listener.onLeadershipAcquired();
      }
    }
  }

  private void observeTerm(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.vote = null;
      stepDown();
    }
  }

  private void stepDown() {
    leaderAddress = "";
    resetTimeout();
    if (serving) {
      serving = false;
      listener.onLeadershipLost();
      List<CompletableFuture<Void>> pending = List.copyOf(confirmations);
      confirmations.clear();
      pending.forEach(confirmation -> confirmation.completeExceptionally(createNotLeaderError()));
    }
  }

  private InMemoryKeyValueStore copyStore() {
    InMemoryKeyValueStore copy = new InMemoryKeyValueStore();
    copy.installSnapshot(disk.store);
    return copy;
  }

  private void resetTimeout() {
    contactNanos = loop.nanoTime();
    timeoutNanos = loop.getRandom().nextLong(MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  private boolean isLeader() {
    return leaderAddress.equals(address);
  }

  private boolean isMajority(long memberCount) {
    return memberCount > (peers.size() + 1) / 2;
  }

  private int getLastIndex() {
    return disk.entries.size() - 1;
  }

  private long getTerm(int index) {
    return disk.entries.get(index).term();
  }

  private ChainFsException createNotLeaderError() {
    return new ChainFsException(ErrorCode.NOT_LEADER, address + " is not the confirmed leader");
  }
}
