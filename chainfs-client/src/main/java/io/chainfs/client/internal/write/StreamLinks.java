package io.chainfs.client.internal.write;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.MemberTimings;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.netty.buffer.ByteBuf;

/**
 * The links of one stream, and the combination of their latest acks. A chain has one link, to its
 * head. With fan-out there is one to each member, and the shortest ack and the least credit count.
 */
final class StreamLinks {
  /** The stream. */
  interface Listener {
    /** An ack has arrived, or a link has turned silent or answers again. */
    void onStatusChanged();

    /** {@code memberIndex} is the member at fault, or -1. */
    void onFailure(int memberIndex, ChainFsException error);

    /** Returns whether the links must be watched for silence. */
    boolean expectsAnswer();
  }

  private final ChainLinkPool pool;
  private final Listener listener;
  private final long stamp;
  private final Member[] members;
  private Runnable standbyRelease;

  StreamLinks(ChainLinkPool pool, OpenStream request, Listener listener) {
    this.pool = pool;
    this.listener = listener;
    stamp = request.getPipeline().getStamp();
    members = new Member[request.getFanOut() ? Limits.REPLICA_COUNT : 1];
    for (int index = 0; index < members.length; index++) {
      members[index] = new Member(index, request);
    }
    standbyRelease = pool.keepStandbyLinks(request, Spares.WRITER);
  }

  /** Moves the stream to links of the class of {@code request}. */
  void resume(OpenStream request) {
    standbyRelease.run();
    standbyRelease = pool.keepStandbyLinks(request, Spares.WRITER);
    for (Member member : members) {
      member.link.detachStream(stamp);
      member.link = member.openStream(request);
    }
  }

  void sendPacket(int flags, long offset, ByteBuf payload, int payloadIndex, int payloadBytes) {
    for (Member member : members) {
      member.link.sendPacket(stamp, flags, offset, payload, payloadIndex, payloadBytes);
    }
  }

  void requestSync(long offset) {
    for (Member member : members) {
      member.link.sendEmptyPacket(stamp, ChainFrames.FLUSH, offset);
    }
  }

  void sendPing() {
    for (Member member : members) {
      member.link.sendPing();
    }
  }

  void end(int finalPacketFlags, long offset) {
    standbyRelease.run();
    for (Member member : members) {
      member.link.endStream(stamp, finalPacketFlags, offset);
      if (member.link.isBulk() && member.ackedLength < offset) {
        member.link.close(); // The next stream must not queue behind obsolete packets.
      }
    }
  }

  long getAckedLength() {
    long length = Long.MAX_VALUE;
    for (Member member : members) {
      length = Math.min(length, member.ackedLength);
    }
    return length;
  }

  long getSendLimit() {
    long limit = Long.MAX_VALUE;
    for (Member member : members) {
      limit = Math.min(limit, member.sendLimit);
    }
    return limit;
  }

  int getFlags() {
    int flags = 0;
    for (Member member : members) {
      flags |= member.flags;
    }
    return flags;
  }

  /** Returns the first member that does not answer, or -1. */
  int findSilentMember() {
    for (Member member : members) {
      if (member.link.isSilent()) {
        return member.index;
      }
    }
    return AckFrames.getSilentMember(getFlags());
  }

  void discardTimings() {
    for (Member member : members) {
      member.timings = 0;
    }
  }

  long getDiskNanos(int memberIndex) {
    Member reporter = getReporter(memberIndex);
    return 1000 * MemberTimings.getDiskMicros(reporter.timings, memberIndex - reporter.index);
  }

  long getQueueNanos(int memberIndex) {
    Member reporter = getReporter(memberIndex);
    return 1000 * MemberTimings.getQueueMicros(reporter.timings, memberIndex - reporter.index);
  }

  private Member getReporter(int memberIndex) {
    return members[Math.min(memberIndex, members.length - 1)];
  }

  private final class Member implements ChainLink.StreamListener {
    private final int index;
    private ChainLink link;
    private long ackedLength = AckFrames.NOT_ACKED;
    private long sendLimit;
    private int flags;
    private long timings;

    Member(int index, OpenStream request) {
      this.index = index;
      sendLimit = request.getStartLength() + Limits.INITIAL_CREDIT_BYTES;
      link = openStream(request);
    }

    ChainLink openStream(OpenStream request) {
      ChainLink newLink = pool.acquireLink(request.getPipeline(), index, request.getBulk());
      newLink.openStream(request.toBuilder().setMemberIndex(index).build(), this);
      return newLink;
    }

    @Override
    public void onAck(long ackedLength, long sendLimit, int flags, long timings) {
      this.ackedLength = ackedLength;
      this.sendLimit = sendLimit;
      this.flags = flags;
      this.timings = timings;
      listener.onStatusChanged();
    }

    @Override
    public boolean isAwaitingAck() {
      return listener.expectsAnswer();
    }

    @Override
    public void onLivenessChanged() {
      listener.onStatusChanged();
    }

    @Override
    public void onStreamError(int memberIndex, ChainFsException error) {
      listener.onFailure(memberIndex, error);
    }

    @Override
    public void onLinkClosed(ChainFsException cause) {
      listener.onFailure(index, cause);
    }
  }
}
