package io.chainfs.metadata.service.group;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.NodeAddresses;
import io.chainfs.metadata.message.RelayedResponse;
import io.chainfs.metadata.message.RelayedStorageCall;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Passes a leader's call through another member to a storage node that only the latter reaches. */
public final class StorageCallRelay {
  /** The calls that a close and a lease recovery need. */
  public static final List<RpcMethod<?, ?>> METHODS =
      List.of(
          StorageMethods.GET_REPLICA_LENGTH,
          StorageMethods.FENCE_REPLICA,
          StorageMethods.COPY_REPLICA,
          StorageMethods.SURVEY_NODE);

  private final RpcClient rpcClient;

  public StorageCallRelay(RpcClient rpcClient) {
    this.rpcClient = rpcClient;
  }

  /** Calls the node at {@code address} through the first member that reports a link to it. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
      List<String> memberAddresses,
      String address,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout) {
    RelayedStorageCall call =
        RelayedStorageCall.newBuilder()
            .setAddress(address)
            .setMethodId(method.id())
            .setRequest(request.toByteString())
            .setTimeoutMillis(timeout.toMillis())
            .build();
    return findMember(memberAddresses, address)
        .thenCompose(
            member -> rpcClient.call(member, ServiceMethods.RELAY_STORAGE_CALL, call, timeout))
        .thenApply(
            response -> {
              try {
                return CallRelay.parseMessage(method.responseParser(), response.getResponse());
              } catch (ChainFsException e) {
                throw new CompletionException(e);
              }
            });
  }

  /** Serves {@link ServiceMethods#RELAY_STORAGE_CALL}, for registered nodes only. */
  public CompletableFuture<RelayedResponse> forwardCall(
      RelayedStorageCall call, List<String> registeredAddresses) throws ChainFsException {
    if (!registeredAddresses.contains(call.getAddress())) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "no storage node is registered at address=" + call.getAddress());
    }
    if (call.getTimeoutMillis() <= 0 || call.getTimeoutMillis() > Integer.MAX_VALUE) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "timeoutMillis=%d is out of range".formatted(call.getTimeoutMillis()));
    }
    for (RpcMethod<?, ?> method : METHODS) {
      if (method.id() == call.getMethodId()) {
        return sendRequest(method, call);
      }
    }
    throw new ChainFsException(
        ErrorCode.UNSUPPORTED_VERSION, "methodId=%d is not relayed".formatted(call.getMethodId()));
  }

  private <Q extends MessageLite> CompletableFuture<RelayedResponse> sendRequest(
      RpcMethod<Q, ?> method, RelayedStorageCall call) throws ChainFsException {
    Q request = CallRelay.parseMessage(method.requestParser(), call.getRequest());
    return rpcClient
        .call(call.getAddress(), method, request, Duration.ofMillis(call.getTimeoutMillis()))
        .thenApply(
            response -> RelayedResponse.newBuilder().setResponse(response.toByteString()).build());
  }

  private CompletableFuture<String> findMember(List<String> memberAddresses, String address) {
    NodeAddresses request = NodeAddresses.newBuilder().addAddresses(address).build();
    Duration timeout = NodeProber.PROBE_TIMEOUT.multipliedBy(2);
    CompletableFuture<String> result = new CompletableFuture<>();
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (String member : memberAddresses) {
      probes.add(
          rpcClient
              .call(member, ServiceMethods.PROBE_NODES, request, timeout)
              .thenApply(reached -> reached.getAddressesCount() > 0 && result.complete(member)));
    }
    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (probed, error) ->
                result.completeExceptionally(
                    new ChainFsException(
                        ErrorCode.UNAVAILABLE, "no metadata member reaches address=" + address)));
    return result;
  }
}
