package io.chainfs.metadata.leader.restore;

import io.chainfs.metadata.leader.restore.SourceEvidence.Replica;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Chooses the length of a restored block from the replicas of its source blocks. Only the history
 * that allocated a block fences or seals it, so a seal is right in every history. Three hosts hold
 * every flushed byte, and a finished lease recovery leaves its stamp or its seal on three hosts.
 * Both facts survive the loss of two hosts.
 *
 * <p>A finished copy by an earlier restore has the length that was decided or accepted then. It is
 * the only evidence after a purge, and yields to the original's seal and to longer originals.
 */
final class SourceLengthRule {
  private SourceLengthRule() {}

  /** Returns 0 if the file ends before {@code block}, and nothing if an operator must decide. */
  static OptionalLong decideLength(BlockRecord block, SourceEvidence evidence) {
    boolean complete =
        evidence.lostHostCount() < Limits.REPLICA_COUNT && !evidence.directoryFailed();
    if (evidence.replicas().isEmpty()) {
      return complete && block.getLength() == 0 ? OptionalLong.of(0) : OptionalLong.empty();
    }
    List<Replica> candidates = new ArrayList<>(listCandidates(block, evidence));
    OptionalLong copiedLength =
        candidates.stream()
            .filter(
                replica ->
                    replica.isCopy() && (replica.report().getSealed() || !replica.truncated()))
            .mapToLong(Replica::getLength)
            .max();
    candidates.removeIf(Replica::isCopy);
    long[] sealedLengths =
        streamLengths(candidates.stream().filter(replica -> replica.report().getSealed()).toList())
            .distinct()
            .toArray();
    if (sealedLengths.length > 0) {
      return sealedLengths.length == 1 ? OptionalLong.of(sealedLengths[0]) : OptionalLong.empty();
    }
    long maxLength = streamLengths(candidates).max().orElse(0);
    if (complete && copiedLength.isPresent() && copiedLength.getAsLong() >= maxLength) {
      return copiedLength;
    }
    // If no original has the copy's length, a purge may have deleted the seals. A longer original
    // may then have a fenced writer's bytes, so lost hosts do not count as its peers.
    boolean purgeSuspected =
        copiedLength.isPresent()
            && evidence.replicas().stream()
                .noneMatch(
                    replica ->
                        !replica.isCopy() && replica.getLength() == copiedLength.getAsLong());
    // On fewer hosts, the candidates may be the stale remainder of a deleted or purged block.
    long hostCount =
        candidates.stream().map(Replica::host).distinct().count()
            + (complete && !purgeSuspected ? evidence.lostHostCount() : 0);
    if (hostCount < Limits.REPLICA_COUNT) {
      return OptionalLong.empty();
    }
    long maxStamp =
        candidates.stream().mapToLong(replica -> replica.report().getStamp()).max().orElseThrow();
    // A longer replica with a lower stamp has either flushed bytes that an unfinished copy lacks,
    // or the bytes of a fenced writer.
    return candidates.stream()
        .filter(replica -> !replica.truncated() && replica.report().getStamp() == maxStamp)
        .mapToLong(Replica::getLength)
        .filter(length -> length == maxLength)
        .findAny();
  }

  /**
   * Returns the length that an operator accepts: the decided one, or else the longest candidate's.
   * It is below {@code unreadableLength}, and 0 if no candidate is.
   */
  static long chooseLongest(BlockRecord block, SourceEvidence evidence, long unreadableLength) {
    long maxLength =
        Math.min(unreadableLength - 1, decideLength(block, evidence).orElse(Long.MAX_VALUE));
    return streamLengths(listCandidates(block, evidence))
        .filter(length -> length <= maxLength)
        .max()
        .orElse(0);
  }

  /** Omits unfinished copies, which have the stamp 0, and what the restored state has outdated. */
  private static List<Replica> listCandidates(BlockRecord block, SourceEvidence evidence) {
    return evidence.replicas().stream()
        .filter(replica -> replica.getLength() >= block.getLength())
        .filter(
            replica ->
                replica.report().getSealed()
                    || replica.report().getStamp() >= block.getSourceStamp())
        .toList();
  }

  private static LongStream streamLengths(List<Replica> replicas) {
    return replicas.stream().mapToLong(Replica::getLength);
  }
}
