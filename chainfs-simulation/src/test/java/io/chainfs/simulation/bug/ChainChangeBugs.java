package io.chainfs.simulation.bug;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashSet;
import java.util.Set;

/** Bugs in the commit of a chain change. */
final class ChainChangeBugs {
  private ChainChangeBugs() {}

  /**
   * The open block is invisible from the commit of its new chain until that chain's next packet.
   */
  static final class HidesBlock implements PlantedBug {
    private final Set<Long> hiddenStamps = new HashSet<>();

    @Override
    public void interceptFrame(SimulatedFrame frame) {
      if (frame.getType() == FrameType.REQUEST && Frames.isChainChangeCommit(frame)) {
        hiddenStamps.add(frame.parseRequest(NamespaceMethods.COMMIT).getBlock().getStamp());
      } else if (frame.getType() == FrameType.PACKET) {
        hiddenStamps.remove(ChainFrames.getStamp(Frames.wrap(frame)));
      } else if (frame.isSuccessfulResponse(NamespaceMethods.LOCATE_BLOCKS)) {
        LocateBlocksResponse page = frame.parseResponse(NamespaceMethods.LOCATE_BLOCKS);
        int lastIndex = page.getBlocksCount() - 1;
        if (lastIndex >= 0
            && !page.getBlocks(lastIndex).getSealed()
            && hiddenStamps.contains(page.getBlocks(lastIndex).getStamp())) {
          frame.replaceMessage(page.toBuilder().removeBlocks(lastIndex).build());
        }
      }
    }
  }

  /** A recorded writer commits its new chain with a length that the leader refuses. */
  static final class CommitsNegativeLength implements PlantedBug {
    @Override
    public void interceptFrame(SimulatedFrame frame) {
      if (frame.getType() == FrameType.REQUEST
          && Frames.isChainChangeCommit(frame)
          && frame.getSource().startsWith("writer")) {
        CommitRequest.Builder request = frame.parseRequest(NamespaceMethods.COMMIT).toBuilder();
        request.getBlockBuilder().setLength(-1);
        frame.replaceMessage(request.build());
      }
    }
  }
}
