package io.chainfs.metadata.log.ratis;

import com.google.protobuf.UnsafeByteOperations;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.directory.CopyMarker;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.log.snapshot.SnapshotReceiver;
import io.chainfs.metadata.message.RaftMessage;
import io.chainfs.metadata.message.SnapshotChunk;
import io.chainfs.metadata.message.SnapshotChunkReply;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.util.function.CheckedSupplier;

/** Passes peers' requests to Ratis, and makes each reply durable. Handles one request at a time. */
public final class PeerRequestHandler {
  /** A leader whose request takes longer to arrive is replaced if a majority waits for it. */
  private static final long MAX_ARRIVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RaftNode node;
  private final SnapshotReceiver snapshotReceiver;
  private final Consumer<Throwable> fatalErrorHandler;
  private long lastLeaderTerm;
  private long lastCallId;
  private volatile boolean appending;
  private volatile long lastAppendNanos = System.nanoTime();

  /** Like {@link #lastAppendNanos}, but includes the parts of a request that is still arriving. */
  private volatile long lastContactNanos = lastAppendNanos;

  PeerRequestHandler(RaftNode node, Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    this.node = node;
    snapshotReceiver = new SnapshotReceiver(node.getSnapshots());
  }

  public RaftMessage requestVote(RaftMessage message) throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.parseFrom(message.getPayload().toByteArray());
    node.getGate().checkCandidate(request);
    node.getElections().checkPreVote(request);
    boolean leaderActive = getSilenceNanos() < node.getElectionTimeoutNanos();
    RequestVoteReplyProto reply =
        callRatis(() -> node.getElectionControl().requestVote(request, leaderActive));
    if (!request.getPreVote()) {
      node.recordAcknowledgment(reply.getTerm(), 0);
    }
    return createReply(reply.toByteArray());
  }

  /** Thread-safe. */
  boolean isAppending() {
    return appending;
  }

  /**
   * Counts a part of a request as a heartbeat, which the leader sends only after it. Thread-safe.
   */
  public void recordPartialRequest() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastAppendNanos < MAX_ARRIVAL_NANOS) {
      lastContactNanos = nowNanos;
      node.getElectionControl().resetElectionTimer();
    }
  }

  /** Returns the time since a leader's request last arrived or was handled. Thread-safe. */
  long getSilenceNanos() {
    return appending ? 0 : System.nanoTime() - lastContactNanos;
  }

  /** A follower's log derives from its leader's, so it adopts that leader's {@link CopyMarker}. */
  public RaftMessage appendEntries(RaftMessage message) throws IOException {
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.parseFrom(message.getPayload().toByteArray());
    CopyMarker marker = node.getCopyMarker();
    if (message.getFromCopy() && request.getLeaderTerm() >= node.getWitnessedTerm()) {
      marker.setCopy(true);
      marker.store();
    }
    AppendEntriesReplyProto reply = appendEntries(request);
    if (!message.getFromCopy()
        && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && node.hasCaughtUp(request.getLeaderTerm(), getLeaderCommitIndex(request))) {
      marker.setCopy(false);
    }
    return node.describeFollower(createReply(reply.toByteArray()).toBuilder()).build();
  }

  private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    appending = true;
    try {
      return appendDurably(request);
    } finally {
      lastAppendNanos = System.nanoTime();
      lastContactNanos = lastAppendNanos;
      appending = false;
    }
  }

  private AppendEntriesReplyProto appendDurably(AppendEntriesRequestProto request)
      throws IOException {
    node.getGate().checkLeader(request.getLeaderTerm());
    checkOrder(request.getLeaderTerm(), request.getServerRequest().getCallId());
    AppendEntriesReplyProto reply = callRatis(() -> node.getServer().appendEntries(request));
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      node.recordLeaderCommit(
          new LogPosition(request.getLeaderTerm(), getLeaderCommitIndex(request)));
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      if (request.getEntriesCount() > 0) {
        node.getElectionControl().registerConfigurations(request.getEntries(0).getIndex());
      }
      node.recordAcknowledgment(request.getLeaderTerm(), reply.getMatchIndex());
    }
    return reply;
  }

  /** A chunk has no effect unless Ratis accepts its heartbeat as one of the current leader. */
  public SnapshotChunkReply receiveSnapshotChunk(SnapshotChunk chunk) throws IOException {
    AppendEntriesReplyProto heartbeatReply =
        appendEntries(AppendEntriesRequestProto.parseFrom(chunk.getHeartbeat().toByteArray()));
    SnapshotChunkReply.Builder reply =
        SnapshotChunkReply.newBuilder().setTerm(heartbeatReply.getTerm());
    if (heartbeatReply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      return reply.setRejected(true).build();
    }
    if (chunk.getSnapshotIndex() <= node.getCommittedIndex()) {
      return reply.setInstalled(true).build();
    }
    Snapshot snapshot;
    try {
      snapshot = snapshotReceiver.receiveChunk(chunk);
    } catch (ChainFsException | CorruptStateException transferError) {
      throw transferError;
    } catch (IOException diskError) {
      fatalErrorHandler.accept(diskError);
      throw diskError;
    }
    if (snapshot != null) {
      node.installSnapshot(snapshot);
    }
    return reply.setInstalled(snapshot != null).build();
  }

  public RaftMessage startElection(RaftMessage message) throws IOException {
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.parseFrom(message.getPayload().toByteArray());
    node.getGate().checkLeader(request.getLeaderLastEntry().getTerm());
    return createReply(callRatis(() -> node.getElections().acceptTransfer(request)).toByteArray());
  }

  /** Ratis limits {@code leaderCommit} to the request's last entry. */
  private static long getLeaderCommitIndex(AppendEntriesRequestProto request) {
    return request.getCommitInfosList().stream()
        .filter(
            info -> info.getServer().getId().equals(request.getServerRequest().getRequestorId()))
        .mapToLong(CommitInfoProto::getCommitIndex)
        .reduce(request.getLeaderCommit(), Math::max);
  }

  private static <R> R callRatis(CheckedSupplier<R, IOException> call) throws IOException {
    try {
      return call.get();
    } catch (ServerNotReadyException e) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "the Raft server is not running", e);
    }
  }

  private RaftMessage createReply(byte[] payload) {
    return RaftMessage.newBuilder()
        .setPayload(UnsafeByteOperations.unsafeWrap(payload))
        .setFromCopy(node.getCopyMarker().isCopy())
        .build();
  }

  /**
   * Ratis assumes that a leader's requests arrive in order. A late one makes it discard the
   * configurations of later entries, although it keeps those entries.
   */
  private void checkOrder(long leaderTerm, long callId) throws ChainFsException {
    if (leaderTerm == lastLeaderTerm && callId <= lastCallId) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "callId=" + callId + " arrived after callId=" + lastCallId);
    }
    if (leaderTerm >= lastLeaderTerm) {
      lastLeaderTerm = leaderTerm;
      lastCallId = callId;
    }
  }
}
