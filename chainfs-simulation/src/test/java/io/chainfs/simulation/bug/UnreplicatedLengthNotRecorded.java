package io.chainfs.simulation.bug;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.transport.simulation.SimulatedFrame;

/** A member claims that all others report its length, so no reader records it in metadata. */
final class UnreplicatedLengthNotRecorded implements PlantedBug {
  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)) {
      frame.replaceMessage(
          frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH).toBuilder()
              .setReplicated(true)
              .build());
    }
  }
}
