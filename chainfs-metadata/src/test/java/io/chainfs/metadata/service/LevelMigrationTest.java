package io.chainfs.metadata.service;

import static io.chainfs.metadata.service.ReleaseCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this release on a cluster that an earlier one has left below feature level 4. */
class LevelMigrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final ReleaseCluster cluster = new ReleaseCluster();
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void firstCallAfterAFullStopHasTheBehaviorOfLevel4(int level) throws IOException {
    startOldCluster(level);

    cluster.startMembers(VersionRange.FEATURE_LEVELS);

    assertThat(ChainFsException.from(simulation.awaitFailure(createDirectory("/old"))).getCode())
        .isEqualTo(ErrorCode.FILE_ALREADY_EXISTS);
    assertThat(cluster.leaderContext.getView().getSummary().getFormatVersion()).isEqualTo(4);
    cluster.restartMembers(ADDRESSES, createRelease(4));
    simulation.await(createDirectory("/after-rollback"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void memberStopsBesideAnOlderMember(int maxLevel) throws IOException {
    startOldCluster(3);
    cluster.restartMembers(ADDRESSES, createRelease(maxLevel));

    assertThatThrownBy(
            () -> cluster.restartMembers(ADDRESSES.subList(0, 1), VersionRange.FEATURE_LEVELS))
        .hasMessageContainingAll("metadata-1:1 runs an earlier release", "--finalize");

    cluster.restartMembers(ADDRESSES.subList(0, 1), createRelease(3));
    simulation.await(createDirectory("/new"));
    assertLevel(3);
  }

  @Test
  void leaderStopsBesideAnOlderStorageNode() throws IOException {
    startOldCluster(3);
    SimulatedProcess node = simulation.startProcess("storage-1");
    RpcServer server = new RpcServer(node.getEventLoop());
    server.register(
        StorageMethods.GET_WITNESSED_HISTORY,
        (peer, request) ->
            CompletableFuture.completedFuture(Authority.newBuilder().setFeatureLevel(3).build()));
    node.listen("storage-1:1", server::accept);

    cluster.startMembers(VersionRange.FEATURE_LEVELS);

    assertThatThrownBy(() -> simulation.runFor(TIMEOUT))
        .hasMessageContaining("storage-1:1 runs an earlier release");
    assertLevel(3);
  }

  @Test
  void memberThatMissedTheFinalizationCatchesUpBesideOlderMembers() throws IOException {
    startOldCluster(3);
    cluster.restartMembers(ADDRESSES, createRelease(4));
    cluster.processes.get(ADDRESSES.get(0)).crash();
    simulation.await(createDirectory("/missed"));
    simulation.await(((ServingLoopContext) cluster.leaderContext).commitFeatureLevel(4));

    cluster.restartMembers(ADDRESSES.subList(0, 1), VersionRange.FEATURE_LEVELS);

    assertLevel(4);
  }

  private void startOldCluster(int level) throws IOException {
    cluster.startMembers(createRelease(level));
    simulation.await(createDirectory("/old"));
    simulation.runFor(Duration.ofSeconds(1));
    ADDRESSES.forEach(address -> cluster.group.getStore(address).sync());
  }

  private void assertLevel(int expectedLevel) {
    assertThat(ADDRESSES)
        .map(address -> new MetadataState(cluster.group.getStore(address), 0).getSummary())
        .allMatch(summary -> summary.getFormatVersion() == expectedLevel);
  }

  private static VersionRange createRelease(int maxLevel) {
    return new VersionRange(2, maxLevel);
  }

  private CompletableFuture<Empty> createDirectory(String path) {
    return cluster.channel.mutate(
        NamespaceMethods.CREATE_DIRECTORIES,
        call ->
            CreateDirectoriesRequest.newBuilder()
                .setCall(call)
                .setPath(path)
                .setExclusive(true)
                .build(),
        TIMEOUT);
  }
}
