package io.chainfs.storage.read;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ChecksumReplicaResponse;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ReadBatchRequest;
import io.chainfs.protocol.message.ReadBatchResponse;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.ActiveReplica;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcReply;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Serves replica data and visible lengths to readers and copying nodes. */
public final class ReadService {
  private final EventLoop loop;
  private final AccessControl access;
  private final ReplicaTable replicas;
  private final Counter readBytes;

  public ReadService(
      EventLoop loop, AccessControl access, ReplicaTable replicas, MeterRegistry meters) {
    this.loop = loop;
    this.access = access;
    this.replicas = replicas;
    readBytes = meters.counter("chainfs.storage.served.bytes");
  }

  public CompletableFuture<RpcReply<ChecksumReplicaResponse>> computeChecksum(
      PeerIdentity peer, ReadReplicaRequest request) throws ChainFsException {
    return readReplica(peer, request)
        .thenApply(chunks -> RangeChecksum.createReply(request, chunks));
  }

  /** Also serves the open replicas that are withheld from readers. */
  public CompletableFuture<RpcReply<ReadReplicaResponse>> exportReplica(ReadReplicaRequest request)
      throws ChainFsException {
    access.checkServing();
    checkRange(request.getOffset(), request.getLength());
    Replica replica = replicas.getStored(request.getReplicaId());
    long length = Math.min(request.getLength(), replica.getDurableLength() - request.getOffset());
    return length > 0
        ? replica.read(request.getOffset(), (int) length).thenApply(ReadService::createReply)
        : createEmptyReply(ReadReplicaResponse.getDefaultInstance());
  }

  private static void checkRange(long offset, int length) throws ChainFsException {
    if (offset < 0 || length <= 0 || length > Limits.MAX_READ_BYTES) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "offset=%d must not be negative, and length=%d must be in [1, %d]"
              .formatted(offset, length, Limits.MAX_READ_BYTES));
    }
  }

  public CompletableFuture<RpcReply<ReadReplicaResponse>> readReplica(
      PeerIdentity peer, ReadReplicaRequest request) throws ChainFsException {
    long readableLength = access.checkRead(peer, request.getBlockId(), request.getToken());
    checkRange(request.getOffset(), request.getLength());
    long offset = request.getOffset();
    int length = request.getLength();
    if (offset > readableLength - length) {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED,
          "offset=%d length=%d exceeds the token's length=%d of blockId=%d"
              .formatted(offset, length, readableLength, request.getBlockId()));
    }
    Replica replica =
        request.getIncludeWithheld() && peer.role() == Role.NODE
            ? ReplicaTable.requireStamp(
                replicas.getStored(request.getReplicaId()), request.getStamp())
            : getReadableReplica(request);
    if (offset > replica.getDurableLength() - length) {
      throw new ChainFsException(
          ErrorCode.STALE_REPLICA,
          "offset=%d length=%d exceeds durableLength=%d of replicaId=%d"
              .formatted(offset, length, replica.getDurableLength(), request.getReplicaId()));
    }
    readBytes.increment(length);
    return replica
        .read(offset, length, peer.role() == Role.USER ? WorkClass.READ : getWorkClass(request))
        .thenApply(chunks -> createReply(truncateChunks(chunks, readableLength)));
  }

  private static WorkClass getWorkClass(ReadReplicaRequest request) {
    return switch (request.getPurpose()) {
      case COPY_RECOVERY -> WorkClass.RECOVERY_READ;
      case COPY_URGENT_REPAIR -> WorkClass.URGENT_REPAIR_READ;
      case COPY_REPAIR -> WorkClass.REPAIR_READ;
      default -> WorkClass.READ;
    };
  }

  /**
   * Omits the bytes if they exceed the request's limit, because the standby then paces its copy.
   */
  public CompletableFuture<RpcReply<ReadBatchResponse>> readBatch(ReadBatchRequest request)
      throws ChainFsException {
    access.checkServing();
    long offset = request.getOffset();
    checkRange(offset, request.getMaxLength());
    getReplicaOfBlock(request.getReplicaId(), request.getBlockId());
    Replica replica = replicas.getTrusted(request.getReplicaId(), request.getStamp());
    ReadBatchResponse.Builder response = ReadBatchResponse.newBuilder();
    if (replica.isSealed()) {
      return createEmptyReply(response.setSealed(true).build());
    }
    ActiveReplica active = replicas.activate(replica);
    ActiveReplica.Appender stream = active.getAppender();
    long length = active.getVisibleLength() - offset;
    response.setVisibleLength(active.getVisibleLength());
    response.setBulk(stream != null && stream.isBulkStream());
    if (response.getBulk() || length > request.getMaxLength()) {
      return createEmptyReply(response.build());
    }
    if (stream != null && request.hasStandby()) {
      stream.onStandbyCaughtUp(request.getStandby());
    }
    if (length <= 0) {
      return createEmptyReply(response.build());
    }
    return replica
        .read(offset, (int) length)
        .thenApply(
            chunks ->
                new RpcReply<>(
                    response.setChunks(createReply(chunks).message()).build(), chunks.data()));
  }

  private static <R extends MessageLite> CompletableFuture<RpcReply<R>> createEmptyReply(
      R message) {
    return CompletableFuture.completedFuture(new RpcReply<>(message, Unpooled.EMPTY_BUFFER));
  }

  /** The last chunk can hold bytes that a truncation has removed from the file. */
  private static Replica.Chunks truncateChunks(Replica.Chunks chunks, long endOffset) {
    ByteBuf data = chunks.data();
    if (endOffset - chunks.offset() >= data.readableBytes()) {
      return chunks;
    }
    int length = (int) (endOffset - chunks.offset());
    int lastIndex = (length - 1) / Checksums.CHUNK_BYTES;
    int lastOffset = lastIndex * Checksums.CHUNK_BYTES;
    int[] checksums = Arrays.copyOf(chunks.checksums(), lastIndex + 1);
    checksums[lastIndex] =
        Checksums.compute(data, data.readerIndex() + lastOffset, length - lastOffset);
    return new Replica.Chunks(chunks.offset(), data.slice(data.readerIndex(), length), checksums);
  }

  /** The intact chunks of a damaged replica may be the last ones, so a copy can read them. */
  private Replica getReadableReplica(ReadReplicaRequest request) throws ChainFsException {
    Replica damaged =
        request.getCopy()
            ? replicas.findDamaged(request.getReplicaId(), request.getBlockId())
            : null;
    if (damaged != null) {
      return ReplicaTable.requireStamp(damaged, request.getStamp());
    }
    Replica replica = getReplicaOfBlock(request.getReplicaId(), request.getBlockId());
    return replica.isSealed()
        ? replica
        : replicas.getTrusted(request.getReplicaId(), request.getStamp());
  }

  private ReplicaLength describeLoss(GetReplicaLengthRequest request) {
    ReplicaLength.Builder response = ReplicaLength.newBuilder().setLost(true);
    Replica damaged = replicas.findDamaged(request.getReplicaId(), request.getBlockId());
    if (damaged == null || (!damaged.isSealed() && damaged.getStamp() < request.getStamp())) {
      return response.build();
    }
    long length = damaged.isSealed() ? damaged.getLength() : damaged.getDurableLength();
    if (damaged.isSealed() || replicas.hasCertainLength(damaged)) {
      response.setDamagedLength(length);
    }
    if (response.hasDamagedLength() || damaged.hasProvableLength()) {
      response.setDamagedReplica(ReplicaTable.createReport(damaged).toBuilder().setLength(length));
    }
    return response.build();
  }

  private static RpcReply<ReadReplicaResponse> createReply(Replica.Chunks chunks) {
    ReadReplicaResponse.Builder response =
        ReadReplicaResponse.newBuilder().setOffset(chunks.offset());
    for (int checksum : chunks.checksums()) {
      response.addChecksums(checksum);
    }
    return new RpcReply<>(response.build(), chunks.data());
  }

  public CompletableFuture<ReplicaLength> awaitLength(
      PeerIdentity peer, GetReplicaLengthRequest request) throws ChainFsException {
    access.checkLengthQuery(peer, request.getBlockId(), request.getToken());
    if (request.getLossCheckStorageId() == replicas.getStorageId()
        && replicas.isLost(request.getReplicaId(), request.getStamp(), request.getKnownLength())) {
      return CompletableFuture.completedFuture(describeLoss(request));
    }
    boolean following = request.getWaitMillis() > 0;
    ReplicaLength current = getLength(request, following);
    if (current.getSealed() || current.getLength() > request.getKnownLength() || !following) {
      return CompletableFuture.completedFuture(current);
    }
    return replicas
        .activate(replicas.getExisting(request.getReplicaId()))
        .awaitChange(
            loop, Duration.ofMillis(Math.min(request.getWaitMillis(), Limits.MAX_WAIT_MILLIS)))
        .thenApply(
            changed -> {
              try {
                // A lost head confirms nothing, although it may have acked a flush.
                return getLength(request, changed);
              } catch (ChainFsException e) {
                throw new CompletionException(e);
              }
            });
  }

  /**
   * {@code preferReplicated} omits the bytes that some members may lack. The result may then miss
   * flushed bytes, so it serves only followers.
   */
  private ReplicaLength getLength(GetReplicaLengthRequest request, boolean preferReplicated)
      throws ChainFsException {
    getReplicaOfBlock(request.getReplicaId(), request.getBlockId());
    Replica replica = replicas.getTrusted(request.getReplicaId(), request.getStamp());
    ReplicaLength.Builder response = ReplicaLength.newBuilder().setStamp(replica.getStamp());
    if (replica.isSealed()) {
      return response.setSealed(true).setReplicated(true).setLength(replica.getLength()).build();
    }
    ActiveReplica active = replicas.activate(replica);
    response.setRestarted(active.isRestarted());
    if (active.hasReplicatedLength(request.getStamp())
        && (preferReplicated || active.getReplicatedLength() == active.getVisibleLength())) {
      return response.setLength(active.getReplicatedLength()).setReplicated(true).build();
    }
    response.setFanOut(active.isFanOut());
    return access
        .checkServing()
        .signLength(request.getBlockId(), response.setLength(active.getVisibleLength()).build());
  }

  /** A token names a block, so it must not open a replica of another block. */
  private Replica getReplicaOfBlock(long replicaId, long blockId) throws ChainFsException {
    Replica replica = replicas.getExisting(replicaId);
    if (replica.getBlockId() != blockId) {
      throw new ChainFsException(
          ErrorCode.REPLICA_UNKNOWN,
          "replicaId=%d is not a replica of blockId=%d".formatted(replicaId, blockId));
    }
    return replica;
  }
}
