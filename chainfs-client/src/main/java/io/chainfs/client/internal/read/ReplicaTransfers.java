package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcReply;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Receives and verifies replica data for one client. Bulk reads run on transfer loops, so they use
 * several cores and never delay the flushes on the client's loop, to which this class is confined.
 */
final class ReplicaTransfers {
  private record TransferLoop(EventLoop loop, RpcClient rpc) {}

  private final PinnedNetwork network;
  private final RpcClient rpc;
  private final List<Network> transferNetworks;
  private final Map<Integer, TransferLoop> loopsByIndex = new HashMap<>();
  private final Map<String, TransferLoop> loopsByAddress = new HashMap<>();
  private int firstLoopIndex;
  private boolean closed;

  ReplicaTransfers(PinnedNetwork network, RpcClient rpc, List<Network> transferNetworks) {
    this.network = network;
    this.rpc = rpc;
    this.transferNetworks = transferNetworks;
  }

  /**
   * Completes on the client's loop with the requested range, which the caller releases. A transfer
   * loop may call {@code responseNeeded}.
   */
  CompletableFuture<ByteBuf> readRange(
      String address,
      TrafficClass trafficClass,
      ReadReplicaRequest request,
      Duration timeout,
      BooleanSupplier responseNeeded) {
    // After close, the client's own RpcClient refuses the call.
    if (trafficClass != TrafficClass.BULK || closed) {
      return callReplica(rpc, address, trafficClass, request, timeout, responseNeeded);
    }
    TransferLoop transfer = loopsByAddress.computeIfAbsent(address, unused -> assignLoop());
    CompletableFuture<CompletableFuture<ByteBuf>> outcome = new CompletableFuture<>();
    transfer
        .loop()
        .execute(
            () -> {
              CompletableFuture<ByteBuf> call =
                  callReplica(
                      transfer.rpc(), address, trafficClass, request, timeout, responseNeeded);
              call.whenCompleteAsync(
                  (data, error) -> outcome.complete(call), network.getEventLoop());
            });
    return outcome.thenCompose(call -> call);
  }

  void close() {
    closed = true;
    loopsByIndex.values().forEach(transfer -> transfer.loop().execute(transfer.rpc()::close));
  }

  /** Assigns nodes to loops in round-robin order, from a start that varies among clients. */
  private TransferLoop assignLoop() {
    if (loopsByAddress.isEmpty()) {
      firstLoopIndex = network.getEventLoop().getRandom().nextInt(transferNetworks.size());
    }
    return loopsByIndex.computeIfAbsent(
        (firstLoopIndex + loopsByAddress.size()) % transferNetworks.size(),
        index -> {
          Network transferNetwork = network.createSibling(transferNetworks.get(index), List.of());
          return new TransferLoop(transferNetwork.getEventLoop(), new RpcClient(transferNetwork));
        });
  }

  private static CompletableFuture<ByteBuf> callReplica(
      RpcClient rpc,
      String address,
      TrafficClass trafficClass,
      ReadReplicaRequest request,
      Duration timeout,
      BooleanSupplier responseNeeded) {
    try {
      return rpc.callWithProgressTimeout(
              address, trafficClass, StorageMethods.READ_REPLICA, request, timeout, responseNeeded)
          .thenCompose(reply -> verifyReply(request, reply));
    } catch (OutOfMemoryError e) {
      return failedFuture(e);
    }
  }

  /** Returns a completed future, whose value takes over the reference to the attachment. */
  private static CompletableFuture<ByteBuf> verifyReply(
      ReadReplicaRequest request, RpcReply<ReadReplicaResponse> reply) {
    try {
      return completedFuture(Checksums.verifyRead(request, reply.message(), reply.attachment()));
    } catch (ChainFsException e) {
      reply.attachment().release();
      return failedFuture(e);
    }
  }
}
