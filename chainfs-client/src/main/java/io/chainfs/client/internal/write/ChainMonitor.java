package io.chainfs.client.internal.write;

import io.chainfs.protocol.CopyProgress;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLink;
import java.time.Duration;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives suspicions from what a stream's acks and link report. It sends nothing. A suspicion needs
 * both a wait beyond the timeout and a member that explains it. See docs/internals/protocol.md.
 */
final class ChainMonitor {
  static final int DISK_TIMEOUT_FACTOR = 2;
  private static final int OUTLIER_FACTOR = 4;

  private static final int OVERLOAD_FACTOR = 20;
  private static final long MAX_OVERLOAD_NANOS = Duration.ofSeconds(3).toNanos();

  /** A link has been quiet for at least this long when it is reported as silent. */
  private static final long SILENCE_DETECTION_NANOS = Duration.ofMillis(15).toNanos();

  /** A waiting member reports its disk time this late, so until then any other looks slower. */
  private static final long DISK_REPORT_AGE_NANOS = Duration.ofMillis(100).toNanos();

  /** The disk time allowed for the first sync of a copied prefix: 10 MB/s. */
  private static final long PREFIX_NANOS_PER_BYTE = 100;

  /** A stall of this length needs no explanation, unless all members wait for their disks. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);

  /** A stall also lasts at least this many final timeouts. */
  private static final int STALL_TIMEOUT_FACTOR = 3;

  private final EventLoop loop;
  private final Pipeline pipeline;

  /** The length of the prefix, until all members have opened the stream. */
  private long prefixBytes;

  /** The part of the prefix that a member has reported missing. A standby lacks almost none. */
  private long copyBytes;

  private long waitStartNanos;
  private boolean silent;
  private long silenceStartNanos;
  private long silenceEndNanos;
  private @Nullable CopyProgress copyProgress;

  ChainMonitor(EventLoop loop, Pipeline pipeline, long prefixBytes) {
    this.loop = loop;
    this.pipeline = pipeline;
    this.prefixBytes = prefixBytes;
    waitStartNanos = loop.nanoTime();
    silenceEndNanos = waitStartNanos;
  }

  void startWait() {
    waitStartNanos = loop.nanoTime();
  }

  /** Returns whether the last ack is too old to describe the members at the start of a wait. */
  boolean isReportOutdated() {
    return loop.nanoTime() - waitStartNanos > MAX_OVERLOAD_NANOS;
  }

  void recordProgress() {
    prefixBytes = 0;
    copyBytes = 0;
    startWait();
  }

  /** A wait for credit counts only for as long as a member reports that it withholds credit. */
  void limitCreditWait(IntToLongFunction queueNanos) {
    long nowNanos = loop.nanoTime();
    waitStartNanos = nowNanos - Math.min(nowNanos - waitStartNanos, findLongestNanos(queueNanos));
  }

  void setSilent(boolean nowSilent) {
    if (nowSilent && !silent) {
      silenceStartNanos = loop.nanoTime() - SILENCE_DETECTION_NANOS;
    } else if (silent && !nowSilent) {
      silenceEndNanos = loop.nanoTime();
    }
    silent = nowSilent;
  }

  long getWaitStartNanos() {
    return waitStartNanos;
  }

  /**
   * Returns the suspected cause of the current wait, if any.
   *
   * @param silentMemberIndex the first member that does not answer, or -1
   * @param diskNanos gives a member's running or last wait for durability
   * @param queueNanos gives the time for which a member has withheld credit, or else its delay
   *     under overload
   */
  @Nullable ChainFault findSuspicion(
      long earlyNanos,
      long finalNanos,
      int silentMemberIndex,
      boolean copying,
      IntToLongFunction diskNanos,
      IntToLongFunction queueNanos) {
    long overloadNanos = computeOverloadNanos(queueNanos, silentMemberIndex >= 0);
    long stallNanos = Math.max(STALL_TIMEOUT.toNanos(), STALL_TIMEOUT_FACTOR * finalNanos);
    ChainFault fault =
        findCause(
            finalNanos + overloadNanos - (silentMemberIndex >= 0 ? estimateUndetectedNanos() : 0),
            stallNanos,
            silentMemberIndex,
            copying,
            diskNanos,
            queueNanos);
    if (fault != null) {
      return fault.withWait(getWaitNanos(), /* early= */ false);
    } else if (earlyNanos >= finalNanos) {
      return null;
    }
    // The leader's probe tells silence from overload, so only a wait for a disk is extended.
    long timeoutNanos = earlyNanos + (silentMemberIndex >= 0 ? 0 : overloadNanos);
    fault = findCause(timeoutNanos, stallNanos, silentMemberIndex, copying, diskNanos, queueNanos);
    return fault == null ? null : fault.withWait(getWaitNanos(), /* early= */ true);
  }

  /**
   * Blames the members that ask to leave and have withheld credit for as long as a disk may stall.
   * Without that request, the leader sees no fault, and other nodes may be just as overloaded.
   */
  @Nullable ChainFault findWithheldCredit(
      int leavingMask, long finalNanos, IntToLongFunction queueNanos) {
    int memberMask = 0;
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      long withheldNanos = Math.min(getWaitNanos(), queueNanos.applyAsLong(index));
      memberMask |= withheldNanos >= DISK_TIMEOUT_FACTOR * finalNanos ? 1 << index : 0;
    }
    memberMask &= leavingMask;
    return memberMask == 0
        ? null
        : new ChainFault(
                ChainFault.Kind.STALLED, pipeline, memberMask, ErrorCode.TIMEOUT, "no credit")
            .withWait(getWaitNanos(), /* early= */ false);
  }

  /**
   * Blames the targets of a running copy that should be abandoned.
   *
   * @param sendLimit the latest credit, which is the copied length unless a node of 0.4.0 copies
   */
  @Nullable ChainFault findSlowCopy(int abandonedCopyCount, long sendLimit) {
    long nowNanos = loop.nanoTime();
    if (copyProgress == null) {
      copyProgress =
          new CopyProgress(
              CopyProgress.Urgency.RECOVERY, prefixBytes, abandonedCopyCount, waitStartNanos);
    }
    if (sendLimit < prefixBytes) {
      copyBytes = Math.max(copyBytes, prefixBytes - sendLimit);
      copyProgress.recordReport(sendLimit, /* throttled= */ false, nowNanos);
    }
    if (!copyProgress.shouldAbandon(nowNanos)) {
      return null;
    }
    int targetMask = 0;
    for (int index = 0; index < pipeline.getMembersCount(); index++) {
      long replicaId = pipeline.getMembers(index).getReplicaId();
      if (pipeline.getSourcesList().stream()
          .noneMatch(source -> source.getReplicaId() == replicaId)) {
        targetMask |= 1 << index;
      }
    }
    return new ChainFault(
        ChainFault.Kind.SLOW_COPY,
        pipeline,
        targetMask,
        ErrorCode.TIMEOUT,
        "the copy of prefixBytes=%d exceeded %d ms"
            .formatted(prefixBytes, Duration.ofNanos(nowNanos - waitStartNanos).toMillis()));
  }

  private @Nullable ChainFault findCause(
      long timeoutNanos,
      long stallNanos,
      int silentMemberIndex,
      boolean copying,
      IntToLongFunction diskNanos,
      IntToLongFunction queueNanos) {
    long waitNanos = getWaitNanos();
    if (waitNanos < timeoutNanos) {
      return null;
    }
    if (silentMemberIndex >= 0) {
      return new ChainFault(
          ChainFault.Kind.SILENT,
          pipeline,
          1 << silentMemberIndex,
          ErrorCode.UNAVAILABLE,
          "no answer to a ping");
    }
    // A longer disk time is that of an earlier write.
    int memberMask =
        findOutlier(
            index -> Math.min(waitNanos, diskNanos.applyAsLong(index)),
            DISK_TIMEOUT_FACTOR * timeoutNanos
                + DISK_REPORT_AGE_NANOS
                + copyBytes * PREFIX_NANOS_PER_BYTE);
    if (memberMask != 0) {
      return new ChainFault(
          ChainFault.Kind.STALLED, pipeline, memberMask, ErrorCode.TIMEOUT, "no disk progress");
    }
    if (copying || waitNanos < stallNanos) {
      return null;
    }
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      memberMask |=
          diskNanos.applyAsLong(index) + queueNanos.applyAsLong(index) > waitNanos / OUTLIER_FACTOR
              ? 1 << index
              : 0;
    }
    return Integer.bitCount(memberMask) == Limits.REPLICA_COUNT
        ? null
        : new ChainFault(
            ChainFault.Kind.STALLED,
            pipeline,
            memberMask,
            ErrorCode.TIMEOUT,
            "no progress for " + Duration.ofNanos(stallNanos).toSeconds() + " s");
  }

  /**
   * Returns how long the member may have been silent before a ping found it. Pings back off during
   * a wait in which they are answered, and the final timeout includes that time.
   */
  private long estimateUndetectedNanos() {
    long answeredNanos =
        Math.min(silenceStartNanos - waitStartNanos, silenceStartNanos - silenceEndNanos);
    long earlierWaitNanos = silent ? Math.max(0, answeredNanos) : 0;
    return Math.min(ChainLink.MAX_PING_BACKOFF.toNanos(), earlierWaitNanos / 2);
  }

  /** A silent member accounts only for the part of the wait during which it has been silent. */
  private long getWaitNanos() {
    long nowNanos = loop.nanoTime();
    return Math.min(
        nowNanos - waitStartNanos, silent ? nowNanos - silenceStartNanos : Long.MAX_VALUE);
  }

  /**
   * Returns the time by which overload extends the timeout. A member with a stalled disk also
   * reports a queue, so one report counts only against silence, which makes the later reports
   * outdated.
   */
  private static long computeOverloadNanos(IntToLongFunction queueNanos, boolean silent) {
    int reportCount = 0;
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      reportCount += queueNanos.applyAsLong(index) > 0 ? 1 : 0;
    }
    return silent || reportCount > 1
        ? Math.min(MAX_OVERLOAD_NANOS, OVERLOAD_FACTOR * findLongestNanos(queueNanos))
        : 0;
  }

  private static long findLongestNanos(IntToLongFunction memberNanos) {
    return IntStream.range(0, Limits.REPLICA_COUNT).mapToLong(memberNanos).max().orElseThrow();
  }

  /** Returns the mask of the member whose time is far above that of both others, or 0. */
  private static int findOutlier(IntToLongFunction memberNanos, long minNanos) {
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      long otherNanos =
          Math.max(
              memberNanos.applyAsLong((index + 1) % Limits.REPLICA_COUNT),
              memberNanos.applyAsLong((index + 2) % Limits.REPLICA_COUNT));
      if (memberNanos.applyAsLong(index) >= Math.max(minNanos, OUTLIER_FACTOR * otherNanos)) {
        return 1 << index;
      }
    }
    return 0;
  }
}
