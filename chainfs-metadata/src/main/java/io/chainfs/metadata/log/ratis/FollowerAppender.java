package io.chainfs.metadata.log.ratis;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.CheckpointReader;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.message.RaftMessage;
import io.chainfs.metadata.message.SnapshotChunk;
import io.chainfs.metadata.message.SnapshotChunkReply;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the leader's log to one follower, one batch at a time. Unlike the default appender of
 * Ratis, it loses no wake-up and does not count a follower with a slow sync as unreachable.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 8;
  private static final int MAX_PENDING_CHUNKS = 6;
  private static final long LOG_RETENTION_TIMEOUT_MILLIS = 30_000;
  private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(30);

  /** A larger request would delay the probes on a slow link, so it gets another connection. */
  private static final int MAX_SHARED_REQUEST_BYTES = 64 << 10;

  private final RaftTransport transport;
  private final OldMajorityBarrier barrier;
  private final Consumer<IOException> corruptionHandler;
  private final long term;
  private final long heartbeatIntervalMillis;
  private final Semaphore wakeUps = new Semaphore(0);
  private volatile boolean failing;
  private volatile long sendingSnapshotIndex;
  private volatile RaftMessage lastReply = RaftMessage.getDefaultInstance();
  private PeerClient transferClient;

  /** The follower's last reported {@code partial_request_count}. */
  private volatile long partialRequestCount;

  /** The last index that the follower has stored and Ratis was not told of, or 0. */
  private long unreportedIndex;

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leaderState,
      FollowerInfo follower,
      RaftTransport transport,
      OldMajorityBarrier barrier,
      Consumer<IOException> corruptionHandler) {
    super(division, leaderState, follower);
    this.transport = transport;
    transferClient = transport.createTransferClient();
    this.barrier = barrier;
    term = division.getInfo().getCurrentTerm();
    this.corruptionHandler = corruptionHandler;
    heartbeatIntervalMillis =
        division.properties().minRpcTimeoutMs() / HEARTBEATS_PER_ELECTION_TIMEOUT;
  }

  /** Returns the first index that the log must retain so that this follower can catch up. */
  long getRequiredIndex() {
    boolean unreachable =
        failing
            || getFollower().getLastRpcResponseTime().elapsedTimeMs()
                > LOG_RETENTION_TIMEOUT_MILLIS;
    return unreachable ? Long.MAX_VALUE : getFollower().getNextIndex() - 1;
  }

  /** Returns the index of the snapshot in transfer, or 0 if there is none. */
  long getSendingSnapshotIndex() {
    return sendingSnapshotIndex;
  }

  String getAddress() {
    return getFollower().getPeer().getAddress();
  }

  long getMatchIndex() {
    return getFollower().getMatchIndex();
  }

  /** Returns 0 for a follower of a release before 0.6.0. */
  long getAppliedIndex() {
    return lastReply.getAppliedIndex();
  }

  boolean hasApplyBacklog() {
    return lastReply.getApplyBacklog();
  }

  /** Returns whether the follower can connect to a majority, but not to this leader. */
  boolean isLeaderUnreachable() {
    return lastReply.getLeaderUnreachable();
  }

  boolean isResponsive() {
    return !failing
        && getFollower().getLastRpcResponseTime().elapsedTimeMs()
            < getServer().properties().minRpcTimeoutMs();
  }

  @Override
  public void notifyLogAppender() {
    wakeUps.release();
  }

  @Override
  public void run() throws InterruptedException, IOException {
    try {
      replicateLog();
    } finally {
      transferClient.close();
    }
  }

  private void replicateLog() throws InterruptedException, IOException {
    while (isRunning()) {
      try {
        SnapshotInfo snapshot = shouldInstallSnapshot();
        if (snapshot == null) {
          sendEntries();
        } else {
          sendingSnapshotIndex = snapshot.getIndex();
          try {
            sendSnapshot(((RatisSnapshot) snapshot).snapshot());
          } finally {
            sendingSnapshotIndex = 0;
          }
        }
        awaitEntriesOrHeartbeat();
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        handleFailure(e);
      }
    }
  }

  private void awaitEntriesOrHeartbeat() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(heartbeatIntervalMillis);
    do {
      wakeUps.drainPermits();
    } while (isRunning()
        && !hasAppendEntries()
        && wakeUps.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
  }

  private void handleFailure(IOException error) throws InterruptedException {
    if (error instanceof RaftLogIOException && error.getCause() instanceof ChecksumException) {
      corruptionHandler.accept(
          new CorruptStateException("the Raft log is corrupt: " + error.getMessage()));
    } else if (error instanceof CorruptStateException && isRunning()) {
      // The snapshot of a stopped appender may have been deleted.
      corruptionHandler.accept(error);
    }
    if (!failing) {
      LOGGER.warn("Replication to {} failed: {}", getAddress(), error.getMessage());
      failing = true;
    }
    // The abandoned requests must not compete with their repetition for the link.
    transferClient.close();
    transferClient = transport.createTransferClient();
    checkStagingProgress();
    wakeUps.drainPermits();
    Thread.sleep(heartbeatIntervalMillis);
  }

  /** Without this event, a busy leader never completes or abandons a membership change. */
  private void checkStagingProgress() {
    if (getLeaderState().isFollowerBootstrapping(getFollower())) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  private void sendEntries() throws IOException, InterruptedException {
    AppendEntriesRequestProto request = newAppendEntriesRequest(CallId.getAndIncrement(), failing);
    if (request == null) {
      request = newAppendEntriesRequest(CallId.getAndIncrement(), true);
    }
    FollowerInfo follower = getFollower();
    follower.updateLastRpcSendTime(request.getEntriesCount() == 0);
    RaftMessage message =
        request.getSerializedSize() > MAX_SHARED_REQUEST_BYTES
            ? awaitReply(
                transport.transferEntries(transferClient, request), RaftTransport.REQUEST_TIMEOUT)
            // The call's own timeout expires first, and replaces a silent connection.
            : awaitReply(
                transport.sendEntries(request), RaftTransport.REQUEST_TIMEOUT.multipliedBy(2));
    lastReply = message;
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(message.getPayload().toByteArray());
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (request.getEntriesCount() > 0) {
          unreportedIndex = reply.getMatchIndex();
          follower.updateNextIndex(reply.getMatchIndex() + 1);
        }
        if (unreportedIndex > 0 && barrier.tryPass(getFollowerId(), unreportedIndex)) {
          follower.updateMatchIndex(unreportedIndex);
          unreportedIndex = 0;
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        } else {
          checkStagingProgress();
        }
        follower.updateCommitIndex(reply.getFollowerCommit());
      }
      case INCONSISTENCY -> follower.setNextIndex(reply.getNextIndex());
      case NOT_LEADER -> throw reportRejection(reply.getTerm());
      default -> throw new IOException("unexpected append result " + reply.getResult());
    }
  }

  private void sendSnapshot(Snapshot snapshot) throws IOException, InterruptedException {
    // Fails before a file is read if the follower is down.
    Tasks.await(transport.queryTerm(getFollowerId()));
    CheckpointReader reader = snapshot.createReader();
    Queue<CompletableFuture<SnapshotChunkReply>> replies = new ArrayDeque<>();
    boolean installed = false;
    for (int chunkIndex = 0; !installed; chunkIndex++) {
      if (!isRunning()) {
        return;
      }
      getFollower().updateLastRpcSendTime(false);
      replies.add(
          transport.sendSnapshotChunk(
              transferClient, createChunk(snapshot, chunkIndex, reader.readChunk())));
      // The first chunk may be refused, and the last one installs.
      installed =
          awaitChunkReplies(replies, chunkIndex == 0 || !reader.hasNext() ? 0 : MAX_PENDING_CHUNKS);
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    getFollower().setAttemptedToInstallSnapshot();
  }

  private SnapshotChunk createChunk(Snapshot snapshot, int chunkIndex, ByteString data) {
    AppendEntriesRequestProto heartbeat =
        getLeaderState()
            .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement());
    SnapshotChunk.Builder chunk =
        SnapshotChunk.newBuilder()
            .setRecipientId(getFollowerId().toString())
            .setHeartbeat(ByteString.copyFrom(heartbeat.toByteArray()))
            .setSnapshotIndex(snapshot.getIndex())
            .setChunkIndex(chunkIndex)
            .setData(data);
    if (chunkIndex == 0) {
      chunk.setManifest(snapshot.manifest());
    }
    return chunk.build();
  }

  /** Returns whether the follower has the snapshot. */
  private boolean awaitChunkReplies(
      Queue<CompletableFuture<SnapshotChunkReply>> replies, int maxPendingCount)
      throws IOException, InterruptedException {
    while (replies.size() > maxPendingCount) {
      SnapshotChunkReply reply = awaitReply(replies.remove(), SNAPSHOT_CHUNK_TIMEOUT);
      if (reply.getRejected()) {
        throw reportRejection(reply.getTerm());
      }
      if (reply.getInstalled()) {
        return true;
      }
    }
    return false;
  }

  private IOException reportRejection(long followerTerm) {
    try {
      // The inherited method takes the server's lock, and deadlocks for 5 s with the step-down that
      // another appender has requested.
      getLeaderState().onFollowerTerm(getFollower(), followerTerm);
    } catch (IllegalStateException e) {
      LOGGER.debug("Term {} has already ended", term, e);
    }
    return new IOException("the follower rejected the request in term " + followerTerm);
  }

  /**
   * While the follower's disk or link delays the reply, its answers to probes show that it is
   * reachable. {@code silenceTimeout} restarts whenever they show that more of a request has
   * arrived.
   */
  private <R> R awaitReply(CompletableFuture<R> reply, Duration silenceTimeout)
      throws IOException, InterruptedException {
    CountDownLatch completed = new CountDownLatch(1);
    reply.whenComplete((result, error) -> completed.countDown());
    long observedCount = partialRequestCount;
    // Counted in polls, so a pause of this process adds none.
    long silenceMillis = 0;
    while (!completed.await(heartbeatIntervalMillis, TimeUnit.MILLISECONDS)) {
      long currentCount = partialRequestCount;
      silenceMillis = currentCount == observedCount ? silenceMillis + heartbeatIntervalMillis : 0;
      observedCount = currentCount;
      if (silenceMillis >= silenceTimeout.toMillis()) {
        throw new ChainFsException(
            ErrorCode.TIMEOUT,
            "the follower neither received nor answered the request for " + silenceMillis + " ms");
      }
      transport
          .queryTerm(getFollowerId())
          .thenAccept(
              answer -> {
                if (answer.getTerm() <= term) {
                  getFollower().updateLastRpcResponseTime();
                  partialRequestCount = answer.getPartialRequestCount();
                }
              });
    }
    R payload = Tasks.await(reply);
    getFollower().updateLastRpcResponseTime();
    failing = false;
    return payload;
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
