package io.chainfs.protocol;

import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.List;

/**
 * The links of the chains that can succeed a pipeline. Such a chain has the two survivors in their
 * order, followed by the spare of the member that has left.
 */
public final class Spares {
  /** The member index of the client. */
  public static final int WRITER = -1;

  private Spares() {}

  /** Returns the nodes to which a participant would need a new link after a change. */
  public static List<ReplicaLocation> listStandbyPeers(OpenStream request, int memberIndex) {
    Pipeline pipeline = request.getPipeline();
    List<ReplicaLocation> spares = pipeline.getSparesList();
    if (spares.size() != Limits.REPLICA_COUNT || (request.getFanOut() && memberIndex != WRITER)) {
      return List.of();
    }
    List<ReplicaLocation> peers =
        switch (memberIndex) {
          case WRITER -> request.getFanOut() ? spares : listNextHeads(request);
          case 0 -> List.of(pipeline.getMembers(2));
          case 1 -> spares.subList(2, 3);
          default -> spares.subList(0, 2);
        };
    return peers.size() == 1 ? peers : peers.stream().distinct().toList();
  }

  /** A bulk writer closes the link of a failed stream, which holds obsolete packets. */
  private static List<ReplicaLocation> listNextHeads(OpenStream request) {
    return request.getPipeline().getMembersList().subList(request.getBulk() ? 0 : 1, 2);
  }

  /** Returns the value of {@code AllocatePipelineRequest.spare_storage_ids} for a successor. */
  public static List<Long> listStorageIds(Pipeline pipeline) {
    return pipeline.getSparesList().stream().map(ReplicaLocation::getStorageId).toList();
  }
}
