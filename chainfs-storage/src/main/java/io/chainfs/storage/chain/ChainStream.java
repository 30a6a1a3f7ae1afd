package io.chainfs.storage.chain;

import static io.chainfs.storage.invariant.Invariants.requireAtMost;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.MemberTimings;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.active.ActiveReplica;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's part of a stream: it forwards each packet while it is written, acks the prefix that
 * is both durable here and acked downstream, and grants the least credit of itself and downstream.
 */
final class ChainStream implements ChainLink.StreamListener, ActiveReplica.Appender {
  /** The services that all streams of a shard share. */
  record Context(
      EventLoop loop,
      ReplicaTable replicas,
      ChainLinkPool links,
      FlowControl flowControl,
      StreamTicker ticker,
      TrafficStatistics statistics,
      SpaceReserve spaceReserve,
      Consumer<ChainStream> endListener) {}

  private static final int MAX_TICKS_PER_REPORT = 20;

  private final Context context;
  private final ActiveReplica active;
  private final StreamAppender appender;
  private final FlushTimer flushTimer = new FlushTimer();
  private final long stamp;
  private final long capacity;
  private final long resendLength;
  private final Pipeline pipeline;
  private final int memberIndex;
  private final boolean forwarding;
  private final ReplicatedLength replicatedLength;
  private final StandbyLink standbyLink;
  private UpstreamLink upstream;
  private @Nullable ChainLink downstream;
  private Runnable standbyRelease = () -> {};
  private CreditWindow window;
  private boolean bulk;
  private boolean unflushed;
  private boolean keepalive;
  private boolean ended;

  /** Whether the store delays this stream's new replica. It then gets no ack and no credit. */
  private boolean replicaDelayed;

  private long ackedLength = AckFrames.NOT_ACKED;
  private long windowStart;
  private long sendLimit;
  private long highestSendLimit;
  private int leavingMemberMask;
  private boolean ackQueued;
  private boolean ticking;
  private int stalledTickCount;
  private boolean silenceReported;
  private boolean creditWithheld;
  private long creditWaitStartNanos;

  // The latest ack from downstream.
  private long downstreamAckedLength;
  private long downstreamSendLimit;
  private int downstreamFlags;
  private long downstreamTimings;
  private long creditExhaustedNanos;

  ChainStream(Context context, OpenStream request, ActiveReplica active, UpstreamLink upstream) {
    this.context = context;
    this.upstream = upstream;
    this.active = active;
    pipeline = request.getPipeline();
    stamp = pipeline.getStamp();
    capacity = pipeline.getCapacity();
    resendLength = request.getResendLength();

    memberIndex = request.getMemberIndex();
    forwarding = !request.getFanOut() && memberIndex + 1 < pipeline.getMembersCount();
    replicatedLength = new ReplicatedLength(request, active);
    standbyLink = new StandbyLink(context.loop(), context.links(), request);
    window = context.flowControl().createWindow(request, this::onAdmitted);
    windowStart = request.getStartLength();
    sendLimit = windowStart + Limits.INITIAL_CREDIT_BYTES;
    highestSendLimit = sendLimit;
    downstreamAckedLength = forwarding ? AckFrames.NOT_ACKED : Long.MAX_VALUE;
    downstreamSendLimit = forwarding ? highestSendLimit : Long.MAX_VALUE;
    appender = new StreamAppender(context.loop(), active.getReplica(), windowStart, this);
  }

  void start(OpenStream request, ReplicaCopier copier) {
    active.setAppender(this);
    attachLinks(request);
    if (pipeline.getCommittedStamp() == 0) {
      requestReplicaAdmission(request.getClientId());
    }
    appender.start(request.getPipeline(), copier);
  }

  /** Only a block's first pipeline waits for this, so a chain change never does. */
  private void requestReplicaAdmission(long clientId) {
    CompletableFuture<Void> admission =
        active
            .getReplica()
            .requestAdmission(unflushed ? OptionalLong.empty() : OptionalLong.of(clientId));
    if (!admission.isDone()) {
      replicaDelayed = true;
      requestAck();
      admission.whenComplete(context.loop().guardCallback((unused, error) -> endReplicaDelay()));
    }
  }

  private void endReplicaDelay() {
    replicaDelayed = false;
    if (!ended) {
      requestAck();
      updateAckedLength();
    }
  }

  /**
   * A new block that a member gives no credit waits for data disks. Its early bytes must not make
   * the logs' budget or the flush latency look overloaded.
   */
  private void discountDelayedBytes() {
    if (ackedLength == AckFrames.NOT_ACKED
        && pipeline.getCommittedStamp() == 0
        && (replicaDelayed || downstreamSendLimit == 0)) {
      window.discountUnackedBytes();
      flushTimer.cancelSample();
    }
  }

  /** Returns whether {@code request} comes from this stream's sender, at the stream's offset. */
  boolean canResume(OpenStream request, UpstreamLink newUpstream) {
    return newUpstream.getPeer().name().equals(upstream.getPeer().name())
        && newUpstream.getPeer().role() == upstream.getPeer().role()
        && request.getPipeline().equals(pipeline)
        && request.getMemberIndex() == memberIndex
        && request.getStartLength() == appender.getReceivedLength();
  }

  /** Moves the stream to the connections and the budget of another class. */
  void resume(OpenStream request, UpstreamLink newUpstream) {
    upstream.sendAcks();
    upstream.removeStream(this);
    if (downstream != null) {
      downstream.detachStream(stamp);
    }
    upstream = newUpstream;
    window.release();
    window = context.flowControl().createWindow(request, this::onAdmitted);
    attachLinks(request);
    requestAck();
  }

  /** Handles a packet whose checksum has been verified. */
  void onPacket(ByteBuf frame) {

    int flags = ChainFrames.getFlags(frame);
    if ((flags & ChainFrames.ABORT) != 0) {
      abort();
      return;
    }
    if ((flags & ChainFrames.REPLICATED) != 0) {
      replicatedLength.raiseLength(Math.min(ChainFrames.getOffset(frame), ackedLength));
      replicatedLength.forwardLength(downstream, downstreamFlags);
      return;
    }
    int payloadBytes = ChainFrames.getPayloadBytes(frame);
    try {
      checkPacketRange(ChainFrames.getOffset(frame), payloadBytes);
      if ((flags & ChainFrames.SEAL) != 0) {
        sealReplica();
        return;
      }
      boolean flush = (flags & ChainFrames.FLUSH) != 0;
      if (payloadBytes == 0
          && (!flush || appender.getSyncLength() == appender.getReceivedLength())) {
        return; // Credit does not limit empty packets, so one without effect is not forwarded.
      }
      if (bulk
          && unflushed
          && appender.getReceivedLength() + payloadBytes > active.getReplica().getLength()) {
        context.spaceReserve().checkBatchWrite();
      }
      if (downstream != null) {
        downstream.forwardPacket(frame);
      }
      appender.appendPacket(frame, flush, bulk);
    } catch (ChainFsException e) {
      cancel(e);
      return;
    }

    context.statistics().recordPacket(payloadBytes);
    if (memberIndex == 0 && !bulk && !flushTimer.isRunning() && getUnackedBytes() > 0) {
      flushTimer.startSample(appender.getReceivedLength(), context.loop().nanoTime());
    }
    if (appender.getReceivedLength() >= sendLimit) {
      flushTimer.recordExhaustedCredit();
      creditExhaustedNanos = context.loop().nanoTime();
    }
    window.recordBacklog(ChainFrames.decodeBacklogBytes(flags));
    window.recordReceipt(appender.getReceivedLength());
    discountDelayedBytes();
    startTicking();
  }

  @Override
  public void onAck(long length, long limit, int flags, long timings) {
    // Without new bytes, the ack reports credit or a stall, which the writer must learn at once.
    // A change of credit above this member's own limit has no effect upstream.
    boolean unusedCredit =
        limit != downstreamSendLimit
            && Math.min(limit, downstreamSendLimit) >= window.getSendLimit();
    if ((length == downstreamAckedLength && !unusedCredit) || flags != downstreamFlags) {
      reportStatus();
    }
    downstreamAckedLength = length;
    downstreamSendLimit = limit;
    downstreamFlags = flags;
    downstreamTimings = timings;
    discountDelayedBytes();
    updateAckedLength();
    replicatedLength.forwardLength(downstream, flags);
  }

  @Override
  public void requestReplicatedLength() {
    if (replicatedLength.markFollowed()) {
      requestAck();
    }
  }

  @Override
  public boolean isBulkStream() {
    return bulk && !ended;
  }

  @Override
  public void onStandbyCaughtUp(ReplicaLocation standby) {
    if (!ended) {
      standbyLink.recordCatchUp(standby);
    }
  }

  boolean hasReadyStandby() {
    return standbyLink.isStandbyReady();
  }

  @Override
  public boolean isAwaitingAck() {
    return downstreamAckedLength < appender.getSyncLength()
        || downstreamSendLimit <= appender.getReceivedLength();
  }

  @Override
  public void onLivenessChanged() {
    reportStatus();
  }

  @Override
  public void onStreamError(int faultyMemberIndex, ChainFsException error) {
    if (!ended) {
      upstream.sendError(stamp, faultyMemberIndex, error);
      abort();
    }
  }

  @Override
  public void onLinkClosed(ChainFsException cause) {
    onStreamError(memberIndex + 1, cause);
  }

  @Override
  public void cancel(ChainFsException cause) {
    onStreamError(memberIndex, cause);
  }

  void abort() {
    end(ChainFrames.ABORT);
  }

  /** The visible length must rise before the ack leaves, so that readers see every flush. */
  void updateAckedLength() {
    long length = Math.min(appender.getDurableLength(), downstreamAckedLength);
    if (length <= ackedLength || replicaDelayed) {
      return;
    }
    checkAck(length);
    ackedLength = length;
    windowStart = length;
    stalledTickCount = 0;
    raiseVisibleLength(length);
    if (memberIndex == 0) {
      replicatedLength.raiseLength(length);
      replicatedLength.forwardLength(downstream, downstreamFlags);
    }
    requestAck();
    if (flushTimer.isCompletedBy(length)) {
      context.statistics().recordFlushLatency(flushTimer.finishSample(context.loop().nanoTime()));
    }
    if (!ended) {
      window.recordAck(length);
    }
  }

  /**
   * A replica on an old disk may lack bytes that a reader has seen, so it stays uncertain until
   * they are resent. The writer counts no earlier ack.
   */
  void raiseVisibleLength(long length) {
    active.raiseVisibleLength(length);
    if (active.isRestarted() && active.getVisibleLength() >= resendLength) {
      active.confirmComplete();
    }
  }

  /** Compares an ack with the store itself, not with the appender's view of it. */
  private void checkAck(long length) {
    Replica replica = active.getReplica();
    long replicaId = replica.getReplicaId();
    requireAtMost(
        context.loop(),
        length,
        replica.getDurableLength(),
        "ackedLength=%d exceeds durableLength=%d of replicaId=%d",
        replicaId);
    requireAtMost(
        context.loop(),
        length,
        capacity,
        "ackedLength=%d exceeds capacity=%d of replicaId=%d",
        replicaId);
    requireAtMost(
        context.loop(),
        replica.getStamp(),
        stamp,
        "stamp=%d has fenced the acking stream with stamp=%d of replicaId=%d",
        replicaId);
  }

  void requestAck() {
    if (!ackQueued && !ended) {
      ackQueued = true;
      upstream.queueAck(this);
    }
  }

  void writeAck(ByteBuf frame) {
    ackQueued = false;
    setCreditWithheld(!ended && (replicaDelayed || active.getReplica().isSaturated(bulk)));
    sendLimit = Math.min(creditWithheld ? windowStart : window.grantCredit(), downstreamSendLimit);
    highestSendLimit = Math.max(highestSendLimit, sendLimit);
    if (creditExhaustedNanos != 0 && sendLimit > appender.getReceivedLength()) {
      if (memberIndex == 0 && !bulk) {
        context
            .statistics()
            .recordCreditWait(
                pipeline.getBlockId(), creditExhaustedNanos, context.loop().nanoTime());
      }
      creditExhaustedNanos = 0;
    }
    int flags =
        replicatedLength.addRequestFlag(downstreamFlags)
            | leavingMemberMask
            | (appender.isCopying() ? AckFrames.COPYING : 0);

    if (downstream != null && downstream.isSilent()) {
      flags |= AckFrames.getSilentMemberFlag(memberIndex + 1);
    }
    silenceReported = hasSilentMember();
    long timings =
        MemberTimings.prependMember(
            downstreamTimings,
            creditWithheld
                ? context.loop().nanoTime() - creditWaitStartNanos
                : context.flowControl().getOverloadNanos(),
            appender.getDiskWaitNanos());
    // Upstream members pass the least limit on, so the writer learns the slowest copy's length.
    long reportedLimit =
        appender.isCopying() ? Math.min(sendLimit, active.getReplica().getLength()) : sendLimit;
    AckFrames.writeEntry(frame, stamp, ackedLength, reportedLimit, flags, timings);
  }

  /** Reports a stall, or a smaller window, upstream. Returns whether another tick is needed. */
  boolean onTick() {
    boolean reportDue = isStallReportDue(stalledTickCount++);
    if (hasSilentMember()) {
      reportDue |= !silenceReported;
      window.suspendAdmission();
    }
    if (window.expireAdmission(StreamTicker.INTERVAL.toNanos()) || reportDue) {
      requestAck();
    }
    ticking =
        !ended && (ackedLength < appender.getSyncLength() || creditWithheld || window.isAdmitted());
    return ticking;
  }

  /** Returns the mask of this member if it is leaving, or of the next one behind a slow link. */
  int findLeavingMembers(boolean leaving, List<Long> slowPeerStorageIds) {
    if (leaving) {
      return 1 << memberIndex;
    }
    boolean slowLink =
        downstream != null && slowPeerStorageIds.contains(downstream.getPeer().getStorageId());
    return slowLink ? 1 << (memberIndex + 1) : 0;
  }

  /** Returns the mask of the members on {@code storageIds}. */
  int findMembers(List<Long> storageIds) {
    int memberMask = 0;
    for (int index = 0; index < pipeline.getMembersCount(); index++) {
      memberMask |= storageIds.contains(pipeline.getMembers(index).getStorageId()) ? 1 << index : 0;
    }
    return memberMask;
  }

  /** Returns whether this is the head of a chain whose members all have one rack. */
  boolean isHeadOfSingleRackChain() {
    String rack = pipeline.getMembers(0).getRack();
    return memberIndex == 0
        && pipeline.getMembersList().stream().allMatch(member -> member.getRack().equals(rack));
  }

  /** A mask of 0 withdraws the request. */
  void requestReplacement(int memberMask) {
    leavingMemberMask = memberMask;
    requestAck();
  }

  /** Returns the next member of a log, if fan-out makes this member forward nothing to it. */
  @Nullable ReplicaLocation findBypassedPeer() {
    return !forwarding && !bulk && memberIndex + 1 < pipeline.getMembersCount()
        ? pipeline.getMembers(memberIndex + 1)
        : null;
  }

  long getReceivedLength() {
    return appender.getReceivedLength();
  }

  long getStamp() {
    return stamp;
  }

  UpstreamLink getUpstream() {
    return upstream;
  }

  boolean needsKeepalive() {
    return keepalive;
  }

  boolean hasEnded() {
    return ended;
  }

  private void attachLinks(OpenStream request) {
    bulk = request.getBulk();
    unflushed = request.getUnflushed();
    keepalive = request.getKeepalive();
    upstream.addStream(this);
    standbyRelease.run();
    standbyRelease = context.links().keepStandbyLinks(request, memberIndex);
    if (forwarding) {
      downstream = context.links().acquireLink(pipeline, memberIndex + 1, bulk);
      downstream.openStream(request.toBuilder().setMemberIndex(memberIndex + 1).build(), this);
    }
    startTicking();
  }

  private void checkPacketRange(long offset, int payloadBytes) throws ChainFsException {
    if (offset != appender.getReceivedLength()
        || offset + payloadBytes > Math.min(capacity, highestSendLimit)
        || payloadBytes > appender.getWritableBytes()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "unexpected packet: offset=%d payloadBytes=%d receivedLength=%d capacity=%d sendLimit=%d"
              .formatted(
                  offset, payloadBytes, appender.getReceivedLength(), capacity, highestSendLimit));
    }
  }

  private long getUnackedBytes() {
    return appender.getReceivedLength() - windowStart;
  }

  private void setCreditWithheld(boolean withheld) {
    if (creditWithheld != withheld) {
      creditWithheld = withheld;
      creditWaitStartNanos = context.loop().nanoTime();
      context.flowControl().setWaiting(this, withheld);
      startTicking();
    }
  }

  /**
   * A stream that waits for admission learns the status with its credit, except for a silence that
   * lasts until the next tick.
   */
  private void reportStatus() {
    if (!window.isWaiting() || silenceReported) {
      requestAck();
    } else {
      startTicking();
    }
  }

  private boolean hasSilentMember() {
    return downstream != null
        && (downstream.isSilent() || AckFrames.getSilentMember(downstreamFlags) >= 0);
  }

  private void onAdmitted() {
    flushTimer.recordAdmission(context.loop().nanoTime());
    requestAck();
    startTicking();
  }

  /**
   * Reports grow rarer as a stall lasts, and only the member that causes it sends the early ones.
   * Otherwise they alone could occupy an overloaded node.
   */
  private boolean isStallReportDue(int tickCount) {
    if (tickCount >= MAX_TICKS_PER_REPORT) {
      return tickCount % MAX_TICKS_PER_REPORT == 0;
    }
    // True for 1, 2, 3, 4, 6, 8, 12 and 16.
    return tickCount > 0
        && tickCount / Integer.lowestOneBit(tickCount) <= 3
        && (creditWithheld || appender.getDurableLength() < appender.getSyncLength());
  }

  private void startTicking() {
    if (!ticking) {
      ticking = true;
      stalledTickCount = 1;
      context.ticker().addStream(this);
    }
  }

  private void sealReplica() throws ChainFsException {
    Replica replica = active.getReplica();
    if (ackedLength != replica.getLength()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "seal at ackedLength=%d of a replica with length=%d"
              .formatted(ackedLength, replica.getLength()));
    }
    end(ChainFrames.SEAL);
    context.replicas().sealReplica(replica.getReplicaId(), ackedLength);
  }

  private void end(int finalPacketFlags) {
    if (ended) {
      return;
    }
    ended = true;
    appender.stop();
    standbyLink.close();
    standbyRelease.run();
    window.release();
    setCreditWithheld(false);
    upstream.removeStream(this);
    if (downstream != null) {
      downstream.endStream(stamp, finalPacketFlags, appender.getReceivedLength());
    }
    context.endListener().accept(this);
    if (finalPacketFlags == ChainFrames.ABORT) {
      active.notifyFollowers();
    }
  }
}
