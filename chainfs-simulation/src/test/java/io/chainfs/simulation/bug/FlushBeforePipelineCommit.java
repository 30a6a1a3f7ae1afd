package io.chainfs.simulation.bug;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.simulation.SimulatedFrame;

/** A writer sends the commit of its pipeline, but does not wait for the response. */
final class FlushBeforePipelineCommit implements PlantedBug {
  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.isRequest(NamespaceMethods.COMMIT)) {
      CommitRequest request = frame.parseRequest(NamespaceMethods.COMMIT);
      if (request.hasBlock() && !request.getBlock().getSeal()) {
        frame.forgeResponse(Empty.getDefaultInstance());
      }
    }
  }
}
