package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.EarlySuspicion;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A reason to leave a chain.
 *
 * @param memberMask bit {@code i} is set if member {@code i} should be replaced; may be 0
 * @param waitNanos the wait for an ack that caused a suspicion; otherwise 0
 * @param isEarly whether that wait is below the final timeout
 * @param fanOut whether the writer sends to each member itself
 */
record ChainFault(
    Kind kind,
    Pipeline pipeline,
    int memberMask,
    ErrorCode code,
    String reason,
    long waitNanos,
    boolean isEarly,
    boolean fanOut) {
  enum Kind {
    /** The stream has ended. With every other kind, the chain may still answer. */
    FAILED,
    /** A member does not answer its upstream neighbor. */
    SILENT,
    /** The members answer, but acks make no progress. */
    STALLED,
    /** The new members have exceeded the time for their copy. */
    SLOW_COPY,
    /** Members ask to be replaced. */
    LEAVING
  }

  ChainFault(Kind kind, Pipeline pipeline, int memberMask, ErrorCode code, String reason) {
    this(kind, pipeline, memberMask, code, reason, 0, false, false);
  }

  /** {@code memberIndex} is the member at fault, or -1. */
  static ChainFault fromError(Pipeline pipeline, int memberIndex, ChainFsException error) {
    // Only metadata can end a writer. A node's refusal, as of an expired token, needs a new chain.
    ErrorCode code =
        switch (error.getCode()) {
          case PERMISSION_DENIED, INVALID_ARGUMENT, LIMIT_EXCEEDED -> ErrorCode.UNAVAILABLE;
          default -> error.getCode();
        };
    return new ChainFault(
        Kind.FAILED,
        pipeline,
        memberIndex < 0 ? 0 : 1 << memberIndex,
        code,
        error.toResponse().getMessage());
  }

  ChainFault withWait(long newWaitNanos, boolean early) {
    return new ChainFault(kind, pipeline, memberMask, code, reason, newWaitNanos, early, fanOut);
  }

  ChainFault toFanOut() {
    return new ChainFault(kind, pipeline, memberMask, code, reason, waitNanos, isEarly, true);
  }

  long getEarlyWaitNanos() {
    return isEarly ? waitNanos : 0;
  }

  EarlySuspicion describeSuspicion() {
    EarlySuspicion.Builder early = EarlySuspicion.newBuilder().setWaitMicros(waitNanos / 1000);
    for (int index = Integer.numberOfTrailingZeros(memberMask);
        kind == Kind.SILENT && index < pipeline.getMembersCount();
        index++) {
      early.addStorageIds(pipeline.getMembers(index).getStorageId());
    }
    return early.build();
  }

  boolean isPlanned() {
    return kind == Kind.LEAVING;
  }

  List<ReplicaLocation> listMembers() {
    return IntStream.range(0, pipeline.getMembersCount())
        .filter(index -> (memberMask & (1 << index)) != 0)
        .mapToObj(pipeline::getMembers)
        .toList();
  }

  /**
   * Returns the connection that may be the cause in place of the member, if any. With fan-out, no
   * order of the members avoids the writer's own link to one.
   */
  @Nullable SuspectLink findLink() {
    return code == ErrorCode.UNAVAILABLE && !isPlanned() && memberMask != 0 && !fanOut
        ? getLink(pipeline, Integer.numberOfTrailingZeros(memberMask))
        : null;
  }

  boolean isAvoidedBy(Pipeline replacement) {
    SuspectLink link = findLink();
    if (link != null) {
      return IntStream.range(0, replacement.getMembersCount())
          .noneMatch(index -> getLink(replacement, index).equals(link));
    }
    return memberMask == 0
        || !listMembers().stream()
            .allMatch(member -> containsNode(replacement.getMembersList(), member));
  }

  /** The leader may have found another member silent than the suspect. */
  ChainFault blameReplacedMembers(Pipeline replacement) {
    int replacedMask = 0;
    for (int index = 0; index < pipeline.getMembersCount(); index++) {
      replacedMask |=
          containsNode(replacement.getMembersList(), pipeline.getMembers(index)) ? 0 : 1 << index;
    }
    return replacedMask == 0 || (replacedMask & memberMask) != 0
        ? this
        : new ChainFault(kind, pipeline, replacedMask, code, reason, waitNanos, isEarly, fanOut);
  }

  String describeCause() {
    return memberMask == 0
        ? reason
        : "storage node " + listMembers().get(0).getAddress() + ": " + reason;
  }

  private static boolean containsNode(List<ReplicaLocation> locations, ReplicaLocation node) {
    return locations.stream().anyMatch(location -> location.getStorageId() == node.getStorageId());
  }

  private static SuspectLink getLink(Pipeline pipeline, int memberIndex) {
    return SuspectLink.newBuilder()
        .setUpstreamStorageId(
            memberIndex == 0 ? 0 : pipeline.getMembers(memberIndex - 1).getStorageId())
        .setDownstreamStorageId(pipeline.getMembers(memberIndex).getStorageId())
        .build();
  }
}
