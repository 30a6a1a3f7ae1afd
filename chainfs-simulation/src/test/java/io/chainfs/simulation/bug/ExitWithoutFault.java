package io.chainfs.simulation.bug;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.transport.simulation.SimulatedFrame;

/** A restarted node rejects the first answer to its registration, and works after another start. */
final class ExitWithoutFault implements PlantedBug {
  private boolean triggered;

  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (triggered
        || !frame.isSuccessfulResponse(MembershipMethods.REGISTER_NODE)
        || frame.parseRequest(MembershipMethods.REGISTER_NODE).getClusterId().isEmpty()) {
      return;
    }
    RegisterNodeResponse.Builder response =
        frame.parseResponse(MembershipMethods.REGISTER_NODE).toBuilder();
    if (response.getRecordedBootId() == 0) {
      triggered = true;
      response.getAuthorityBuilder().setClusterId("other");
      frame.replaceMessage(response.build());
    }
  }
}
