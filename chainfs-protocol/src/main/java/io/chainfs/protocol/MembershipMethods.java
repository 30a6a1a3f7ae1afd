package io.chainfs.protocol;

import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;

/** Calls from storage nodes to the metadata leader. */
public final class MembershipMethods {
  public static final RpcMethod<RegisterNodeRequest, RegisterNodeResponse> REGISTER_NODE =
      new RpcMethod<>(
          200,
          "RegisterNode",
          Role.NODE,
          RegisterNodeRequest.parser(),
          RegisterNodeResponse.parser());
  public static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
      new RpcMethod<>(
          201, "Heartbeat", Role.NODE, HeartbeatRequest.parser(), HeartbeatResponse.parser());

  private MembershipMethods() {}
}
