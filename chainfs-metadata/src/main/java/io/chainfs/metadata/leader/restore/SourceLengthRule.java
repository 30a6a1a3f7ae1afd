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
 * the only evidence after a purge, and yields to the original's seal.
 *
 * <p>Beside a copy, with three lost hosts, or if the file may have been deleted since an outdated
 * source, the seals may exist no more or be unreachable. Only three open replicas with the same
 * stamp then prove that the block has none, because each rebuild and each lease recovery raises the
 * stamp of at least one member of the preceding pipeline.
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
    long maxStamp =
        candidates.stream().mapToLong(replica -> replica.report().getStamp()).max().orElse(0);
    List<Replica> newestReplicas =
        candidates.stream().filter(replica -> replica.report().getStamp() == maxStamp).toList();
    boolean purgePossible =
        evidence.replicas().stream().anyMatch(replica -> replica.isCopy() && replica.isFinished());
    // On fewer hosts, the candidates may be the stale remainder of a deleted or purged block.
    long hostCount =
        complete && !purgePossible && !evidence.sourceOutdated()
            ? countHosts(candidates) + evidence.lostHostCount()
            : countHosts(newestReplicas);
    if (hostCount < Limits.REPLICA_COUNT) {
      return OptionalLong.empty();
    }
    // A longer replica with a lower stamp has either flushed bytes that an unfinished copy lacks,
    // or the bytes of a fenced writer.
    return newestReplicas.stream()
        .filter(replica -> !replica.truncated())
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

  private static long countHosts(List<Replica> replicas) {
    return replicas.stream().map(Replica::host).distinct().count();
  }

  private static LongStream streamLengths(List<Replica> replicas) {
    return replicas.stream().mapToLong(Replica::getLength);
  }
}
