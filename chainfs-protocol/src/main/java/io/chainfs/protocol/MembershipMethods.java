package io.chainfs.protocol;

import io.chainfs.protocol.message.Empty;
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

  /**
   * Succeeds if the leader would admit the registration, so that the node may format its empty
   * directories. Commits nothing.
   */
  public static final RpcMethod<RegisterNodeRequest, Empty> CHECK_DIRECTORIES =
      new RpcMethod<>(
          202, "CheckDirectories", Role.NODE, RegisterNodeRequest.parser(), Empty.parser());

  /** Succeeds once a serving node's record has the request's directories. */
  public static final RpcMethod<RegisterNodeRequest, Empty> REPLACE_DIRECTORIES =
      new RpcMethod<>(
          203, "ReplaceDirectories", Role.NODE, RegisterNodeRequest.parser(), Empty.parser());

  private MembershipMethods() {}
}
