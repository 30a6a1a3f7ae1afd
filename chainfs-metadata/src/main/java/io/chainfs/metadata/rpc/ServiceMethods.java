package io.chainfs.metadata.rpc;

import io.chainfs.metadata.message.NodeAddresses;
import io.chainfs.metadata.message.RelayedCall;
import io.chainfs.metadata.message.RelayedResponse;
import io.chainfs.metadata.message.RelayedStorageCall;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ServerLevel;

/** Calls between the members' services, on the client RPC port. */
public final class ServiceMethods {
  public static final RpcMethod<RelayedCall, RelayedResponse> RELAY_CALL =
      new RpcMethod<>(470, "RelayCall", Role.NODE, RelayedCall.parser(), RelayedResponse.parser());

  /** Returns those of the storage nodes that the member reaches. */
  public static final RpcMethod<NodeAddresses, NodeAddresses> PROBE_NODES =
      new RpcMethod<>(471, "ProbeNodes", Role.NODE, NodeAddresses.parser(), NodeAddresses.parser());

  public static final RpcMethod<Empty, ServerLevel> GET_FEATURE_LEVEL =
      new RpcMethod<>(472, "GetFeatureLevel", Role.NODE, Empty.parser(), ServerLevel.parser());

  /** Fails with the storage node's error. */
  public static final RpcMethod<RelayedStorageCall, RelayedResponse> RELAY_STORAGE_CALL =
      new RpcMethod<>(
          473,
          "RelayStorageCall",
          Role.NODE,
          RelayedStorageCall.parser(),
          RelayedResponse.parser());

  private ServiceMethods() {}
}
