package io.chainfs.storage.standby;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.FollowReplicaResponse.State;
import io.chainfs.protocol.message.ReadBatchRequest;
import io.chainfs.protocol.message.ReadBatchResponse;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.active.ActiveReplica;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.copy.ReplicaCopy;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcReply;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Extends one standby replica to the visible length of its block's members, in rounds. A round
 * makes one call, and copies a paced step if the replica is more than a batch behind. Nothing waits
 * for it. See journal/standby-replica.md.
 */
final class StandbyFollower implements ActiveReplica.Appender {
  /** Decides whether the node can afford a round. */
  interface Admission {
    /** Returns false to skip the round, and throws to stop the follower. */
    boolean admitRound(Replica replica) throws ChainFsException;
  }

  /**
   * What all followers of a shard share.
   *
   * @param cancelListener is told when a stream, a deletion or a failure has taken the replica
   */
  record Context(
      Network network,
      RpcClient rpc,
      ReplicaCopier copier,
      StandbyPacer pacer,
      Admission admission,
      Counter batchBytes,
      Consumer<StandbyFollower> cancelListener) {}

  /** A member reads this much on its event loop, and a promotion copies it in one small read. */
  private static final int TARGET_BATCH_BYTES = 56 << 10;

  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int LARGE_STEP_BYTES = 1 << 20;

  /** A shorter backlog goes to the journal, which needs neither a file nor a sync of its own. */
  private static final int MAX_LOGGED_BACKLOG_BYTES = 4 << 20;

  /** A standby that has yielded stays ready while a promotion would copy at most this much. */
  private static final int MAX_READY_LAG_BYTES = 1 << 20;

  /** Three rounds visit all members before an idle connection closes. */
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(1100).toNanos();

  /** Otherwise slow rounds would each open a connection, which adds to the load that slows them. */
  private static final Duration IDLE_EXTENSION = Duration.ofSeconds(12);

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** For this long after catching up, a standby is ready. After as long of errors, it stops. */
  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(5);

  private final Context context;
  private final EventLoop loop;
  private final Replica replica;
  private final List<CompletableFuture<FollowReplicaResponse>> waiters = new ArrayList<>();
  private FollowReplicaRequest request;
  private List<ReplicaLocation> members;
  private State state = State.COPYING;
  private @Nullable ReplicaCopy copy;
  private boolean stopped;

  /** Whether the latest response to the leader was READY. */
  private boolean reportedReady;

  /** The members with which this standby has caught up, until that is all of them. */
  private int visitedCount;

  private long roundStartNanos;
  private long successNanos;
  private long caughtUpNanos;

  /** The bytes that the previous round has left. */
  private long lagBytes;

  // The members' length in the latest response, its time, and its growth before that.
  private boolean responded;
  private long memberLength;
  private long memberLengthNanos;
  private double growthBytesPerNano;

  /** Whether the backlog is being copied to the replica's file, whose volume paces the writes. */
  private boolean unlogged;

  private long submitNanos;

  /** The bytes for which the pacer has charged the running round. */
  private int chargedBytes;

  StandbyFollower(Context context, Replica replica, FollowReplicaRequest request) {
    this.context = context;
    this.replica = replica;
    this.request = request;
    loop = context.network().getEventLoop();
    members = new ArrayList<>(request.getSourcesList());
    successNanos = loop.nanoTime();
    caughtUpNanos = successNanos;
    loop.execute(this::submitRound);
  }

  Replica getReplica() {
    return replica;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Returns whether the leader wrongly takes this standby for ready. */
  boolean isLagging() {
    return reportedReady && !isReady();
  }

  private boolean isReady() {
    return !stopped
        && state == State.READY
        && (loop.nanoTime() - caughtUpNanos < LAG_TIMEOUT.toNanos()
            || estimateMissingBytes() <= MAX_READY_LAG_BYTES);
  }

  private long estimateMissingBytes() {
    long growthBytes = (long) (growthBytesPerNano * (double) (loop.nanoTime() - memberLengthNanos));
    return Math.max(0, memberLength + growthBytes - replica.getLength());
  }

  /** Adopts the request's members unless it is outdated, and completes with its response. */
  CompletableFuture<FollowReplicaResponse> awaitReadiness(
      FollowReplicaRequest newRequest, Duration timeout) {
    if (newRequest.getStamp() >= request.getStamp()) {
      if (!newRequest.getSourcesList().equals(request.getSourcesList())) {
        members = new ArrayList<>(newRequest.getSourcesList());
      }
      request = newRequest;
    }
    reportedReady = isReady();
    if (reportedReady) {
      return CompletableFuture.completedFuture(createResponse(State.READY));
    }
    CompletableFuture<FollowReplicaResponse> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    EventLoop.Timer timer =
        loop.schedule(
            timeout,
            () -> {
              waiter.complete(createResponse(State.COPYING));
              waiters.removeIf(CompletableFuture::isDone);
            });
    return waiter.whenComplete((response, error) -> timer.cancel());
  }

  @Override
  public void cancel(ChainFsException cause) {
    stop(cause);
    context.cancelListener().accept(this);
  }

  void stop(ChainFsException cause) {
    stopped = true;
    if (copy != null) {
      copy.cancel(cause);
    }
    takeWaiters().forEach(waiter -> waiter.completeExceptionally(cause));
  }

  private void submitRound() {
    submitNanos = loop.nanoTime();
    context.pacer().submitRound(this::startRound);
  }

  /** Returns the bytes that the round is expected to log. */
  private int startRound() {
    if (stopped) {
      return 0;
    }
    roundStartNanos = loop.nanoTime();
    successNanos += roundStartNanos - submitNanos;
    try {
      if (!context.admission().admitRound(replica)) {
        successNanos = roundStartNanos;
        loop.schedule(RETRY_DELAY, this::submitRound);
        return 0;
      }
    } catch (ChainFsException e) {
      stop(e);
      return 0;
    }
    chargedBytes = unlogged ? 0 : (int) Math.min(MAX_BATCH_BYTES, estimateMissingBytes());
    readBatch();
    return chargedBytes;
  }

  private void readBatch() {
    ReplicaLocation member = members.get(0);
    ReadBatchRequest read =
        ReadBatchRequest.newBuilder()
            .setBlockId(replica.getBlockId())
            .setReplicaId(member.getReplicaId())
            .setStamp(request.getStamp())
            .setOffset(replica.getLength())
            .setMaxLength(MAX_BATCH_BYTES)
            .setStandby(request.getReplica())
            .build();
    context.network().getHostCache().recordHint(member);
    String address = Shards.getShardAddress(member, replica.getBlockId());
    context
        .rpc()
        .callWithAttachment(
            address, TrafficClass.LOW_LATENCY, StorageMethods.READ_BATCH, read, CALL_TIMEOUT)
        .whenComplete(
            loop.guardCallback(
                (reply, error) -> {
                  if (error == null) {
                    handleReply(read, reply);
                  } else {
                    handleError(ChainFsException.from(error));
                  }
                }));
    context.rpc().setIdleExtension(address, IDLE_EXTENSION);
  }

  private void handleReply(ReadBatchRequest read, RpcReply<ReadBatchResponse> reply) {
    ReadBatchResponse response = reply.message();
    try {
      if (stopped) {
        return;
      }
      if (response.getSealed()) {
        stop(
            new ChainFsException(
                ErrorCode.STALE_STAMP, "blockId=" + read.getBlockId() + " is sealed"));
      } else if (response.getBulk()) {
        stopped = true;
        respond(State.BULK);
      } else {
        recordMemberLength(response.getVisibleLength());
        extendReplica(read, response, reply.attachment())
            .thenCompose(appended -> replica.sync())
            .whenComplete(
                loop.guardCallback(
                    (synced, error) -> {
                      if (error != null) {
                        handleError(ChainFsException.from(error));
                      } else if (!stopped) {
                        finishRound();
                      }
                    }));
      }
    } catch (ChainFsException e) {
      handleError(e);
    } finally {
      reply.attachment().release();
    }
  }

  private void recordMemberLength(long length) {
    long nowNanos = loop.nanoTime();
    if (responded) {
      growthBytesPerNano =
          (double) Math.max(0, length - memberLength) / Math.max(1, nowNanos - memberLengthNanos);
    }
    responded = true;
    memberLength = length;
    memberLengthNanos = nowNanos;
  }

  private CompletableFuture<Void> extendReplica(
      ReadBatchRequest read, ReadBatchResponse response, ByteBuf attachment)
      throws ChainFsException {
    long offset = read.getOffset();
    long missingBytes = response.getVisibleLength() - offset;
    unlogged =
        missingBytes > (unlogged ? MAX_BATCH_BYTES : MAX_LOGGED_BACKLOG_BYTES)
            && replica.acceptsUnloggedAppend();
    int stepBytes = unlogged || context.pacer().isUnlimited() ? LARGE_STEP_BYTES : MAX_BATCH_BYTES;
    long length =
        missingBytes > stepBytes
            ? (offset / stepBytes + 1) * stepBytes
            : response.getVisibleLength();
    settleCharge(unlogged ? 0 : Math.max(0, length - offset));
    if (missingBytes > MAX_BATCH_BYTES) {
      copy =
          context
              .copier()
              .copyForStandby(
                  new ReplicaCopy.Task(replica, List.copyOf(members), read.getStamp(), length),
                  !unlogged);
      return copy.getResult();
    }
    if (missingBytes > 0) {
      ReadReplicaRequest range =
          ReadReplicaRequest.newBuilder()
              .setBlockId(read.getBlockId())
              .setReplicaId(read.getReplicaId())
              .setOffset(offset)
              .setLength((int) missingBytes)
              .build();
      ByteBuf data = Checksums.verifyRead(range, response.getChunks(), attachment);
      replica.append(data, data.readerIndex(), data.readableBytes(), /* unlogged= */ false);
      context.batchBytes().increment((double) missingBytes);
    }
    return CompletableFuture.completedFuture(null);
  }

  private void settleCharge(long loggedBytes) {
    context.pacer().chargeBytes(loggedBytes - chargedBytes);
    chargedBytes = 0;
  }

  private void finishRound() {
    copy = null;
    replica.evictDurableBytes();
    long previousLagBytes = lagBytes;
    lagBytes = Math.max(0, memberLength - replica.getLength());
    long nowNanos = loop.nanoTime();
    long intervalNanos;
    if (lagBytes > 0) {
      // The pace applies to the backlog alone, so a log that grows faster is caught too.
      state = lagBytes > MAX_READY_LAG_BYTES ? State.COPYING : state;
      intervalNanos =
          (previousLagBytes - lagBytes) * 1_000_000_000L / request.getCopyBytesPerSecond();
    } else {
      boolean growthKnown = state == State.READY && visitedCount == members.size();
      visitedCount = Math.min(visitedCount + 1, members.size());
      // A member opens its link to the standby at the first read, so the first rotation is quick.
      intervalNanos =
          visitedCount < members.size()
              ? 0
              : growthKnown ? computeIntervalNanos() : RETRY_DELAY.toNanos();
      caughtUpNanos = nowNanos;
      // The rotation spreads the load, and keeps a connection to each source of a promotion. A new
      // standby copies from the head, because later members may be former standbys without a cache.
      Collections.rotate(members, -1);
      respond(State.READY);
    }
    successNanos = nowNanos;
    loop.schedule(
        Duration.ofNanos(Math.max(0, roundStartNanos + intervalNanos - nowNanos)),
        this::submitRound);
  }

  /** Randomized, so that the standbys of a node do not append at the same moment. */
  private long computeIntervalNanos() {
    long targetNanos = (long) (TARGET_BATCH_BYTES / growthBytesPerNano);
    long boundedNanos = Math.max(MIN_INTERVAL_NANOS, Math.min(MAX_INTERVAL_NANOS, targetNanos));
    return boundedNanos / 100 * loop.getRandom().nextInt(90, 105);
  }

  private void handleError(ChainFsException error) {
    if (stopped) {
      return;
    }
    settleCharge(0);
    Collections.rotate(members, -1);
    if (loop.nanoTime() - successNanos >= LAG_TIMEOUT.toNanos()) {
      stop(error);
    } else {
      loop.schedule(RETRY_DELAY, this::submitRound);
    }
  }

  private void respond(State newState) {
    state = newState;
    reportedReady |= newState == State.READY && !waiters.isEmpty();
    takeWaiters().forEach(waiter -> waiter.complete(createResponse(newState)));
  }

  private List<CompletableFuture<FollowReplicaResponse>> takeWaiters() {
    List<CompletableFuture<FollowReplicaResponse>> taken = List.copyOf(waiters);
    waiters.clear();
    return taken;
  }

  private FollowReplicaResponse createResponse(State responseState) {
    return FollowReplicaResponse.newBuilder()
        .setState(responseState)
        .setDurableLength(replica.getDurableLength())
        .build();
  }
}
