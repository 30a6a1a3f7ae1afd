package io.chainfs.client.internal.write;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ProbeStreamResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cause of a stall in the members' answers to probes. Every rule compares a member with
 * the others, so a slowdown of all three blames none.
 *
 * @param sentFrameCount frames that the writer had sent before it probed
 * @param ackedLength the last ack that the writer received
 * @param timeout the stream's current ack timeout
 */
record StallDiagnosis(
    Pipeline pipeline, long sentFrameCount, long ackedLength, boolean bulk, Duration timeout) {
  private static final int SLOW_DISK_FACTOR = 4;
  private static final Duration RECOVERY_BURST_GRACE_PERIOD = Duration.ofSeconds(3);

  /**
   * Returns the additional time that a member gets before it is blamed. During the recovery from
   * another node's failure, each wrong blame adds a copy to the overload that caused it.
   */
  static Duration getGracePeriod(ReplicaLocation member, Collection<ProbeStreamResponse> answers) {
    List<Long> causes =
        answers.stream().flatMap(answer -> answer.getBurstCauseStorageIdsList().stream()).toList();
    return causes.isEmpty() || causes.contains(member.getStorageId())
        ? Duration.ZERO
        : RECOVERY_BURST_GRACE_PERIOD;
  }

  /**
   * Returns the fault, or null if the writer should keep waiting.
   *
   * @param answers the answers by member index, in ascending order
   * @param previousAnswers the answers of the previous round of this stall
   */
  @Nullable ChainFault findFault(
      Map<Integer, ProbeStreamResponse> answers, List<ProbeStreamResponse> previousAnswers) {
    if (answers.isEmpty()) {
      return null; // The writer itself may be cut off.
    }
    List<Integer> silentIndexes =
        IntStream.range(0, Limits.REPLICA_COUNT)
            .filter(
                index ->
                    !answers.containsKey(index) && !hasActiveDownstream(answers.get(index - 1)))
            .boxed()
            .toList();
    if (!silentIndexes.isEmpty()) {
      return new ChainFault(
          silentIndexes,
          ChainFault.blameMember(
                  pipeline, silentIndexes.get(0), ErrorCode.TIMEOUT, "no answer to a probe")
              .error());
    }
    // A silent member that still works is left to the leader, which decides if it is too slow.
    ChainFault diskFault = findStalledDisk(answers);
    return diskFault != null
            || Math.min(answers.size(), previousAnswers.size()) < Limits.REPLICA_COUNT
        ? diskFault
        : findBrokenLink(List.copyOf(answers.values()), previousAnswers);
  }

  private @Nullable ChainFault findStalledDisk(Map<Integer, ProbeStreamResponse> answers) {
    Collection<ProbeStreamResponse> members = answers.values();
    // Bulk writes are paced behind flushes, so their waits vary far more.
    long thresholdMillis = timeout.toMillis() * (bulk ? 12 : 3) / 2;
    long shortestNodeWaitMillis =
        members.stream().mapToLong(ProbeStreamResponse::getNodeDiskWaitMillis).min().orElseThrow();
    for (Map.Entry<Integer, ProbeStreamResponse> answer : answers.entrySet()) {
      int index = answer.getKey();
      long waitMillis = answer.getValue().getDiskWaitMillis();
      long graceMillis = getGracePeriod(pipeline.getMembers(index), members).toMillis();
      if (waitMillis
          >= Math.max(thresholdMillis + graceMillis, SLOW_DISK_FACTOR * shortestNodeWaitMillis)) {
        return ChainFault.blameMember(
            pipeline, index, ErrorCode.TIMEOUT, "no disk progress for " + waitMillis + " ms");
      }
    }
    return null;
  }

  /** A link is broken if something that was sent over it is still absent one round later. */
  private @Nullable ChainFault findBrokenLink(
      List<ProbeStreamResponse> members, List<ProbeStreamResponse> previous) {
    if (members.stream().anyMatch(ProbeStreamResponse::getThrottled)) {
      return null;
    }
    for (int index = 0; index < members.size(); index++) {
      ProbeStreamResponse member = members.get(index);
      long upstreamFrameCount =
          index == 0 ? sentFrameCount : previous.get(index - 1).getReceivedFrameCount();
      boolean packetsLost =
          member.getReceivedFrameCount() < upstreamFrameCount
              && member.getReceivedFrameCount() == previous.get(index).getReceivedFrameCount();
      boolean acksLost =
          index == 0
              ? previous.get(0).getAckedLength() > ackedLength
              : previous.get(index).getAckedLength() > members.get(index - 1).getAckedLength()
                  && members.get(index - 1).getDiskWaitMillis() == 0
                  && !members.get(index - 1).getCopying();
      if (packetsLost || acksLost) {
        if (index > 0 && isCutOff(members.get(index - 1)) && !isCutOff(member)) {
          return ChainFault.blameMember(
              pipeline, index - 1, ErrorCode.TIMEOUT, "no other storage node reaches it");
        }
        return ChainFault.blameMember(
            pipeline,
            index,
            ErrorCode.UNAVAILABLE,
            packetsLost ? "packets do not reach it" : "its acks do not arrive");
      }
    }
    return null;
  }

  private boolean hasActiveDownstream(@Nullable ProbeStreamResponse member) {
    return member != null
        && member.hasDownstreamSilenceMillis()
        && member.getDownstreamSilenceMillis() < timeout.toMillis() / 2;
  }

  private boolean isCutOff(ProbeStreamResponse member) {
    return member.getPeerSilenceMillis() >= timeout.toMillis();
  }
}
