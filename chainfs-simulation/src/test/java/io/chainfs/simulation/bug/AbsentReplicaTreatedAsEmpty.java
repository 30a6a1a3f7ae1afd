package io.chainfs.simulation.bug;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.transport.simulation.SimulatedFrame;

/** A node answers with length 0 for a replica that it does not have or cannot trust. */
final class AbsentReplicaTreatedAsEmpty implements PlantedBug {
  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if ((frame.isResponse(StorageMethods.FENCE_REPLICA)
            || frame.isResponse(StorageMethods.GET_REPLICA_LENGTH))
        && frame
            .getError()
            .filter(error -> error.getCode() == ErrorCode.REPLICA_UNKNOWN)
            .isPresent()) {
      frame.replaceMessage(ReplicaLength.getDefaultInstance());
    }
  }
}
