package io.chainfs.metadata.log.ratis;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ElectionControl;
import org.apache.ratis.server.impl.ElectionRound;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs every election of one Ratis server, on its own thread so that no snapshot delays it. Ratis
 * only makes a follower a candidate when its timer expires. The monitor of {@code division} is the
 * server's lock. Thread-safe.
 */
final class ElectionRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionRunner.class);
  private static final long POLL_INTERVAL_MILLIS = 20;

  /** Lets the members of the newest configuration stand for election first. */
  private static final int OUTSIDER_DELAY_ELECTION_TIMEOUTS = 4;

  /**
   * A member requests votes only after syncing its own, and all members that start in that time
   * vote for themselves. After a failed vote, a member therefore waits this many such times for
   * each voter with a lower ID. Random timeouts alone separate no candidates whose syncs take
   * longer.
   */
  private static final int BACKOFF_SYNC_TIMES = 3;

  /** A longer sync was a stall, which predicts no later one. */
  private static final long MAX_BACKOFF_SYNC_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final RaftNode node;
  private final RaftServer.Division division;
  private final ElectionControl control;
  private final RaftTransport transport;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Semaphore wakeups = new Semaphore(0);
  private @Nullable CompletableFuture<Void> threadEnded;
  private volatile boolean closed;
  private volatile @Nullable VoteCount currentCount;

  /** A vote whose term a transfer has raised. Guarded by the server's lock. */
  private @Nullable ElectionRound transferredVote;

  // Confined to the election thread.
  private long requestNanos;
  private long lostVoteNanos = System.nanoTime();
  private long backoffNanos;

  /** The server must not have been started. */
  ElectionRunner(
      RaftNode node,
      RaftServer.Division division,
      RaftTransport transport,
      Consumer<Throwable> fatalErrorHandler) {
    this.node = node;
    this.division = division;
    this.transport = transport;
    this.fatalErrorHandler = fatalErrorHandler;
    control = new ElectionControl(division);
    control.disableRatisElections();
  }

  /** Does nothing after the first call. */
  synchronized void start() {
    if (threadEnded == null) {
      threadEnded =
          CompletableFuture.runAsync(
              this::runUntilClosed, task -> new Thread(task, "raft-election").start());
    }
  }

  /** Waits for the thread, which must not write the vote file of the next server. */
  @Override
  public synchronized void close() {
    closed = true;
    wakeups.release();
    if (threadEnded != null) {
      threadEnded.join();
    }
  }

  /** Skips the pre-vote, and raises the term before a heartbeat can end the candidacy. */
  StartLeaderElectionReplyProto acceptTransfer(StartLeaderElectionRequestProto request)
      throws IOException {
    synchronized (division) {
      StartLeaderElectionReplyProto reply = division.getRaftServer().startLeaderElection(request);
      if (reply.getServerReply().getSuccess() && node.isInNewestConfiguration()) {
        control.updateConfiguration(node.getRequestHandler()::isAppending);
        transferredVote = ElectionRound.startVote(division);
        wakeups.release();
      }
      return reply;
    }
  }

  /** The timer of a voter expires while its disk delays its vote, and it would raise the term. */
  void checkPreVote(RequestVoteRequestProto request) throws ChainFsException {
    VoteCount count = currentCount;
    if (request.getPreVote()
        && count != null
        && count.expectsVoteOf(RaftPeerId.valueOf(request.getServerRequest().getRequestorId()))) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "this member is a candidate and waits for delayed votes");
    }
  }

  private void runUntilClosed() {
    try {
      while (!closed) {
        control.updateConfiguration(node.getRequestHandler()::isAppending);
        control.checkConfiguration(
            ((RaftStateMachine) division.getStateMachine()).getAppliedConfigurationIndex(),
            node.getRequestHandler()::isAppending);
        control.startElectionTimer();
        control.storeVote();
        if (division.getInfo().isCandidate()) {
          runElection();
        }
        awaitWakeup();
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      // MemberLifecycle restarts or reports a server that has stopped itself.
      if (division.getInfo().isAlive()) {
        fatalErrorHandler.accept(e);
      }
    }
  }

  private void runElection() throws IOException, InterruptedException {
    ElectionRound round = startFirstRound();
    if (round == null || !collectVotes(round)) {
      return;
    }
    if (round.isPreVote()) {
      long startNanos = System.nanoTime();
      synchronized (division) {
        if (!round.isActive() || node.getRequestHandler().isAppending()) {
          return;
        }
        round = ElectionRound.startVote(division);
      }
      if (!collectVotes(round)) {
        long syncNanos = Math.min(requestNanos - startNanos, MAX_BACKOFF_SYNC_NANOS);
        lostVoteNanos = System.nanoTime();
        backoffNanos = countLowerVoters(round) * BACKOFF_SYNC_TIMES * syncNanos;
        return;
      }
    }
    round.becomeLeader();
  }

  private static long countLowerVoters(ElectionRound round) {
    String ownId = round.getCandidateId().toString();
    return round.createRequests().stream()
        .map(request -> request.getServerRequest().getReplyId().toStringUtf8())
        .filter(voterId -> voterId.compareTo(ownId) < 0)
        .count();
  }

  private @Nullable ElectionRound startFirstRound() throws IOException {
    synchronized (division) {
      ElectionRound vote = transferredVote;
      transferredVote = null;
      if (vote != null && vote.isActive()) {
        return vote;
      }
      control.updateConfiguration(node.getRequestHandler()::isAppending);
      // Until an append has ended, the configuration can be older than the log's.
      return division.getInfo().isAlive()
              && division.getInfo().isCandidate()
              && !node.getRequestHandler().isAppending()
              && isEligible()
              && !isBackingOff()
          ? ElectionRound.startPreVote(division)
          : null;
    }
  }

  /** A leader's request since the lost vote ends the backoff. */
  private boolean isBackingOff() {
    long elapsedNanos = System.nanoTime() - lostVoteNanos;
    return elapsedNanos < backoffNanos
        && node.getRequestHandler().getSilenceNanos() >= elapsedNanos;
  }

  /** The others may need a leaving member as their leader, because its log is the longest. */
  private boolean isEligible() {
    return node.isInNewestConfiguration()
        || (control.isConfigurationChanging()
            && node.getRequestHandler().getSilenceNanos()
                >= OUTSIDER_DELAY_ELECTION_TIMEOUTS * node.getElectionTimeoutNanos());
  }

  /** Returns whether a majority has granted its votes. */
  private boolean collectVotes(ElectionRound round) throws IOException, InterruptedException {
    VoteCount count =
        new VoteCount(
            round, transport, node.getCopyMarker().isCopy(), node.getElectionTimeoutNanos());
    currentCount = count;
    try {
      if (!round.isPreVote()) {
        node.recordAcknowledgment(round.getTerm(), 0);
      }
      requestNanos = System.nanoTime();
      count.sendRequests(wakeups::release);
      long deadlineNanos = System.nanoTime() + control.getRandomElectionTimeoutNanos();
      VoteCount.Outcome outcome = count.countVotes(false);
      while (outcome == VoteCount.Outcome.PENDING && !closed) {
        awaitWakeup();
        outcome = count.countVotes(System.nanoTime() - deadlineNanos >= 0);
      }
      if (!round.isPreVote()) {
        LOG.info("Election of term {}: {}", round.getTerm(), outcome);
      }
      if (outcome == VoteCount.Outcome.LOST) {
        round.becomeFollower(count.getReplyTerm());
      }
      boolean withCopy = outcome == VoteCount.Outcome.WON_WITH_COPY;
      boolean won = withCopy || outcome == VoteCount.Outcome.WON;
      if (won && !round.isPreVote()) {
        // Only a majority that has lost nothing proves that the winner has every committed entry.
        node.getCopyMarker().setCopy(withCopy);
        node.getCopyMarker().store();
      }
      return won;
    } finally {
      currentCount = null;
    }
  }

  private void awaitWakeup() throws InterruptedException {
    if (wakeups.tryAcquire(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
      wakeups.drainPermits();
    }
  }
}
