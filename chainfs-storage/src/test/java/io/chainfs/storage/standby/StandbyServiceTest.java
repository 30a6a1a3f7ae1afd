package io.chainfs.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.FollowReplicaResponse.State;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.copy.RepairPacer;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.shard.RequestRouter;
import io.chainfs.storage.shard.Shard;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.storage.store.ReplicaStores;
import io.chainfs.storage.store.StoreFixture;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four shards without a leader. The members have the replica IDs 1 to 3, and the standby has 4. */
class StandbyServiceTest {
  private static final long BLOCK_ID = 1;
  private static final long STAMP = 10;
  private static final int PACKET_BYTES = 16 << 10;

  private record Node(
      SimulatedProcess process,
      Shard shard,
      ReplicaLocation location,
      MeterRegistry meters,
      SimulatedDisk journal) {
    Replica getReplica(long replicaId) {
      return shard.getStore().getReplica(replicaId);
    }

    Authority.Builder createAuthority() {
      return Authority.newBuilder().setClusterId("cluster").setStorageId(location.getStorageId());
    }

    double getCopiedBytes(String purpose) {
      return meters.counter("chainfs.storage.copied.bytes", "purpose", purpose).count();
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess client = simulation.startProcess("client");
  private final RpcClient rpc = new RpcClient(client);
  private final ChainLinkPool links = new ChainLinkPool(client);
  private final List<Node> nodes = new ArrayList<>();
  private Node standby;
  private Pipeline pipeline;
  private Writer writer;

  @BeforeEach
  void startChain() throws IOException {
    for (int replicaId = 1; replicaId <= 4; replicaId++) {
      nodes.add(startNode(replicaId));
    }
    standby = nodes.get(3);
    pipeline =
        Pipeline.newBuilder()
            .setBlockId(BLOCK_ID)
            .setStamp(STAMP)
            .setCapacity(Limits.MAX_BLOCK_BYTES)
            .addAllMembers(nodes.subList(0, 3).stream().map(Node::location).toList())
            .build();
    writer = new Writer(0, /* bulk= */ false);
    writer.writeBytes(1000);
  }

  @Test
  void standbyTrailsTheChainAndAnswersNoReaderOrFence() {
    assertThat(awaitState(createRequest())).isEqualTo(State.READY);
    writer.writeBytes(100_000);
    simulation.runFor(Duration.ofSeconds(2));

    assertContent(standby.getReplica(4));
    assertRefused(
        standby,
        StorageMethods.GET_REPLICA_LENGTH,
        createLengthQuery(4).build(),
        ErrorCode.STALE_REPLICA);
    assertRefused(
        standby,
        StorageMethods.READ_REPLICA,
        ReadReplicaRequest.newBuilder()
            .setBlockId(BLOCK_ID)
            .setReplicaId(4)
            .setStamp(STAMP)
            .setLength(1)
            .setCopy(true)
            .build(),
        ErrorCode.STALE_REPLICA);
    assertRefused(
        standby,
        StorageMethods.FENCE_REPLICA,
        FenceReplicaRequest.newBuilder()
            .setAuthority(standby.createAuthority())
            .setReplicaId(4)
            .setCommittedStamp(STAMP)
            .setRecoveryStamp(STAMP + 1)
            .build(),
        ErrorCode.STALE_REPLICA);
  }

  @Test
  void backlogIsCopiedAtTheRequestedRate() {
    writer.writeBytes(6 << 20);
    FollowReplicaRequest.Builder request =
        createRequest().setCopyBytesPerSecond(1 << 20).setWaitMillis(3000);

    assertThat(awaitState(request)).isEqualTo(State.COPYING);
    assertThat(standby.getReplica(4).getLength()).isBetween(3L << 20, 5L << 20);
    assertThat(awaitState(request)).isEqualTo(State.READY);
    assertContent(standby.getReplica(4));
    assertThat(standby.getCopiedBytes("standby")).isEqualTo((double) writer.sentLength);
  }

  @Test
  void promotionCopiesOnlyTheLastBatchAndSurvivesADelayedRequest() {
    writer.writeBytes(1 << 20);
    FollowReplicaRequest delayed = createRequest().build();
    awaitState(createRequest());
    writer.writeBytes(300);

    promoteStandby();
    assertRefused(standby, StorageMethods.FOLLOW_REPLICA, delayed, ErrorCode.STALE_STAMP);
    writer.writeBytes(300);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(standby.getCopiedBytes("recovery")).isEqualTo(300);
    assertContent(standby.getReplica(4));
    assertThat(standby.shard.getStandbys().listLaggingBlockIds()).isEmpty();
  }

  @Test
  void demotionEndsTheOldIdAndKeepsItsBytes() {
    Node head = nodes.get(0);
    var poll =
        call(
            head,
            StorageMethods.GET_REPLICA_LENGTH,
            createLengthQuery(1).setKnownLength(1 << 20).setWaitMillis(10_000).build());
    Pipeline oldPipeline = pipeline;
    FollowReplicaRequest.Builder request = createDemotion();
    // A member that is still in the committed pipeline is not demoted.
    simulation.await(
        call(
            head,
            StorageMethods.FOLLOW_REPLICA,
            request.clone().setReplica(head.location.toBuilder().setReplicaId(6)).build()));
    assertThat(head.getReplica(1).getStamp()).isEqualTo(STAMP);
    promoteStandby();
    writer.writeBytes(300);

    assertThat(awaitState(createDemotion())).isEqualTo(State.READY);

    assertThat(poll).isDone();
    assertRefused(
        head,
        StorageMethods.GET_REPLICA_LENGTH,
        createLengthQuery(1).build(),
        ErrorCode.REPLICA_UNKNOWN);
    assertRefused(
        head,
        StorageMethods.GET_REPLICA_LENGTH,
        createLengthQuery(5).build(),
        ErrorCode.STALE_REPLICA);
    assertContent(head.getReplica(5));
    pipeline = oldPipeline;
    Writer delayed = new Writer(0, /* bulk= */ false);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(delayed.error.getCode()).isEqualTo(ErrorCode.STALE_STAMP);
    assertThat(head.getReplica(1)).isNull();
  }

  @Test
  void demotedMemberCopiesOnlyWhatItHasMissed() {
    promoteStandby();
    writer.writeBytes(300);

    awaitState(createDemotion());

    assertThat(nodes.get(0).getCopiedBytes("standby")).isEqualTo(300);
  }

  @Test
  void delayedDemotionDoesNotRecreateADeletedStandby() {
    Node head = nodes.get(0);
    promoteStandby();
    simulation.await(
        call(
            head,
            StorageMethods.UPDATE_REPLICAS,
            UpdateReplicasRequest.newBuilder()
                .setAuthority(head.createAuthority().setLogIndex(2))
                .addDeletedReplicaIds(5)
                .build()));

    assertRefused(
        head, StorageMethods.FOLLOW_REPLICA, createDemotion().build(), ErrorCode.STALE_HISTORY);
    assertRefused(
        head,
        StorageMethods.FOLLOW_REPLICA,
        createDemotion().setAuthority(head.createAuthority().setLogIndex(2)).build(),
        ErrorCode.STALE_STAMP);
    assertThat(head.getReplica(5)).isNull();
  }

  @Test
  void standbyBypassesLostMembersAndLagsWithoutAny() {
    awaitState(createRequest());
    writer.writeBytes(5000);
    nodes.get(0).process.crash();
    nodes.get(1).process.crash();
    simulation.runFor(Duration.ofSeconds(20));
    assertContent(standby.getReplica(4));
    assertThat(standby.shard.getStandbys().listLaggingBlockIds()).isEmpty();

    nodes.get(2).process.crash();
    simulation.runFor(Duration.ofSeconds(7));
    assertThat(standby.shard.collectReport(false).getLaggingStandbyBlockIdsList())
        .containsExactly(BLOCK_ID);
  }

  /** Without the blame, the leader would promote the same ID in every later pipeline. */
  @Test
  void restartedNodeTakesTheBlameForAStandbyThatItCannotCreate() {
    standby
        .shard
        .getCommands()
        .excludeReplicas(RegisterNodeResponse.newBuilder().setLastReplicaId(4).build());

    startPromotion();
    simulation.runUntil(() -> writer.error != null);

    assertThat(writer.blamedMemberIndex).isEqualTo(2);
  }

  @Test
  void bulkStreamGetsNoStandby() {
    pipeline = pipeline.toBuilder().setStamp(STAMP + 1).setCommittedStamp(STAMP).build();
    writer = new Writer(writer.sentLength, /* bulk= */ true);
    writer.writeBytes(1000);

    assertThat(awaitState(createRequest())).isEqualTo(State.BULK);
    assertThat(standby.getReplica(4).getLength()).isZero();
  }

  @Test
  void standbyNeverUsesTheReserve() {
    awaitState(createRequest());
    standby.shard.getStreams().setSpace(1, 2);
    writer.writeBytes(300);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(standby.getReplica(4).getLength()).isEqualTo(1000);
    assertThat(standby.shard.getStandbys().listLaggingBlockIds()).containsExactly(BLOCK_ID);
    assertRefused(
        standby, StorageMethods.FOLLOW_REPLICA, createRequest().build(), ErrorCode.NO_SPACE);
  }

  @Test
  void standbyYieldsToACongestedJournalAndStaysReadyUntilItLagsFar() throws ChainFsException {
    awaitState(createRequest());
    writeAtLogRate(Duration.ofSeconds(3));
    Replica busyLog = standby.shard.getStore().createReplica(99, BLOCK_ID + 1, STAMP);
    standby.journal.setAddedLatency(Duration.ofMillis(60));
    EventLoop.Timer[] appendTimer = new EventLoop.Timer[1];
    appendRepeatedly(busyLog, appendTimer);
    writeAtLogRate(Duration.ofSeconds(3));
    long yieldedLength = standby.getReplica(4).getLength();

    writeAtLogRate(Duration.ofSeconds(7));
    assertThat(standby.shard.getStandbys().listLaggingBlockIds()).isEmpty();
    writeAtLogRate(Duration.ofSeconds(15));
    assertThat(standby.shard.getStandbys().listLaggingBlockIds()).containsExactly(BLOCK_ID);
    assertThat(standby.getReplica(4).getLength()).isEqualTo(yieldedLength);

    appendTimer[0].cancel();
    standby.journal.setAddedLatency(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(standby.shard.getStandbys().listLaggingBlockIds()).isEmpty();
    assertContent(standby.getReplica(4));
  }

  /** Writes about 60 KB/s. */
  private void writeAtLogRate(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 100) {
      writer.writeBytes(6000);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private void appendRepeatedly(Replica replica, EventLoop.Timer[] nextAppend) {
    nextAppend[0] =
        standby
            .process
            .getEventLoop()
            .schedule(
                Duration.ofMillis(2),
                () -> {
                  assertThatCode(
                          () ->
                              replica.append(
                                  Unpooled.buffer(1).writeByte(0), 0, 1, /* unlogged= */ false))
                      .doesNotThrowAnyException();
                  appendRepeatedly(replica, nextAppend);
                });
  }

  private Node startNode(int replicaId) throws IOException {
    SimulatedProcess process = simulation.startProcess("node-" + replicaId);
    MeterRegistry meters = new SimpleMeterRegistry();
    SimulatedDisk journal = new SimulatedDisk("journal", replicaId);
    ReplicaStore store =
        simulation
            .await(
                ReplicaStores.openShards(
                    1,
                    index -> process.getEventLoop(),
                    process.getAllocator(),
                    journal,
                    List.of(new SimulatedDisk("data", -replicaId)),
                    Settings.of(SimulatedDisk.SMALL_STORE_SETTINGS),
                    meters))
            .get(0);
    simulation.await(store.completeRegistration("cluster", store.getDurableSequence() + 1));
    AccessControl access = new AccessControl(process.getEventLoop(), store);
    access.startServing(List.of(ByteString.copyFrom(new byte[BlockTokens.KEY_BYTES])));
    RepairPacer pacer = new RepairPacer(process.getEventLoop(), () -> 1 << 30);
    Shard shard =
        new Shard(0, process, store, new Shard.Environment(1, access, pacer, 16 << 20, meters));
    RpcServer server = new RpcServer(process.getEventLoop());
    new RequestRouter(shard, List.of(shard), access).registerHandlers(server);
    String address = "node-" + replicaId + ":1";
    process.listen(
        address, connection -> shard.getStreams().accept(connection, server.accept(connection)));
    return new Node(
        process,
        shard,
        ReplicaLocation.newBuilder()
            .setStorageId(store.getStorageId())
            .setAddress(address)
            .setReplicaId(replicaId)
            .build(),
        meters,
        journal);
  }

  private void promoteStandby() {
    startPromotion();
    simulation.runUntil(() -> writer.ackedLength == writer.sentLength);
  }

  /** Replaces the head. */
  private void startPromotion() {
    pipeline =
        pipeline.toBuilder()
            .setStamp(STAMP + 1)
            .setCommittedStamp(STAMP)
            .addAllSources(pipeline.getMembersList().subList(1, 3))
            .removeMembers(0)
            .addMembers(standby.location)
            .build();
    writer = new Writer(writer.sentLength, /* bulk= */ false);
  }

  private FollowReplicaRequest.Builder createRequest() {
    return FollowReplicaRequest.newBuilder()
        .setAuthority(standby.createAuthority())
        .setBlockId(BLOCK_ID)
        .setReplica(standby.location)
        .setStamp(pipeline.getStamp())
        .addAllSources(pipeline.getMembersList())
        .setWaitMillis(1000)
        .setCopyBytesPerSecond(8 << 20);
  }

  /** Gives the first head's replica the ID 5. */
  private FollowReplicaRequest.Builder createDemotion() {
    Node head = nodes.get(0);
    return createRequest()
        .setAuthority(head.createAuthority())
        .setReplica(head.location.toBuilder().setReplicaId(5))
        .setDemotedReplicaId(1);
  }

  private static GetReplicaLengthRequest.Builder createLengthQuery(long replicaId) {
    return GetReplicaLengthRequest.newBuilder()
        .setBlockId(BLOCK_ID)
        .setReplicaId(replicaId)
        .setStamp(STAMP);
  }

  private State awaitState(FollowReplicaRequest.Builder request) {
    FollowReplicaResponse response =
        simulation.await(
            rpc.call(
                request.getReplica().getAddress(),
                StorageMethods.FOLLOW_REPLICA,
                request.build(),
                Duration.ofSeconds(20)));
    return response.getState();
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Node node, RpcMethod<Q, R> method, Q request) {
    return rpc.call(node.location.getAddress(), method, request, Duration.ofSeconds(20));
  }

  private <Q extends MessageLite> void assertRefused(
      Node node, RpcMethod<Q, ?> method, Q request, ErrorCode expectedCode) {
    assertThat(simulation.awaitFailure(call(node, method, request)).getCode())
        .isEqualTo(expectedCode);
  }

  private void assertContent(Replica replica) {
    assertThat(replica.getDurableLength()).isEqualTo(writer.sentLength);
    for (long offset = 0; offset < writer.sentLength; offset += Limits.MAX_READ_BYTES) {
      int length = (int) Math.min(Limits.MAX_READ_BYTES, writer.sentLength - offset);
      ByteBuf data = simulation.await(replica.read(offset, length)).data();
      assertThat(data).isEqualTo(StoreFixture.createContent(BLOCK_ID, offset, length));
      data.release();
    }
  }

  /** A stream of the current pipeline. */
  private final class Writer implements ChainLink.StreamListener {
    private final long stamp = pipeline.getStamp();
    private final ChainLink link;
    private long sentLength;
    private long ackedLength = -1;
    private long sendLimit;
    private ChainFsException error;
    private int blamedMemberIndex;

    Writer(long startLength, boolean bulk) {
      sentLength = startLength;
      link = links.acquireLink(pipeline, 0, bulk);
      link.openStream(
          OpenStream.newBuilder()
              .setPipeline(pipeline)
              .setStartLength(startLength)
              .setBulk(bulk)
              .build(),
          this);
    }

    void writeBytes(int byteCount) {
      long endLength = sentLength + byteCount;
      while (sentLength < endLength) {
        simulation.runUntil(() -> ackedLength == sentLength && sendLimit > sentLength);
        int length = (int) Math.min(PACKET_BYTES, Math.min(endLength, sendLimit) - sentLength);
        ByteBuf payload = StoreFixture.createContent(BLOCK_ID, sentLength, length);
        link.sendPacket(stamp, ChainFrames.FLUSH, sentLength, payload, 0, length);
        sentLength += length;
      }
      simulation.runUntil(() -> ackedLength == sentLength);
    }

    @Override
    public void onAck(long length, long limit, int flags, long timings) {
      ackedLength = length;
      sendLimit = limit;
    }

    @Override
    public boolean isAwaitingAck() {
      return ackedLength < sentLength;
    }

    @Override
    public void onLivenessChanged() {}

    @Override
    public void onStreamError(int memberIndex, ChainFsException cause) {
      blamedMemberIndex = memberIndex;
      error = cause;
    }

    @Override
    public void onLinkClosed(ChainFsException cause) {
      error = cause;
    }
  }
}
