package io.chainfs.metadata.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RecoverLeaseResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A scripted leader refuses continuations, as the real one does after a stall of its process. */
class WarmUpWriterTest {
  enum Refusal {
    FAILED_ALLOCATION,
    REBUILD,
    REJECTED_COMMIT
  }

  private static final String ADDRESS = "metadata:1";

  private final Simulation simulation = new Simulation(1);
  private final List<String> renameDestinations = new ArrayList<>();
  private int recoveryCount;

  @ParameterizedTest
  @EnumSource(Refusal.class)
  void roundOutlastsSevenRefusals(Refusal refusal) {
    WarmUpWriter writer = createWriter(refusal, 7);

    simulation.await(writer.runRound(0, 1));

    assertThat(writer.getContinuationCount()).isOne();
    assertThat(recoveryCount).isEqualTo(7);
    assertThat(renameDestinations).hasSize(8).doesNotHaveDuplicates();
  }

  @Test
  void eighthRefusalFailsTheRound() {
    WarmUpWriter writer = createWriter(Refusal.REJECTED_COMMIT, 8);

    assertThat(simulation.awaitFailure(writer.runRound(0, 1)).getCode())
        .isEqualTo(ErrorCode.STALE_REPLICA);
  }

  private WarmUpWriter createWriter(Refusal refusal, int refusedFileCount) {
    startLeader(refusal, refusedFileCount);
    SimulatedProcess client = simulation.startProcess("client");
    WarmUpWriter writer =
        new WarmUpWriter(
            new MetadataChannel(client.getEventLoop(), new RpcClient(client), List.of(ADDRESS)),
            "/log");
    simulation.await(writer.createFile());
    return writer;
  }

  private void startLeader(Refusal refusal, int refusedFileCount) {
    SimulatedProcess process = simulation.startProcess("metadata");
    RpcServer server = new RpcServer(process.getEventLoop());
    process.listen(ADDRESS, server::accept);
    Predicate<Refusal> isActive = kind -> kind == refusal && recoveryCount < refusedFileCount;
    Pipeline pipeline =
        Pipeline.newBuilder().addMembers(ReplicaLocation.newBuilder().setStorageId(1)).build();
    CompletableFuture<Empty> done = completedFuture(Empty.getDefaultInstance());
    server.register(
        NamespaceMethods.CREATE,
        (peer, request) ->
            completedFuture(OpenWriterResponse.newBuilder().setPipeline(pipeline).build()));
    server.register(
        NamespaceMethods.ALLOCATE_PIPELINE,
        (peer, request) -> {
          if (isActive.test(Refusal.FAILED_ALLOCATION)) {
            throw new ChainFsException(ErrorCode.BLOCK_UNAVAILABLE, "no member confirms");
          }
          return completedFuture(
              pipeline.toBuilder()
                  .setContinuedBlockId(isActive.test(Refusal.REBUILD) ? 0 : 1)
                  .build());
        });
    server.register(
        NamespaceMethods.COMMIT,
        (peer, request) -> {
          if (isActive.test(Refusal.REJECTED_COMMIT)
              && request.getBlock().getContinuedLength() > 0) {
            throw new ChainFsException(ErrorCode.STALE_REPLICA, "a member did not confirm");
          }
          return done;
        });
    server.register(
        NamespaceMethods.RECOVER_LEASE,
        (peer, request) -> {
          recoveryCount++;
          return completedFuture(RecoverLeaseResponse.getDefaultInstance());
        });
    server.register(
        NamespaceMethods.RENAME,
        (peer, request) -> {
          renameDestinations.add(request.getDestination());
          return done;
        });
    server.register(
        NamespaceMethods.LOCATE_BLOCKS,
        (peer, request) -> completedFuture(LocateBlocksResponse.getDefaultInstance()));
  }
}
