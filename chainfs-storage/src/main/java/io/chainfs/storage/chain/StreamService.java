package io.chainfs.storage.chain;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.chain.ControlFrames;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;

/** Opens a shard's streams and routes incoming chain frames to them. */
public final class StreamService {

  private final ChainStream.Context context;
  private final AccessControl access;
  private final ReplicaTable replicas;
  private final ReplicaCopier copier;
  private final LongPredicate ownsBlock;
  private final ReplacementRequests replacements;
  private final LongObjectHashMap<ChainStream> streamsByStamp = new LongObjectHashMap<>();
  private Runnable firstStreamListener = () -> {};

  public StreamService(
      EventLoop loop,
      AccessControl access,
      ReplicaTable replicas,
      ReplicaCopier copier,
      ChainLinkPool links,
      FlowControl flowControl,
      TrafficStatistics statistics,
      int shardIndex,
      int shardCount) {
    this.access = access;
    this.replicas = replicas;
    this.copier = copier;
    ownsBlock = blockId -> Shards.getShardIndex(blockId, shardCount) == shardIndex;
    replacements = new ReplacementRequests(loop, shardCount);
    context =
        new ChainStream.Context(
            loop,
            replicas,
            links,
            flowControl,
            new StreamTicker(loop),
            statistics,
            new SpaceReserve(),
            this::removeStream);
  }

  /** Returns a handler that passes all frames but those of streams to {@code rpcHandler}. */
  public ConnectionHandler accept(Connection connection, ConnectionHandler rpcHandler) {
    UpstreamLink upstream = new UpstreamLink(context.loop(), connection);
    return new ConnectionHandler() {

      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        switch (frame.getByte(frame.readerIndex())) {
          case FrameType.PACKET -> routePacket(upstream, frame, /* verified= */ false);
          case FrameType.PING -> upstream.sendPong();
          case FrameType.OPEN_STREAM ->
              openStream(upstream, ControlFrames.parseMessage(frame, OpenStream.parser()));
          default -> rpcHandler.onFrame(frame);
        }
      }

      @Override
      public void onIntactPacket(ByteBuf frame) throws IOException {
        routePacket(upstream, frame, /* verified= */ true);
      }

      @Override
      public void onPartialFrame() {
        upstream.sendKeepalive();
      }

      @Override
      public void onClosed(ChainFsException cause) {
        upstream.abortStreams();
        rpcHandler.onClosed(cause);
      }
    };
  }

  public void setFirstStreamListener(Runnable listener) {
    firstStreamListener = listener;
  }

  public boolean hasStream(long stamp) {
    return streamsByStamp.containsKey(stamp);
  }

  public int getStreamCount() {
    return streamsByStamp.size();
  }

  /** Returns the nodes to which this shard's logs would forward without fan-out. */
  public List<ReplicaLocation> listBypassedPeers() {
    return streamsByStamp.values().stream()
        .map(ChainStream::findBypassedPeer)
        .filter(Objects::nonNull)
        .toList();
  }

  public void requestReplacements(HeartbeatResponse decision) {
    replacements.updateRequests(decision, streamsByStamp.values());
  }

  public void setSpace(long availableBytes, long reserveBytes) {
    context.spaceReserve().setSpace(availableBytes, reserveBytes);
  }

  /** Returns whether the node has only the space left that is reserved for flushed logs. */
  public boolean isReserveInUse() {
    return context.spaceReserve().isInUse();
  }

  /** Returns whether logs wait for this shard's CPU, disk or network. */
  public boolean isOverloaded() {
    return context.flowControl().getOverloadNanos() > 0;
  }

  /**
   * Like {@link #isOverloaded}, unless flushes are only slow, and no log has used up its credit.
   */
  public boolean hasLogBacklog() {
    return isOverloaded() && context.flowControl().hasBackloggedLogs();
  }

  public void cancelStreams(ChainFsException cause) {
    listStreams().forEach(stream -> stream.cancel(cause));
  }

  private void removeStream(ChainStream stream) {
    streamsByStamp.remove(stream.getStamp());
    replacements.removeStream(stream);
  }

  private void routePacket(UpstreamLink upstream, ByteBuf frame, boolean verified)
      throws ChainFsException {
    ChainFrames.checkHeaderLength(frame);
    ChainStream stream = streamsByStamp.get(ChainFrames.getStamp(frame));
    if (stream != null && !stream.getUpstream().equals(upstream)) {
      stream = null;
    }
    if (!verified && !ChainFrames.isIntact(frame)) {
      context.statistics().recordCorruptPacket();
      ChainFsException error =
          new ChainFsException(
              ErrorCode.CHECKSUM_MISMATCH,
              "corrupt packet at offset=" + ChainFrames.getOffset(frame));
      // A corrupt stamp may name another stream, so the offset must match too.
      if (stream == null || stream.getReceivedLength() != ChainFrames.getOffset(frame)) {
        throw error;
      }
      stream.cancel(error);
    } else if (stream != null) {
      // Without a stream, the packet was in flight when its stream ended with an error.
      stream.onPacket(frame);
    }
  }

  private void openStream(UpstreamLink upstream, OpenStream request) throws IOException {
    Pipeline pipeline = request.getPipeline();
    int memberIndex = request.getMemberIndex();
    if (memberIndex != 0 && !request.getFanOut() && upstream.getPeer().role() != Role.NODE) {
      throw new IOException("a client opened a stream at memberIndex=" + memberIndex);
    }

    if (request.getResume()) {
      resumeStream(upstream, request);
      return;
    }
    Replica replica;
    try {
      access.checkWrite(upstream.getPeer(), pipeline, memberIndex, request.getStartLength());
      if (!ownsBlock.test(pipeline.getBlockId())) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT,
            "blockId=" + pipeline.getBlockId() + " belongs to another shard than the connection");
      }
      if (streamsByStamp.containsKey(pipeline.getStamp())) {
        throw new ChainFsException(
            ErrorCode.STALE_STAMP, "stamp=" + pipeline.getStamp() + " is already open");
      }
      replica = prepareReplica(pipeline, pipeline.getMembers(memberIndex).getReplicaId());
    } catch (ChainFsException e) {
      upstream.sendError(pipeline.getStamp(), memberIndex, e);
      return;
    }
    ChainStream stream = new ChainStream(context, request, replicas.activate(replica), upstream);
    streamsByStamp.put(pipeline.getStamp(), stream);
    stream.start(request, copier);
    replacements.addStream(stream);
    if (streamsByStamp.size() == 1) {
      firstStreamListener.run();
    }
  }

  /** The pipeline's token is not checked again, because it may expire while its stream runs. */
  private void resumeStream(UpstreamLink upstream, OpenStream request) {
    long stamp = request.getPipeline().getStamp();
    ChainStream stream = streamsByStamp.get(stamp);
    if (stream != null && stream.canResume(request, upstream)) {
      stream.resume(request, upstream);
    } else {
      upstream.sendError(
          stamp,
          -1,
          new ChainFsException(
              ErrorCode.STALE_STAMP,
              "stamp=%d cannot resume at startLength=%d"
                  .formatted(stamp, request.getStartLength())));
    }
  }

  /** Returns the replica under the pipeline's stamp. A survivor is never created. */
  private Replica prepareReplica(Pipeline pipeline, long replicaId) throws ChainFsException {
    boolean survivor =
        pipeline.getSourcesList().stream().anyMatch(source -> source.getReplicaId() == replicaId);
    Replica replica =
        survivor
            ? replicas.getCommitted(replicaId, pipeline.getCommittedStamp())
            : replicas.getOrCreateMember(
                replicaId, pipeline.getBlockId(), pipeline.getCommittedStamp());
    // The stream would skip these bytes. They exist only if the metadata has issued an ID twice.
    if (pipeline.getCommittedStamp() == 0 && replica.getLength() > 0) {
      throw new ChainFsException(
          ErrorCode.STALE_STAMP,
          "replicaId=%d has length=%d before the first pipeline of blockId=%d"
              .formatted(replicaId, replica.getLength(), pipeline.getBlockId()));
    }
    replicas.supersede(replica, pipeline.getStamp());
    // A block that has already lost a member cannot spare this one as a source.
    if (survivor && pipeline.getSourcesCount() == Limits.REPLICA_COUNT) {
      replicas.requireWritableVolume(replicaId);
    }
    replica.adoptStamp(pipeline.getStamp());
    return replica;
  }

  private List<ChainStream> listStreams() {
    return new ArrayList<>(streamsByStamp.values());
  }
}
