package io.chainfs.simulation.scenario;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaSeal;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Acts as a writer and a leader of 0.4.0, which continue a file's first block in a new one without
 * its head. The file's own writer must be paused or gone.
 */
final class ContinuingWriter implements ChainLink.StreamListener {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int PACKET_BYTES = 4096;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final ScenarioFile file;
  private final int splitLength;
  private final LocatedBlock oldBlock;
  private final RpcClient rpc;
  private final Pipeline pipeline;
  private final ChainLink link;
  private long callSequence;
  private int sentLength;
  private long ackedLength = -1;

  /** Allocates and opens the continuation. */
  ContinuingWriter(SimulatedCluster cluster, ScenarioFile file, int splitLength) {
    this.cluster = cluster;
    this.file = file;
    this.splitLength = splitLength;
    simulation = cluster.getSimulation();
    oldBlock = simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath())).get(0);
    rpc = new RpcClient(cluster.getDefaultClient().getProcess());
    AllocatePipelineRequest request =
        AllocatePipelineRequest.newBuilder()
            .setCall(createCallId())
            .setHandle(file.getHandle())
            .setAckedLength(splitLength)
            .addSuspectStorageIds(oldBlock.getReplicas(0).getStorageId())
            .build();
    pipeline =
        callOldLeader(
            command -> {
              if (command.hasAllocatePipeline()) {
                command.getAllocatePipelineBuilder().getRequestBuilder().setMayContinue(true);
              }
            },
            () -> callLeader(NamespaceMethods.ALLOCATE_PIPELINE, request));
    link =
        new ChainLinkPool(cluster.getDefaultClient().getProcess())
            .acquireLink(pipeline, 0, /* bulk= */ false);
    link.openStream(OpenStream.newBuilder().setPipeline(pipeline).build(), this);
    writeAndFlush(0);
  }

  void writeAndFlush(int byteCount) {
    int endLength = sentLength + byteCount;
    byte[] content =
        Arrays.copyOfRange(
            file.getContent(splitLength + endLength), splitLength, splitLength + endLength);
    simulation.runUntil(() -> ackedLength == sentLength);
    while (sentLength < endLength) {
      int length = Math.min(PACKET_BYTES, endLength - sentLength);
      link.sendPacket(
          pipeline.getStamp(),
          ChainFrames.FLUSH,
          sentLength,
          Unpooled.wrappedBuffer(content),
          sentLength,
          length);
      sentLength += length;
      simulation.runUntil(() -> ackedLength == sentLength);
    }
  }

  /** Sends the commit to a leader of this release. */
  CompletableFuture<Empty> startCommit() {
    return callLeader(
        NamespaceMethods.COMMIT,
        createCommit(createBlockCommit().setContinuedLength(splitLength).setAfterFailure(true))
            .build());
  }

  void commitOnOldLeader() {
    callOldLeader(
        command -> {
          if (command.hasCommit()) {
            command.clearRejection();
          }
        },
        this::startCommit);
  }

  /** Truncates the running members of the continued block, as the old leader did after a commit. */
  void sealOldReplicas() {
    for (ReplicaLocation member : oldBlock.getReplicasList()) {
      if (cluster.getStorageHost(member).isRunning()) {
        Authority authority =
            simulation.await(
                rpc.call(
                    member.getAddress(),
                    StorageMethods.GET_WITNESSED_HISTORY,
                    Empty.getDefaultInstance(),
                    CALL_TIMEOUT));
        UpdateReplicasRequest request =
            UpdateReplicasRequest.newBuilder()
                .setAuthority(authority)
                .addSeals(
                    ReplicaSeal.newBuilder()
                        .setReplicaId(member.getReplicaId())
                        .setLength(splitLength))
                .build();
        simulation.await(
            rpc.call(member.getAddress(), StorageMethods.UPDATE_REPLICAS, request, CALL_TIMEOUT));
      }
    }
  }

  /** Requires the commit. */
  void closeFile() {
    link.endStream(pipeline.getStamp(), ChainFrames.SEAL, sentLength);
    simulation.await(
        callLeader(
            NamespaceMethods.COMMIT,
            createCommit(createBlockCommit().setSeal(true))
                .setCloseFile(true)
                .setFileLength(splitLength + sentLength)
                .build()));
  }

  @Override
  public void onAck(long length, long sendLimit, int flags, long timings) {
    ackedLength = length;
  }

  @Override
  public boolean isAwaitingAck() {
    return ackedLength < sentLength;
  }

  @Override
  public void onLivenessChanged() {}

  @Override
  public void onStreamError(int memberIndex, ChainFsException error) {}

  @Override
  public void onLinkClosed(ChainFsException cause) {}

  private BlockCommit.Builder createBlockCommit() {
    return BlockCommit.newBuilder().setStamp(pipeline.getStamp()).setLength(sentLength);
  }

  private CommitRequest.Builder createCommit(BlockCommit.Builder block) {
    return CommitRequest.newBuilder()
        .setCall(createCallId())
        .setHandle(file.getHandle())
        .setConfirmMembers(false)
        .setBlock(block);
  }

  private CallId createCallId() {
    callSequence++;
    return CallId.newBuilder()
        .setClientId("continuing-writer")
        .setStartElapsedMillis(0)
        .setSequence(callSequence)
        .setLowestPendingSequence(callSequence)
        .build();
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      RpcMethod<Q, R> method, Q request) {
    return cluster.getDefaultClient().getClient().call(method, request);
  }

  private <T> T callOldLeader(
      Consumer<Command.Builder> editor, Supplier<CompletableFuture<T>> call) {
    Runnable removeEditor = cluster.awaitLeader().editCommands(editor);
    T result = simulation.await(call.get());
    removeEditor.run();
    return result;
  }
}
