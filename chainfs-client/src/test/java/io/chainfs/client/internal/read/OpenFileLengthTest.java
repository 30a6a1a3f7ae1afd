package io.chainfs.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.internal.read.FakeCluster.Block;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OpenFileLengthTest {
  private static final int BLOCK_BYTES = 4096;

  private final FakeCluster cluster = new FakeCluster(BLOCK_BYTES);
  private final Simulation simulation = cluster.simulation;
  private final FakeNode head = cluster.nodes.get(0);
  private final FakeNode middle = cluster.nodes.get(1);
  private final FakeNode tail = cluster.nodes.get(2);

  @Test
  void headDecidesTheLength() {
    tail.storeReplica(cluster.addOpenBlock(100), 150);

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(100);
  }

  @Test
  void lastMemberServesItsPrefixOfALongerLength() {
    tail.storeReplica(cluster.addOpenBlock(150), 100);
    var reader = cluster.openReader();
    head.process.crash();
    middle.process.crash();

    var cursor = reader.createCursor(Long.MAX_VALUE);
    assertThat(cluster.verifyNextRead(cursor, 0)).isEqualTo(100);
    assertThat(simulation.awaitFailure(cursor.read(100, 1)).getCode())
        .isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @Test
  void fileEndsAtTheFirstOpenBlockBelowCapacity() {
    cluster.addSealedBlocks(1, 10);
    cluster.addOpenBlock(BLOCK_BYTES);
    cluster.addOpenBlock(100);
    cluster.addOpenBlock(BLOCK_BYTES);

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(10 + BLOCK_BYTES + 100);
  }

  @Test
  void openBlockBeyondTheFirstPageIsCounted() {
    cluster.addSealedBlocks(200, 10);
    cluster.addOpenBlock(7);

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(2007);
  }

  @Test
  void statusListingAndLocationsIncludeFlushedBytes() {
    cluster.addSealedBlocks(100, 10);
    cluster.addOpenBlock(7);
    AsyncClient client = cluster.client;

    assertThat(simulation.await(client.getStatus(FakeCluster.PATH, LengthMode.FLUSHED)).length())
        .isEqualTo(1007);
    assertThat(simulation.await(client.getStatus(FakeCluster.PATH, LengthMode.SEALED)).length())
        .isEqualTo(1000);
    assertThat(simulation.await(client.listDirectory("/", "", 0, LengthMode.FLUSHED)).entries())
        .extracting(FileStatus::length)
        .containsExactly(1007L);
    assertThat(simulation.await(client.getBlockLocations(FakeCluster.PATH, 995, Long.MAX_VALUE)))
        .extracting(BlockLocation::length)
        .containsExactly(10L, 7L);
  }

  @Test
  void listingOmitsAFileThatIsDeletedWhileItsLengthIsResolved() {
    cluster.addOpenBlock(7);
    cluster.nodes.forEach(node -> node.replicasByBlockId.clear());
    simulation.schedule(Duration.ofMillis(100), () -> cluster.fileDeleted = true);

    assertThat(
            simulation
                .await(cluster.client.listDirectory("/", "", 0, LengthMode.FLUSHED))
                .entries())
        .isEmpty();
  }

  @Test
  void twoFrozenMembersArePassedQuickly() {
    cluster.addOpenBlock(100);
    head.process.pause();
    middle.process.pause();

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(100);
    assertThat(Duration.ofNanos(simulation.nanoTime())).isLessThan(Duration.ofMillis(300));
  }

  @Test
  void restartedHeadWithAnOldDiskDoesNotShortenTheFile() {
    head.storeReplica(cluster.addOpenBlock(100), 40);
    head.restarted = true;

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(100);
  }

  @Test
  void longestLengthWinsWhenAllMembersHaveRestarted() {
    middle.storeReplica(cluster.addOpenBlock(40), 100);
    cluster.nodes.forEach(node -> node.restarted = true);

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(100);
    assertThat(Duration.ofNanos(simulation.nanoTime())).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void restartedMemberWaitsForOneThatIsBrieflyUnreachable() {
    head.storeReplica(cluster.addOpenBlock(100), 40);
    head.restarted = true;
    middle.process.crash();
    tail.process.pause();
    simulation.schedule(Duration.ofSeconds(9), tail.process::resume);

    assertThat(cluster.openReader().getLength()).isEqualTo(100);
  }

  @Test
  void errorNamesTheFileIdIfTheLeaderWithholdsThePath() {
    cluster.addOpenBlock(100);
    cluster.reportedPath = "";
    head.process.crash();
    middle.process.crash();
    tail.process.crash();

    assertThatThrownBy(cluster::openReader).hasMessageContaining("of fileId=1 within");
  }

  @Test
  void restartedMemberNeverDecidesAlone() {
    cluster.addOpenBlock(100);
    head.restarted = true;
    middle.process.crash();
    tail.process.crash();

    assertThatThrownBy(cluster::openReader).hasMessageContaining("cannot establish the length");
  }

  @Test
  void openFailsWithoutAMemberThatHoldsTheCommittedLength() {
    Block block = cluster.addOpenBlock(100);
    block.length = 50;
    head.storeReplica(block, 40);
    head.restarted = true;
    middle.replicasByBlockId.clear();
    tail.process.crash();

    assertThat(simulation.awaitFailure(cluster.client.open(FakeCluster.PATH)).getCode())
        .isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @Test
  void openWaitsForTheRebuiltPipeline() {
    Block block = cluster.addOpenBlock(100);
    block.members.forEach(member -> member.process.crash());
    simulation.schedule(Duration.ofSeconds(2), () -> cluster.moveBlock(block, 120));

    assertThat(cluster.verifyContent(cluster.openReader())).isEqualTo(120);
  }
}
