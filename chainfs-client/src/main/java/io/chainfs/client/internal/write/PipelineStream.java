package io.chainfs.client.internal.write;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The writer's end of one stream. It sends a block's bytes within the credit that acks grant. */
final class PipelineStream implements StreamLinks.Listener {
  private static final int MAX_LOG_PACKET_BYTES = 64 << 10;

  /** Credit returns only with durability, so a window is synced in this many steps. */
  private static final int STEPS_PER_WINDOW = 4;

  /** A silent head sends no acks, so a timer lets the ack timeout expire. */
  private static final Duration SILENCE_CHECK_INTERVAL = Duration.ofMillis(5);

  /** An older ack does not show that the members still run. */
  private static final long MAX_ACK_AGE_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * A wait for credit that is shorter than this, or than 5/4 of the previous one, causes no ping.
   */
  private static final long MIN_CREDIT_PING_NANOS = Duration.ofMillis(100).toNanos();

  /** The interval at which an idle link is pinged anyway. */
  private static final long MAX_CREDIT_PING_NANOS = Duration.ofSeconds(2).toNanos();

  private final WriteContext context;
  private final BlockSequence file;
  private final BlockRange range;
  private final OpenStream request;
  private final long startLength;
  private final ChainMonitor monitor;
  private final StreamLinks links;
  private boolean bulk;

  // Block offsets: ackedLength <= syncLength <= sentLength <= requestedLength, except that acks may
  // precede a request to sync.
  private long ackedLength = AckFrames.NOT_ACKED;
  private long syncLength;
  private long sentLength;
  private long requestedLength;

  private long lastAckNanos;
  private boolean ackedDuringClose;

  /** Whether the current wait has seen an event without progress. */
  private boolean delayed;

  /** The duration of the last completed wait for credit. */
  private long creditWaitNanos;

  private boolean pingScheduled;
  private boolean checkScheduled;
  private boolean ended;
  private @Nullable ChainFault failure;

  PipelineStream(
      WriteContext context,
      BlockSequence file,
      BlockRange range,
      Pipeline pipeline,
      long startLength,
      long resendLength,
      boolean keepalive) {
    this.context = context;
    this.file = file;
    this.range = range;
    this.startLength = startLength;
    bulk = file.getDemand().bulk;
    syncLength = startLength;
    sentLength = startLength;
    request =
        OpenStream.newBuilder()
            .setPipeline(pipeline)
            .setStartLength(startLength)
            .setResendLength(resendLength)
            .setBulk(bulk)
            .setUnflushed(!file.getDemand().flushed)
            .setKeepalive(keepalive)
            .setClientId(context.clientId())
            .setFanOut(context.options().fanOut() && !bulk)
            .build();
    monitor = new ChainMonitor(context.loop(), pipeline, startLength);
    links = new StreamLinks(context.links(), request, this);
  }

  /**
   * Sends the bytes below {@code length}, and requests a sync of those below {@code flushLength}.
   */
  void sendPackets(long length, long flushLength) {
    if (ended) {
      return;
    }
    if (bulk != file.getDemand().bulk && ackedLength == sentLength) {
      changeClass();
    }
    if (!isAwaitingAck()) {
      if (sentLength == length && syncLength >= flushLength) {
        return;
      }
      if (monitor.isReportOutdated()) {
        links.discardTimings();
      }
      monitor.startWait();
    }
    boolean awaitedCredit = isAwaitingOnlyCredit();
    requestedLength = length;
    long endLength = Math.min(length, getSendLimit());
    if (awaitedCredit && sentLength < endLength) {
      creditWaitNanos = context.loop().nanoTime() - lastAckNanos;
    }
    while (sentLength < endLength) {
      sendPacket(endLength, endLength < length ? endLength : flushLength);
    }
    if (syncLength < (sentLength < length ? sentLength : flushLength)) {
      links.requestSync(sentLength);
      syncLength = sentLength;
    }
    watchSilence();
    watchCreditWait();
  }

  /** Returns the reason to leave this chain, if any. */
  @Nullable ChainFault findFault(long earlyNanos, long finalNanos) {
    ChainFault fault = failure;
    int leavingMask = AckFrames.getLeavingMembers(links.getFlags());
    if (fault == null && delayed && isAwaitingAck()) {
      fault =
          monitor.findSuspicion(
              earlyNanos,
              finalNanos,
              links.findSilentMember(),
              (links.getFlags() & AckFrames.COPYING) != 0,
              links::getDiskNanos,
              links::getQueueNanos);
      if (fault == null && leavingMask != 0 && isAwaitingOnlyCredit()) {
        fault = monitor.findWithheldCredit(leavingMask, finalNanos, links::getQueueNanos);
      }
    }
    if (fault != null) {
      return request.getFanOut() ? fault.toFanOut() : fault;
    }
    return leavingMask == 0
        ? null
        : new ChainFault(
            ChainFault.Kind.LEAVING,
            getPipeline(),
            leavingMask,
            ErrorCode.UNAVAILABLE,
            "slow or leaving");
  }

  @Nullable ChainFault findSlowCopy(int abandonedCopyCount) {
    return (links.getFlags() & AckFrames.COPYING) == 0
        ? null
        : monitor.findSlowCopy(abandonedCopyCount, links.getSendLimit());
  }

  /** Lets {@link #findFault} examine a wait during which nothing arrives. */
  void markDelayed() {
    delayed = true;
  }

  void end(int finalPacketFlags) {
    if (!ended) {
      ended = true;
      links.end(finalPacketFlags, sentLength);
    }
  }

  @Override
  public void onStatusChanged() {
    long length = links.getAckedLength();
    delayed = length == ackedLength;
    if (ackedLength == sentLength && isAwaitingAck() && links.findSilentMember() < 0) {
      monitor.limitCreditWait(links::getQueueNanos);
    }
    watchSilence();
    if (!delayed && (length > sentLength || length < Math.max(startLength, ackedLength))) {
      onFailure(
          0,
          new ChainFsException(
              ErrorCode.INTERNAL,
              "ack with length=%d is outside [%d, %d]".formatted(length, ackedLength, sentLength)));
    } else if (!delayed) {
      if (isAwaitingAck()) {
        if (!bulk) {
          context.ackWait().recordWait(context.loop().nanoTime() - monitor.getWaitStartNanos());
        }
        monitor.recordProgress();
      }
      ackedLength = length;
      if (length > startLength) {
        file.recordStreamAck(range.getFileOffset() + length);
      }
      lastAckNanos = context.loop().nanoTime();
      ackedDuringClose = file.getDemand().closing;
    }
    file.advance();
  }

  @Override
  public void onFailure(int memberIndex, ChainFsException error) {
    if (ended) {
      return;
    }
    failure = ChainFault.fromError(getPipeline(), memberIndex, error);
    end(ChainFrames.ABORT);
    file.advance();
  }

  /** Pings for thousands of logs that only wait for credit would deepen the head's overload. */
  @Override
  public boolean expectsAnswer() {
    return bulk ? isAwaitingAck() : ackedLength < syncLength;
  }

  private boolean isAwaitingAck() {
    return ackedLength < syncLength || sentLength < requestedLength;
  }

  private boolean isAwaitingOnlyCredit() {
    return !bulk && ackedLength == sentLength && sentLength < requestedLength;
  }

  /** Pings during an unusually long wait for credit, because a frozen head grants none. */
  private void watchCreditWait() {
    if (pingScheduled || ended || !isAwaitingOnlyCredit()) {
      return;
    }
    pingScheduled = true;
    long waitStartNanos = lastAckNanos;
    long waitNanos = context.loop().nanoTime() - waitStartNanos;
    long timeoutNanos = Math.max(MIN_CREDIT_PING_NANOS, creditWaitNanos * 5 / 4);
    long delayNanos = waitNanos < timeoutNanos ? timeoutNanos - waitNanos : waitNanos;
    context
        .loop()
        .schedule(
            Duration.ofNanos(Math.min(MAX_CREDIT_PING_NANOS, delayNanos)),
            () -> {
              pingScheduled = false;
              if (!ended && lastAckNanos == waitStartNanos && isAwaitingOnlyCredit()) {
                links.sendPing();
              }
              watchCreditWait();
            });
  }

  Pipeline getPipeline() {
    return request.getPipeline();
  }

  /** Returns {@link AckFrames#NOT_ACKED} until all members have opened the stream. */
  long getAckedLength() {
    return ackedLength;
  }

  /** Returns whether the last ack shows a closing writer that all members still run. */
  boolean hasCurrentAck() {
    return failure == null
        && (ackedDuringClose || context.loop().nanoTime() - lastAckNanos <= MAX_ACK_AGE_NANOS);
  }

  long getSentLength() {
    return sentLength;
  }

  long getWaitStartNanos() {
    return isAwaitingAck() ? monitor.getWaitStartNanos() : context.loop().nanoTime();
  }

  private long getSendLimit() {
    // Unacked bytes directly behind OpenStream share its round trip and sync.
    boolean mayBeCopying = startLength > 0 && ackedLength < 0;
    if ((mayBeCopying && (bulk || !getPipeline().getAcceptsEarlyPackets()))
        // A change of class waits for all acks.
        || bulk != file.getDemand().bulk) {
      return 0;
    }
    // Credit that returns in small amounts accumulates, so that waiting writes share a packet.
    long limit = links.getSendLimit();
    return limit >= requestedLength || limit - sentLength >= getStepBytes() ? limit : 0;
  }

  private long getStepBytes() {
    return (links.getSendLimit() - ackedLength) / STEPS_PER_WINDOW;
  }

  private void sendPacket(long length, long flushLength) {
    long offset = range.getFileOffset() + sentLength;
    WriteBuffer.Segment segment = file.getBuffer().findSegment(offset);
    int payloadBytes = (int) Math.min(length - sentLength, segment.getEndOffset() - offset);
    if (!bulk) {
      payloadBytes = Math.min(payloadBytes, MAX_LOG_PACKET_BYTES);
    }
    long endLength = sentLength + payloadBytes;
    boolean sync =
        !bulk
            || endLength - syncLength >= getStepBytes()
            || (syncLength < flushLength && endLength >= flushLength);
    links.sendPacket(
        (sync ? ChainFrames.FLUSH : 0)
            | (bulk ? 0 : ChainFrames.encodeBacklog(requestedLength - endLength)),
        sentLength,
        segment.getData(),
        segment.toIndex(offset),
        payloadBytes);
    sentLength = endLength;
    if (sync) {
      syncLength = endLength;
    }
  }

  private void changeClass() {
    bulk = !bulk;
    links.resume(
        request.toBuilder()
            .setStartLength(sentLength)
            .setBulk(bulk)
            .setUnflushed(!file.getDemand().flushed)
            .setResume(true)
            .build());
  }

  private void watchSilence() {
    boolean silent = links.findSilentMember() >= 0;
    monitor.setSilent(silent);
    if (!silent || checkScheduled || ended || !isAwaitingAck()) {
      return;
    }
    checkScheduled = true;
    context
        .loop()
        .schedule(
            SILENCE_CHECK_INTERVAL,
            () -> {
              checkScheduled = false;
              if (!ended) {
                onStatusChanged();
              }
            });
  }
}
