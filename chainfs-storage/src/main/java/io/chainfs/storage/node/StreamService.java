package io.chainfs.storage.node;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PrecopyReplicaRequest;
import io.chainfs.protocol.message.ProbeStreamResponse;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.chain.ControlFrames;
import io.chainfs.transport.rpc.RpcServer;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Opens the node's streams and routes incoming chain frames to them. */
final class StreamService {
  /** With fewer streams, a thread handoff takes longer than the system calls that it saves. */
  private static final int MIN_OFFLOAD_STREAM_COUNT = 256;

  private final ChainStream.Context context;
  private final AccessControl access;
  private final ReplicaTable replicas;
  private final ReplicaCopier copier;
  private final ChainLinkPool links;
  private final PauseMeter pauses;
  private final ReplacementRequests replacements;
  private final LongObjectHashMap<ChainStream> streamsByStamp = new LongObjectHashMap<>();
  private Runnable firstStreamListener = () -> {};
  private long lastPingNanos;

  StreamService(
      EventLoop loop,
      AccessControl access,
      ReplicaTable replicas,
      ReplicaCopier copier,
      ChainLinkPool links,
      Backpressure backpressure,
      TrafficStatistics statistics,
      PauseMeter pauses) {
    this.access = access;
    this.replicas = replicas;
    this.copier = copier;
    this.links = links;
    lastPingNanos = loop.nanoTime();
    this.pauses = pauses;
    replacements = new ReplacementRequests(loop);
    context = new ChainStream.Context(loop, replicas, backpressure, statistics, this::removeStream);
  }

  void registerHandlers(RpcServer server) {
    server.register(
        StorageMethods.PROBE_STREAM,
        (peer, request) -> CompletableFuture.completedFuture(probeStream(request.getStamp())));
    server.register(StorageMethods.PRECOPY_REPLICA, this::precopyReplica);
  }

  /** Returns a handler that passes all frames but those of streams to {@code rpcHandler}. */
  ConnectionHandler accept(Connection connection, ConnectionHandler rpcHandler) {
    return new ConnectionHandler() {
      private boolean carriedStreams;

      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        switch (frame.getByte(frame.readerIndex())) {
          case FrameType.PACKET -> routePacket(connection, frame);
          case FrameType.PING -> answerPing(connection);
          case FrameType.OPEN_STREAM -> {
            carriedStreams = true;
            openStream(connection, ControlFrames.parseMessage(frame, OpenStream.parser()));
          }
          default -> rpcHandler.onFrame(frame);
        }
      }

      @Override
      public void onClosed(ChainFsException cause) {
        if (carriedStreams) {
          listStreams().stream()
              .filter(stream -> stream.getUpstream().equals(connection))
              .forEach(ChainStream::onUpstreamClosed);
        }
        rpcHandler.onClosed(cause);
      }
    };
  }

  void setFirstStreamListener(Runnable listener) {
    firstStreamListener = listener;
  }

  boolean hasStream(long stamp) {
    return streamsByStamp.containsKey(stamp);
  }

  int getStreamCount() {
    return streamsByStamp.size();
  }

  void requestReplacements(boolean leaving, List<Long> slowPeerStorageIds) {
    replacements.updateRequests(leaving, slowPeerStorageIds, streamsByStamp.values());
  }

  void cancelStreams(ChainFsException cause) {
    listStreams().forEach(stream -> stream.cancel(cause));
  }

  private void removeStream(ChainStream stream) {
    streamsByStamp.remove(stream.getStamp());
    replacements.removeStream(stream);
  }

  private void routePacket(Connection connection, ByteBuf frame) throws ChainFsException {
    ChainFrames.checkHeaderLength(frame);
    ChainStream stream = streamsByStamp.get(ChainFrames.getStamp(frame));
    if (stream != null && !stream.getUpstream().equals(connection)) {
      stream = null;
    }
    if (!ChainFrames.isIntact(frame)) {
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
      if (stream.isLowLatencyHead() && streamsByStamp.size() >= MIN_OFFLOAD_STREAM_COUNT) {
        connection.offloadSocket();
      }
    }
    closeIfNotReading(connection);
  }

  private void answerPing(Connection connection) {
    lastPingNanos = context.loop().nanoTime();
    connection.appendFrame(1).writeByte(FrameType.PONG);
    closeIfNotReading(connection);
  }

  /** Bounds the replies that are queued for a peer that sends without reading. */
  private static void closeIfNotReading(Connection connection) {
    if (connection.getQueuedBytes() > Limits.MAX_FRAME_BYTES) {
      connection.close();
    }
  }

  private void openStream(Connection connection, OpenStream request) throws IOException {
    Pipeline pipeline = request.getPipeline();
    int memberIndex = request.getMemberIndex();
    if (memberIndex != 0 && connection.getPeer().role() != Role.NODE) {
      throw new IOException("a client opened a stream at memberIndex=" + memberIndex);
    }
    Replica replica;
    try {
      access.checkWrite(connection.getPeer(), pipeline, memberIndex, request.getStartLength());
      if (streamsByStamp.containsKey(pipeline.getStamp())) {
        throw new ChainFsException(
            ErrorCode.STALE_STAMP, "stamp=" + pipeline.getStamp() + " is already open");
      }
      replica = prepareReplica(pipeline, pipeline.getMembers(memberIndex).getReplicaId());
    } catch (ChainFsException e) {
      ChainStream.sendError(connection, pipeline.getStamp(), memberIndex, e);
      closeIfNotReading(connection);
      return;
    }
    ChainLink downstream =
        memberIndex + 1 < pipeline.getMembersCount()
            ? links.acquireLink(pipeline.getMembers(memberIndex + 1), request.getBulk())
            : null;
    ChainStream stream =
        new ChainStream(context, request, replicas.activate(replica), connection, downstream);
    streamsByStamp.put(pipeline.getStamp(), stream);
    stream.start(request, copier);
    replacements.addStream(stream);
    if (streamsByStamp.size() == 1) {
      firstStreamListener.run();
    }
  }

  /** Returns the replica under the pipeline's stamp. A survivor is never created. */
  private Replica prepareReplica(Pipeline pipeline, long replicaId) throws ChainFsException {
    boolean survivor =
        pipeline.getSourcesList().stream().anyMatch(source -> source.getReplicaId() == replicaId);
    Replica replica =
        survivor
            ? replicas.getCommitted(replicaId, pipeline.getCommittedStamp())
            : replicas.getOrCreate(replicaId, pipeline.getBlockId(), pipeline.getCommittedStamp());
    replicas.supersede(replica, pipeline.getStamp());
    replica.adoptStamp(pipeline.getStamp());
    return replica;
  }

  private CompletableFuture<Empty> precopyReplica(PeerIdentity peer, PrecopyReplicaRequest request)
      throws ChainFsException {
    Pipeline pipeline = request.getPipeline();
    access.checkWrite(peer, pipeline, request.getMemberIndex(), request.getLength());
    long replicaId = pipeline.getMembers(request.getMemberIndex()).getReplicaId();
    Replica replica =
        replicas.getOrCreate(replicaId, pipeline.getBlockId(), pipeline.getCommittedStamp());
    replicas.supersede(replica, pipeline.getStamp());
    ReplicaCopy copy = copier.precopyPrefix(replica, pipeline, request.getLength());
    replicas.activate(replica).setAppender(copy);
    return copy.getResult()
        .thenCompose(copied -> replica.sync())
        .thenApply(synced -> Empty.getDefaultInstance());
  }

  private ProbeStreamResponse probeStream(long stamp) {
    long nowNanos = context.loop().nanoTime();
    int longestDiskWaitMillis = 0;
    for (ChainStream stream : streamsByStamp.values()) {
      longestDiskWaitMillis = Math.max(longestDiskWaitMillis, stream.getDiskWaitMillis(nowNanos));
    }
    ProbeStreamResponse.Builder response =
        ProbeStreamResponse.newBuilder()
            .setAckedLength(-1)
            .setPeerSilenceMillis(getPeerSilenceMillis(nowNanos))
            .setNodeDiskWaitMillis(longestDiskWaitMillis)
            .setRecentPauseMillis(pauses.getRecentPauseMillis())
            .addAllBurstCauseStorageIds(copier.listBurstCauses())
            .setThrottled(context.backpressure().wasRecentlyPaused());
    ChainStream stream = streamsByStamp.get(stamp);
    if (stream != null) {
      stream.describeProgress(response);
    }
    return response.build();
  }

  private int getPeerSilenceMillis(long nowNanos) {
    long silenceNanos = nowNanos - lastPingNanos;
    for (ChainLink link : links.listOpenLinks()) {
      silenceNanos = Math.min(silenceNanos, link.getRoundTripMeter().getSilenceNanos(nowNanos));
    }
    return (int) Math.min(Integer.MAX_VALUE, silenceNanos / 1_000_000);
  }

  private List<ChainStream> listStreams() {
    return new ArrayList<>(streamsByStamp.values());
  }
}
