package io.chainfs.metadata.leader.lease;

import io.chainfs.protocol.message.ReplicaLength;
import java.util.List;

/**
 * What the committed members of one open block have said about its length.
 *
 * @param members in chain order
 * @param graceElapsed whether {@link Status#PENDING} members have had their time to answer
 */
record FenceEvidence(List<Member> members, boolean graceElapsed) {
  enum Status {
    /** It holds {@code length} intact bytes. */
    INTACT,
    /** It has {@code length} bytes, of which some chunks are damaged. */
    DAMAGED,
    /** It cannot be fenced, but reports a seal at {@code length}. */
    SEALED_UNFENCED,
    /** It has proved that it lost its replica. Some chunks may remain. */
    LOST,
    /** It registered with an old disk, or the operator has declared it lost. */
    EXCLUDED,
    /** Its node is responsive, and its fence has not failed. */
    PENDING,
    /** Its first loss check is running. */
    CHECKING,
    /** Nothing is known. It may hold every flushed byte. */
    SILENT
  }

  /**
   * The status of one member.
   *
   * @param certain whether {@code length} covers every flushed byte. A member that has restarted
   *     without a witness may have silently lost bytes.
   */
  record Member(long replicaId, Status status, long length, boolean certain, boolean sealed) {
    static Member withoutLength(long replicaId, Status status) {
      return new Member(replicaId, status, 0, /* certain= */ false, /* sealed= */ false);
    }

    /** Interprets the answer to a fence or to a loss check. */
    static Member fromAnswer(long replicaId, ReplicaLength answer, long committedLength) {
      if (!answer.getLost()) {
        return new Member(
            replicaId,
            Status.INTACT,
            answer.getLength(),
            !answer.getRestarted(),
            answer.getSealed());
      }
      long length = answer.getDamagedReplica().getLength();
      return answer.hasDamagedReplica() && length >= committedLength
          ? new Member(
              replicaId,
              Status.DAMAGED,
              length,
              answer.hasDamagedLength(),
              answer.getDamagedReplica().getSealed())
          : withoutLength(replicaId, Status.LOST);
    }
  }

  List<Member> listMembers(Status status) {
    return members.stream().filter(member -> member.status() == status).toList();
  }
}
