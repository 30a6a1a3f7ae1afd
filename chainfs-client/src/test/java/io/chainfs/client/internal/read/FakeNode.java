package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ChecksumReplicaResponse;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.rpc.RpcReply;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A storage node whose replicas have generated content and scripted lengths. */
final class FakeNode {
  static final Duration TOKEN_LIFETIME = Duration.ofMinutes(5);

  final SimulatedProcess process;
  final List<ReadReplicaRequest> readRequests = new ArrayList<>();
  final Map<Long, ReplicaLength> replicasByBlockId = new HashMap<>();
  boolean restarted;

  /** The offset of a flipped byte in every replica, or -1. */
  long corruptOffset = -1;

  /** Reads at this offset never complete. -1 selects none. */
  long hungOffset = -1;

  private final Simulation simulation;
  private final int storageId;
  private CompletableFuture<Void> nextChange = new CompletableFuture<>();

  FakeNode(Simulation simulation, int storageId) {
    this.simulation = simulation;
    this.storageId = storageId;
    process = simulation.startProcess("storage-" + storageId);
    RpcServer server = new RpcServer(process.getEventLoop());
    server.setClusterUuid(() -> FakeCluster.CLUSTER_UUID);
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        ReadReplicaRequest::getLength,
        (peer, request) ->
            request.getOffset() == hungOffset
                ? new CompletableFuture<>()
                : completedFuture(readReplica(request)));
    server.register(
        StorageMethods.CHECKSUM_REPLICA,
        (peer, request) -> completedFuture(computeChecksum(request)));
    server.register(StorageMethods.GET_REPLICA_LENGTH, (peer, request) -> awaitLength(request));
    process.listen(process.getName() + ":1", server::accept);
  }

  static ByteString createToken(Simulation simulation) {
    return ByteString.copyFromUtf8("epoch-" + simulation.nanoTime() / TOKEN_LIFETIME.toNanos());
  }

  static byte[] generateContent(long blockId, long offset, int length) {
    byte[] content = new byte[length];
    for (int index = 0; index < length; index++) {
      content[index] = (byte) ((((blockId << 32) + offset + index) * 0x9E3779B97F4A7C15L) >>> 56);
    }
    return content;
  }

  ReplicaLocation getLocation(FakeCluster.Block block) {
    return ReplicaLocation.newBuilder()
        .setStorageId(storageId)
        .setReplicaId(10 * block.blockId + storageId)
        .setAddress(process.getName() + ":1")
        .build();
  }

  void storeReplica(FakeCluster.Block block, int length) {
    replicasByBlockId.put(
        block.blockId,
        ReplicaLength.newBuilder()
            .setLength(length)
            .setStamp(block.stamp)
            .setSealed(block.sealed)
            .build());
    CompletableFuture<Void> change = nextChange;
    nextChange = new CompletableFuture<>();
    process.getEventLoop().execute(() -> change.complete(null));
  }

  private ReplicaLength getReplica(long blockId, ByteString token) throws ChainFsException {
    if (!token.equals(createToken(simulation))) {
      throw new ChainFsException(ErrorCode.PERMISSION_DENIED, "expired block token");
    }
    if (!replicasByBlockId.containsKey(blockId)) {
      throw new ChainFsException(ErrorCode.REPLICA_UNKNOWN, "the replica is absent");
    }
    return replicasByBlockId.get(blockId);
  }

  private CompletableFuture<ReplicaLength> awaitLength(GetReplicaLengthRequest request)
      throws ChainFsException {
    ReplicaLength replica = getReplica(request.getBlockId(), request.getToken());
    boolean changed = replica.getSealed() || replica.getLength() > request.getKnownLength();
    Duration wait = Duration.ofMillis(changed ? 0 : request.getWaitMillis());
    return process
        .getEventLoop()
        .sleep(wait)
        .applyToEither(
            nextChange,
            unused ->
                replicasByBlockId.get(request.getBlockId()).toBuilder()
                    .setRestarted(restarted)
                    .setReplicated(
                        (storageId % 3 == 0 || request.getWaitMillis() > 0) && !restarted)
                    .build());
  }

  private ChecksumReplicaResponse computeChecksum(ReadReplicaRequest request)
      throws ChainFsException {
    RpcReply<ReadReplicaResponse> reply = readReplica(request);
    ByteBuf range = Checksums.verifyRead(request, reply.message(), reply.attachment());
    return ChecksumReplicaResponse.newBuilder()
        .setChecksum(Checksums.compute(range, 0, request.getLength()))
        .build();
  }

  private RpcReply<ReadReplicaResponse> readReplica(ReadReplicaRequest request)
      throws ChainFsException {
    readRequests.add(request);
    long replicaLength = getReplica(request.getBlockId(), request.getToken()).getLength();
    long endOffset = request.getOffset() + request.getLength();
    if (endOffset > replicaLength) {
      throw new ChainFsException(ErrorCode.STALE_REPLICA, "the replica is too short");
    }
    int chunkBytes = Checksums.CHUNK_BYTES;
    long offset = request.getOffset() / chunkBytes * chunkBytes;
    int length =
        (int) (Math.min(replicaLength, endOffset + Math.floorMod(-endOffset, chunkBytes)) - offset);
    ByteBuf data = Unpooled.wrappedBuffer(generateContent(request.getBlockId(), offset, length));
    ReadReplicaResponse.Builder response = ReadReplicaResponse.newBuilder().setOffset(offset);
    for (int index = 0; index < length; index += chunkBytes) {
      response.addChecksums(Checksums.compute(data, index, Math.min(chunkBytes, length - index)));
    }
    if (corruptOffset >= offset && corruptOffset < offset + length) {
      data.array()[(int) (corruptOffset - offset)] ^= 1;
    }
    return new RpcReply<>(response.build(), data);
  }
}
