package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each member of an open block has a flipped bit in another chunk. */
class DamagedOpenBlockScenarioTest extends Scenario {
  private final List<StorageHost> chain;

  DamagedOpenBlockScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(3)
            .set("block.size", "1MiB")
            .set("storage.rewrite.delay", "10ms"));
    file.writeAndFlush(200_000);
    chain = file.locateChain();
    simulation.runFor(Duration.ofSeconds(20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseRecoveryCombinesTheIntactChunks(boolean restarted) {
    file.writeAndFlush(100);
    file.getClient().crash();
    chain.forEach(this::damageReplica);
    if (restarted) {
      chain.get(0).crash();
      chain.subList(1, 3).forEach(StorageHost::losePower);
      chain.forEach(StorageHost::start);
    }
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void leaseRecoveryCombinesTheIntactChunksAfterAllMembersReboot() {
    file.writeAndFlush(100);
    file.getClient().crash();
    chain.forEach(this::damageReplica);
    chain.forEach(StorageHost::losePower);
    chain.forEach(StorageHost::start);
    simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));

    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.tryRunUntil(recovery::isDone, REPAIR_DURATION);
    assertThat(recovery).as("lease recovery after the reboot of all members").isDone();
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void idleWriterRebuildsTheBlockFromTheIntactChunks() {
    file.getClient().pause();
    chain.forEach(this::damageReplica);
    simulation.runFor(Duration.ofSeconds(1));
    file.getClient().resume();
    assertThat(file.verifyContent()).isEqualTo(200_000);
    file.writeAndFlush(100);
    file.closeAndVerify();
  }

  @Test
  void damagedMemberThatLostItsLastWriteDecidesNoLength() {
    StorageHost shortened = chain.get(0);
    var snapshot = shortened.takeSnapshot();
    file.writeAndFlush(100);
    file.getClient().crash();
    shortened.rollBack(snapshot);
    List<StorageHost> others = chain.subList(1, 3);
    others.forEach(this::damageReplica);
    // These two become uncertain, but could supply every chunk of the shorter length.
    others.forEach(StorageHost::losePower);
    chain.forEach(StorageHost::start);
    simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));
    damageReplica(shortened);
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)
                  && !frame.getSource().equals(shortened.getName())) {
                frame.drop();
              }
            });

    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(recovery).isNotDone();

    removeInterceptor.run();
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intactMemberThatLostItsLastWriteDecidesNoLength(boolean othersRebooted) {
    rollBackHeadAndDamageOthers(othersRebooted);

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  /** The evidence equals that of two members which have lost a flush. */
  @Test
  void recoveryThatLacksAChunkOfTheLongestMemberNamesTheCommandThatGivesItUp() {
    file.startFlush(10_000);
    holdNextFrame(matchDataPacketTo(chain.get(1)));
    Replica longest = chain.get(0).getStore().listOpenReplicas().get(0);
    simulation.runUntil(() -> longest.getDurableLength() == 210_000);
    file.getClient().crash();
    damageReplica(chain.get(0));
    rebootMembers();
    // The last bytes are still in the journal, so their damage is simulated in the reads.
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.READ_REPLICA)
              && frame.getDestination().equals(chain.get(0).getName())) {
            frame.forgeError(new ChainFsException(ErrorCode.CHECKSUM_MISMATCH, "damaged chunk"));
            frame.drop();
          }
        });
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(recovery).isNotDone();
    assertThat(getPendingReason())
        .contains(
            "offset=200000", "'chainfs admin declare-lost " + chain.get(0).getAddress() + "'");
    simulation.await(cluster.getDefaultClient().declareLost(chain.get(0).getAddress()));
    simulation.await(recovery);
    assertThat(file.verifyContent()).isEqualTo(200_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intactMemberThatLostItsLastWriteGivesAReaderNoLength(boolean rebooted) {
    rollBackHeadAndDamageOthers(/* othersRebooted= */ false);
    if (rebooted) {
      rebootMembers();
    }

    CompletableFuture<byte[]> read = cluster.getDefaultClient().readFile(file.getPath());
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(file.startLeaseRecovery());

    assertThat(simulation.await(read).length).isEqualTo(200_100);
  }

  @Test
  void replicasWithoutLoggedBytesKeepTheirLengthAcrossReboots() {
    file.closeAndVerify();
    int length = 192 * Checksums.CHUNK_BYTES;
    ScenarioFile bulk = new ScenarioFile(cluster, "bulk", 0, length);
    simulation.await(bulk.startWrite(length - Checksums.CHUNK_BYTES));
    simulation.runFor(Duration.ofSeconds(1));
    bulk.writeAndFlush(Checksums.CHUNK_BYTES);
    simulation.runFor(Duration.ofSeconds(20));
    bulk.getClient().crash();
    chain.forEach(this::damageReplica);
    rebootMembers();
    rebootMembers();

    simulation.await(bulk.startLeaseRecovery());
    assertThat(bulk.verifyReplicas()).isEqualTo(length);
  }

  @Test
  void membersThatDiscardedTheirLoggedBytesDecideNoLength() {
    file.getClient().crash();
    chain.forEach(this::damageReplica);
    for (StorageHost host : chain) {
      ((StoredReplica) host.listReplicas().get(0)).onCompactionError(new EOFException());
    }
    // This traffic causes checkpoints, which omit the discarded bytes.
    ScenarioFile other = new ScenarioFile(cluster, "other");
    flushRepeatedly(List.of(other), Duration.ofSeconds(10));
    rebootMembers();
    rebootMembers();
    assertThat(chain).allMatch(host -> host.listReplicas().get(0).getLength() < 200_000);

    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(recovery).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseRecoveryCombinesTheIntactChunksAfterARestore(boolean rebooted) {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.writeAndFlush(100);
    file.getClient().crash();
    chain.forEach(this::damageReplica);
    if (rebooted) {
      rebootMembers();
    }
    cluster.restoreMetadata(backup);

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void leaseRecoveryCombinesTheIntactChunksOfQuarantinedReplicas() {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    chain.forEach(this::damageReplica);
    cluster.restoreMetadata(backup);
    simulation.runFor(REPAIR_DURATION);

    assertThat(cluster.awaitLeader().readState().getOpenFiles())
        .as("open files after the lease recovery from damaged replicas in the quarantine")
        .isEmpty();
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unfinishedCopyDoesNotOutrankDamagedReplicasInTheQuarantine(boolean rebooted)
      throws IOException {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    chain.forEach(this::damageReplica);
    createUnfinishedCopy();
    simulation.runFor(Duration.ofMillis(100));
    chain.forEach(rebooted ? StorageHost::losePower : StorageHost::crash);
    cluster.restoreMetadata(backup);
    chain.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getPendingReason()).contains("undecided", "length=1000 ");

    acceptLongestReplica();

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void leaseRecoveryCombinesQuarantinedReplicasThatAreDamagedAfterTheirInventory() {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    cluster.restoreMetadata(backup);
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(StorageMethods.SURVEY_NODE)) {
                frame.resetConnection();
              }
            });
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.awaitLeader().readState().getNodes())
        .allMatch(node -> node.getQuarantinedReplicaCount() == 1);
    chain.forEach(this::damageReplica);
    removeInterceptor.run();

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.awaitLeader().readState().getOpenFiles()).isEmpty();
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void operatorGivesUpQuarantinedReplicasThatLackAChunk() {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    chain.forEach(host -> damageChunk(host, 0));
    cluster.restoreMetadata(backup);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(recovery).isNotDone();

    acceptLongestReplica();

    simulation.await(recovery);
    assertThat(simulation.await(cluster.getDefaultClient().readFile(file.getPath()))).isEmpty();
    assertThat(chain).allMatch(host -> host.listReplicas().get(0).getLength() == 200_100);
  }

  @Test
  void operatorKeepsQuarantinedReplicasWhoseChunksCanBeCombined() {
    assertReplicasOutlastFailedReads(SimulatedFrame::resetConnection);
  }

  private void assertReplicasOutlastFailedReads(Consumer<SimulatedFrame> fault) {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    chain.forEach(this::damageReplica);
    // Copies fail on the first chunk, because the sources with an intact copy do not answer.
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(StorageMethods.READ_REPLICA)
                  && !frame.getDestination().equals(chain.get(0).getName())) {
                fault.accept(frame);
              }
            });
    cluster.restoreMetadata(backup);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(10));

    acceptLongestReplica();
    simulation.runFor(Duration.ofSeconds(20));
    removeInterceptor.run();

    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void operatorKeepsQuarantinedReplicasThatAreUnknownDuringACopy() {
    // The sources answer as if their disks had dropped out since the search.
    assertReplicasOutlastFailedReads(
        frame ->
            frame.replaceMessage(
                frame.parseRequest(StorageMethods.READ_REPLICA).toBuilder()
                    .setReplicaId(Long.MAX_VALUE)
                    .build()));
  }

  @Test
  void operatorKeepsQuarantinedReplicasDuringReadErrors() {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    chain.forEach(this::damageReplica);
    var disks = chain.subList(1, 3).stream().flatMap(host -> host.getDisks().stream()).toList();
    disks.forEach(disk -> disk.setReadsFailed(true));
    cluster.restoreMetadata(backup);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(10));

    acceptLongestReplica();
    simulation.runFor(Duration.ofSeconds(20));
    disks.forEach(disk -> disk.setReadsFailed(false));

    simulation.await(recovery);
    assertThat(simulation.await(cluster.getDefaultClient().readFile(file.getPath())).length)
        .isEqualTo(200_100);
  }

  @Test
  void operatorGivesUpOnlyTheQuarantinedReplicasThatContainTheLostChunk() throws IOException {
    InMemoryKeyValueStore backup = backUpAndRebuildBlock();
    StorageHost head = chain.get(0);
    Replica longest = head.listReplicas().get(0);
    int unflushedByteCount = 300_000;
    longest.append(
        Unpooled.wrappedBuffer(new byte[unflushedByteCount]), 0, unflushedByteCount, true);
    simulation.await(longest.sync());
    simulation.runFor(Duration.ofSeconds(1));
    damageChunk(head, 300_000 / Checksums.CHUNK_BYTES);
    chain.subList(1, 3).forEach(this::damageReplica);
    cluster.restoreMetadata(backup);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(recovery).isNotDone();
    assertThat(getPendingReason()).contains("recover-lease --longest");

    acceptLongestReplica();

    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(200_100);
  }

  @Test
  void unfinishedCopyInTheQuarantineDecidesNoLength() throws IOException {
    file.getClient().crash();
    chain.forEach(this::damageReplica);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    createUnfinishedCopy();
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getPendingReason()).contains("undecided", "length=1000 ");

    acceptLongestReplica();

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(200_000);
  }

  @Test
  void memberWhoseFileDisappearsAfterItsStartIsNotAwaited() {
    file.getClient().crash();
    rebootMembers();
    StorageHost host = chain.get(0);
    host.getDataDisks().get(0).removeFile(findOpenFileName(host));
    Replica replica = host.listReplicas().get(0);
    host.getStore().scrubReplica(replica.getReplicaId());
    simulation.runUntil(() -> !replica.isAvailable());

    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.tryRunUntil(recovery::isDone, REPAIR_DURATION);
    assertThat(recovery).isCompleted();
    assertThat(file.verifyReplicas()).isEqualTo(200_000);
  }

  private void acceptLongestReplica() {
    simulation.await(cluster.getDefaultClient().acceptLongestReplica(file.getPath()));
  }

  private void rollBackHeadAndDamageOthers(boolean othersRebooted) {
    StorageHost shortened = chain.get(0);
    var snapshot = shortened.takeSnapshot();
    file.writeAndFlush(100);
    file.getClient().crash();
    shortened.rollBack(snapshot);
    List<StorageHost> others = chain.subList(1, 3);
    others.forEach(this::damageReplica);
    if (othersRebooted) {
      others.forEach(StorageHost::losePower);
    }
    chain.forEach(StorageHost::start);
    simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));
  }

  private InMemoryKeyValueStore backUpAndRebuildBlock() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<Long> backedUpReplicaIds =
        chain.stream().map(host -> host.listReplicas().get(0).getReplicaId()).toList();
    // The rebuild moves the block to replicas that the backup does not contain.
    file.getClient().pause();
    chain.forEach(this::damageReplica);
    simulation.runFor(Duration.ofSeconds(1));
    file.getClient().resume();
    file.writeAndFlush(100);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(chain)
        .flatMap(StorageHost::listReplicas)
        .map(Replica::getReplicaId)
        .hasSize(3)
        .doesNotContainAnyElementsOf(backedUpReplicaIds);
    file.getClient().crash();
    return backup;
  }

  /** A new member of a rebuild has its stamp before its bytes. */
  private void createUnfinishedCopy() throws IOException {
    Replica member = chain.get(0).listReplicas().get(0);
    Replica copy =
        chain
            .get(0)
            .getStore()
            .createReplica(member.getReplicaId() + 100, member.getBlockId(), member.getStamp() + 1);
    copy.append(Unpooled.wrappedBuffer(file.getContent(1000)), 0, 1000, false);
    simulation.await(copy.sync());
  }

  private static String findOpenFileName(StorageHost host) {
    return host.getDataDisks().get(0).listFiles().stream()
        .filter(name -> name.endsWith(".open"))
        .findFirst()
        .orElseThrow();
  }

  private void rebootMembers() {
    simulation.runFor(Duration.ofMillis(100));
    chain.forEach(StorageHost::losePower);
    chain.forEach(StorageHost::start);
    simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));
  }

  private void damageReplica(StorageHost host) {
    damageChunk(host, chain.indexOf(host));
  }

  private void damageChunk(StorageHost host, int chunkIndex) {
    SimulatedDisk disk = host.getDataDisks().get(0);
    disk.flipBit(findOpenFileName(host), chunkIndex * Checksums.CHUNK_BYTES);
    Replica replica = host.getStore().listOpenReplicas().get(0);
    host.getStore().scrubReplica(replica.getReplicaId());
    simulation.runUntil(replica::isDamaged);
  }
}
