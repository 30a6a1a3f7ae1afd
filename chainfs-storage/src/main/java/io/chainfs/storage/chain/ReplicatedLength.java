package io.chainfs.storage.chain;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.storage.active.ActiveReplica;
import io.chainfs.transport.chain.ChainLink;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of the length that the head has acked. Every member holds those bytes, so
 * followers get them without a metadata write, and no recovery discards them. The length travels
 * down the chain only after a follower has waited at a later member.
 */
final class ReplicatedLength {
  private final ActiveReplica active;
  private final long stamp;
  private final int memberIndex;

  /** With fan-out, no member knows the others' lengths. */
  private final boolean known;

  private boolean followed;
  private long length;
  private long forwardedLength;

  ReplicatedLength(OpenStream request, ActiveReplica active) {
    this.active = active;
    stamp = request.getPipeline().getStamp();
    memberIndex = request.getMemberIndex();
    known = !request.getFanOut();
    active.setFanOut(request.getFanOut());
    if (known) {
      active.confirmReplicated(stamp, 0);
    }
  }

  /** Returns whether the upstream member must learn of the first follower. */
  boolean markFollowed() {
    boolean first = !followed && known && memberIndex > 0;
    followed |= first;
    return first;
  }

  /** Returns {@code downstreamFlags} with the request of this member, for itself or the next. */
  int addRequestFlag(int downstreamFlags) {
    return followed || (memberIndex > 0 && isRequested(downstreamFlags))
        ? downstreamFlags | AckFrames.getFollowedMemberFlag(memberIndex)
        : downstreamFlags;
  }

  void raiseLength(long newLength) {
    if (known && newLength > length) {
      length = newLength;
      active.confirmReplicated(stamp, length);
    }
  }

  void forwardLength(@Nullable ChainLink downstream, int downstreamFlags) {
    if (downstream != null && forwardedLength < length && isRequested(downstreamFlags)) {
      forwardedLength = length;
      downstream.sendEmptyPacket(stamp, ChainFrames.REPLICATED, length);
    }
  }

  private boolean isRequested(int downstreamFlags) {
    return (downstreamFlags & AckFrames.getFollowedMemberFlag(memberIndex + 1)) != 0;
  }
}
