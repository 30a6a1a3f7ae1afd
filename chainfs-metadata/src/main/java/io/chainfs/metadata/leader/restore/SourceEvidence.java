package io.chainfs.metadata.leader.restore;

import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.Collection;
import java.util.List;

/**
 * The answers of all storage nodes that are not lost, about the source blocks of a restore.
 *
 * @param directoryFailed whether an answer may be incomplete
 * @param sourceOutdated whether the discarded history may have deleted a block
 */
record SourceEvidence(
    List<Replica> replicas, int lostHostCount, boolean directoryFailed, boolean sourceOutdated) {
  /**
   * A replica of a source block.
   *
   * @param truncated whether damage may have shortened it
   */
  record Replica(ReplicaLocation location, String host, ReplicaReport report, boolean truncated) {
    long getLength() {
      return report.getLength();
    }

    /** Returns whether a restore made this replica, or the one from which it was repaired. */
    boolean isCopy() {
      return BlockIds.isReplacement(report.getBlockId());
    }

    /** A replica that is still being copied has the stamp 0. */
    boolean isFinished() {
      return report.getSealed() || report.getStamp() != 0;
    }

    String describe() {
      return "%s has length=%d %s%s%s"
          .formatted(
              location.getAddress(),
              getLength(),
              report.getSealed() ? "sealed" : "stamp=" + report.getStamp(),
              report.getDamaged() ? " damaged" : "",
              isCopy() ? " (the result of an earlier restore)" : "");
    }
  }

  SourceEvidence selectBlocks(Collection<Long> blockIds) {
    return new SourceEvidence(
        replicas.stream()
            .filter(replica -> blockIds.contains(replica.report.getBlockId()))
            .toList(),
        lostHostCount,
        directoryFailed,
        sourceOutdated);
  }
}
