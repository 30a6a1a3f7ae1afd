package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.ListQuarantineResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata group is restored while storage nodes and writers keep running. */
class RestoreScenarioTest extends Scenario {

  @Test
  void writerInABlockThatIsNewerThanTheBackupIsFencedBeforeTheFirstAnswer() {
    InMemoryKeyValueStore backup = backUpBeforeSecondBlock();
    cluster.restoreMetadata(backup);
    simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath()));

    assertThat(simulation.awaitFailure(file.startWrite(100).thenCompose(done -> file.startClose())))
        .returns(ErrorCode.LEASE_LOST, error -> error.getCode());
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(readState().getOpenFiles()).isEmpty();
    assertThat(readFile()).isEqualTo(file.getContent(BLOCK_BYTES));
  }

  @Test
  void followerFailsInsteadOfJoiningTwoHistories() throws IOException {
    var client = cluster.getDefaultClient();
    file.writeAndFlush(100);
    simulation.await(file.startClose());
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    appendAndClose(100);
    var follower = simulation.await(client.open(file.getPath()));
    assertThat(simulation.await(follower.readToEnd())).hasSize(200);

    cluster.restoreMetadata(backup);
    appendAndClose(300);

    assertThat(simulation.awaitFailure(follower.getFile().awaitGrowth(200, Duration.ofSeconds(5))))
        .returns(ErrorCode.FILE_TRUNCATED, error -> error.getCode());
    assertThat(simulation.await(client.readFile(file.getPath()))).hasSize(400);
  }

  @Test
  void callsWaitWhileAWholeChainIsCutOffFromTheRestoredGroup() {
    InMemoryKeyValueStore backup = backUpBeforeSecondBlock();
    List<StorageHost> chain = file.locateChain();
    chain.forEach(StorageHost::pause);
    cluster.restoreMetadata(backup);

    CompletableFuture<?> call = cluster.getDefaultClient().locateBlocks(file.getPath());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(call).isNotDone();

    chain.subList(0, 2).forEach(StorageHost::resume);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(call).isNotDone();

    chain.get(2).resume();
    simulation.await(call);
  }

  @Test
  void decommissionEndsTheWaitForUpToTwoSilentHosts() {
    InMemoryKeyValueStore backup = backUpBeforeSecondBlock();
    List<StorageHost> chain = file.locateChain();
    chain.forEach(StorageHost::losePower);
    cluster.restoreMetadata(backup);

    assertThat(simulation.awaitFailure(cluster.getDefaultClient().locateBlocks(file.getPath())))
        .hasMessageContaining(chain.get(0).getAddress())
        .hasMessageContaining("admin decommission");
    chain.subList(0, 2).forEach(this::decommissionNode);
    assertThatThrownBy(() -> decommissionNode(chain.get(2)))
        .hasMessageContaining("--accept-data-loss");
    chain.get(2).start();
    simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath()));
  }

  @Test
  void streamEndsAlthoughItsWriterNeverReachesTheRestoredGroup() {
    InMemoryKeyValueStore backup = backUpBeforeSecondBlock();
    cluster
        .getMetadataHosts()
        .forEach(member -> network.partition(member.getName(), file.getClient().getName()));
    cluster.restoreMetadata(backup);
    simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath()));

    CompletableFuture<Long> flush = file.startFlush(100);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(flush).isNotDone();
  }

  @Test
  void chainOfUnreachableNodesThatAreNewerThanTheBackupAcknowledgesNoFlush() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> oldNodes = cluster.getStorageHosts();
    oldNodes.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(5));
    List<StorageHost> newNodes = oldNodes.subList(0, 3).stream().map(cluster::startCopy).toList();
    for (StorageHost node : newNodes) {
      node.crash();
      node.wipe();
      node.start();
    }
    simulation.runFor(Duration.ofSeconds(5));
    ScenarioFile log = new ScenarioFile(cluster, "newer");
    log.writeAndFlush(100);
    assertThat(log.locateChain()).hasSameElementsAs(newNodes);
    for (MetadataHost member : cluster.getMetadataHosts()) {
      network.partition(member.getName(), log.getClient().getName());
      newNodes.forEach(node -> network.partition(member.getName(), node.getName()));
    }

    cluster.restoreMetadata(backup);
    oldNodes.forEach(StorageHost::start);
    assertThat(simulation.awaitFailure(cluster.getDefaultClient().locateBlocks(log.getPath())))
        .hasMessageContaining("the restore waits for nodeCount=3");
    network.heal();
    cluster
        .getMetadataHosts()
        .forEach(member -> network.partition(member.getName(), log.getClient().getName()));
    assertThat(simulation.awaitFailure(cluster.getDefaultClient().locateBlocks(log.getPath())))
        .returns(ErrorCode.FILE_NOT_FOUND, error -> error.getCode());

    CompletableFuture<Long> flush = log.startFlush(100);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(flush.isDone() && !flush.isCompletedExceptionally())
        .as("success of a flush after the restored group's first answer")
        .isFalse();
  }

  @Test
  void nodeThatIsNewerThanTheBackupConfirmsTheRestoredLog() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost newNode = cluster.startCopy(cluster.getStorageHosts().get(0));
    newNode.wipe();
    newNode.start();
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getStorageHosts().forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, cluster.getStorageHosts());
    newNode.crash();
    CompletableFuture<?> call =
        cluster.getDefaultClient().getClient().createDirectories("/restored", 0755);
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(call).isNotDone();

    newNode.start();

    simulation.await(call);
  }

  @Test
  void nodesThatRegisterAfterTheElectionConfirmTheRestoredLog() {
    writeClosedFile();
    List<StorageHost> holders = file.locateChain();
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    cluster.getStorageHosts().forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, listOtherHosts(holders.subList(0, 2)));
    holders.get(0).start();
    simulation.runUntil(holders.get(0)::isReady);
    holders.get(0).crash();
    restartMetadata();

    holders.get(1).start();

    file.verifyContent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithoutItsJournalConfirmsOnlyARestoredLog(boolean restored) {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    cluster.getStorageHosts().forEach(StorageHost::crash);
    StorageHost host = cluster.getStorageHosts().get(0);
    host.getJournalDisk().removeFile("checkpoint");
    restartMetadata();
    host.start();
    CompletableFuture<?> call =
        cluster.getDefaultClient().getClient().createDirectories("/confirmed", 0755);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(host.isRunning()).isTrue();
    assertThat(call).isNotDone();
    assertThat(host.isReady()).isFalse();

    if (restored) {
      cluster.restoreMetadata(backup, listOtherHosts(List.of(host)));
    } else {
      // The host without its journal is not one of the three witnesses.
      cluster.getStorageHosts().subList(1, 3).forEach(StorageHost::start);
      simulation.runFor(Duration.ofSeconds(5));
      assertThat(call).isNotDone();
      cluster.getStorageHosts().get(3).start();
    }

    // The damaged journal waits for an operator, and alone it needs an accepted loss.
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(host.isReady()).isFalse();
    host.getOperator().watchHost(/* acceptDataLoss= */ false);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(host.isReady()).isEqualTo(!restored);
    host.getOperator().watchHost(/* acceptDataLoss= */ restored);
    simulation.runUntil(host::isReady);
    simulation.await(cluster.getDefaultClient().getClient().createDirectories("/later", 0755));
  }

  @Test
  void nodeWithoutItsJournalConfirmsNoOldLog() {
    InMemoryKeyValueStore oldCopy = cluster.backUpMetadata();
    ScenarioFile newer = new ScenarioFile(cluster, "newer");
    newer.writeAndFlush(1000);
    newer.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getStorageHosts().forEach(StorageHost::crash);
    cluster.getClientHosts().forEach(ClientHost::crash);
    StorageHost host = cluster.getStorageHosts().get(0);
    host.getJournalDisk().removeFile("checkpoint");
    cluster.rollBackMetadata(oldCopy);
    host.start();

    ChainFsException error =
        simulation.awaitFailure(cluster.startClient("reader").locateBlocks(newer.getPath()));
    assertThat(error.getCode())
        .as("error for a file that the old log lacks")
        .isEqualTo(ErrorCode.TIMEOUT);
    assertThat(error).hasMessageContaining("may be an old copy");
  }

  @Test
  void nodeOfThePreviousReleaseWithoutItsJournalConfirmsNoOldLog() {
    emulatePreviousReleaseHistories();
    nodeWithoutItsJournalConfirmsNoOldLog();
  }

  private void emulatePreviousReleaseHistories() {
    network.addInterceptor(
        frame -> {
          // A node of 0.3.0 does not set journal_lost in this response.
          if (frame.isSuccessfulResponse(StorageMethods.GET_WITNESSED_HISTORY)) {
            frame.replaceMessage(
                frame.parseResponse(StorageMethods.GET_WITNESSED_HISTORY).toBuilder()
                    .clearJournalLost()
                    .build());
          }
        });
  }

  @Test
  void nodesOfThePreviousReleaseConfirmTheLogThroughTheirHeartbeats() {
    emulatePreviousReleaseHistories();
    cluster.getMetadataHosts().forEach(MetadataHost::restart);

    assertThatCode(
            () ->
                simulation.await(
                    cluster.getDefaultClient().getClient().createDirectories("/confirmed", 0755)))
        .doesNotThrowAnyException();
  }

  private void restartMetadata() {
    cluster.getMetadataHosts().forEach(MetadataHost::restart);
    simulation.runFor(Duration.ofSeconds(5));
  }

  @Test
  void rotatedTokenKeyDoesNotReturn() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StateSummary original = readState().getSummary();
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(AdminMethods.ROTATE_TOKEN_KEY, Empty.getDefaultInstance()));
    cluster.restoreMetadata(backup);

    StateSummary restored = readState().getSummary();
    assertThat(ClusterIdentity.listTokenKeys(restored)).doesNotContain(original.getTokenKey());
    assertThat(ClusterIdentity.getUuid(restored)).isEqualTo(ClusterIdentity.getUuid(original));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openBlockThatWasRebuiltOnOtherReplicasIsRecovered(boolean closed) {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    replaceAllMembers();
    if (closed) {
      file.closeAndVerify();
    }
    cluster.restoreMetadata(backup);

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readState().getOpenFiles()).isEmpty();
    file.verifyReplicas();
  }

  @Test
  void decommissionOfAFormerMemberStartsTheRecoveryFromTheQuarantine() {
    file.writeAndFlush(1000);
    StorageHost formerMember = file.locateChain().get(0);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.closeAndVerify();
    for (StorageHost holder : file.locateChain()) {
      decommissionNode(holder);
      simulation.runUntil(() -> holder.listReplicas().isEmpty());
    }
    formerMember.crash();
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readState().getOpenFiles()).hasSize(1);

    decommissionNode(formerMember);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readState().getOpenFiles()).isEmpty();
    assertThat(file.verifyContent()).isEqualTo(1000);
  }

  @Test
  void damagedReplicasInTheQuarantineDoNotWaitForDecommissionedMembers() {
    file.writeAndFlush(1000);
    StorageHost formerMember = file.locateChain().get(0);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    replaceAllMembers();
    while (file.locateChain().contains(formerMember)) {
      formerMember.crash();
      file.writeAndFlush(1000);
    }
    formerMember.crash();
    List<StorageHost> holders = file.locateChain();
    file.getClient().crash();
    holders.forEach(StorageHost::losePower);
    holders.forEach(StorageHost::start);
    simulation.runUntil(() -> holders.stream().allMatch(StorageHost::isReady));
    holders.forEach(
        host -> ((StoredReplica) host.listReplicas().get(0)).markDamaged("injected damage"));
    cluster.restoreMetadata(backup);
    decommissionNode(formerMember);

    simulation.await(file.startLeaseRecovery());
    file.verifyReplicas();
  }

  @Test
  void logWhosePreparedBlockWasDroppedAfterTheBackupIsRecovered() {
    restoreLogWithDroppedBlock(/* laterByteCount= */ 1, /* openBlockCount= */ 2);

    assertThat(readState().getOpenFiles()).isEmpty();
    file.verifyReplicas();
  }

  @Test
  void logWhoseOnlyOpenBlockWasDroppedIsRecovered() {
    restoreLogWithDroppedBlock(/* laterByteCount= */ 0, /* openBlockCount= */ 1);

    assertThat(readState().getOpenFiles()).isEmpty();
    file.verifyReplicas();
  }

  @Test
  void logWhoseFlushedOpenBlockWasTruncatedIsRecoveredAfterAnOperatorsDecision() {
    file.writeAndFlush(BLOCK_BYTES);
    file.writeAndFlush(1000);
    // The rebuild commits the open block's length.
    StorageHost replacedMember = file.locateChain().get(0);
    replacedMember.crash();
    file.writeAndFlush(1000);
    replacedMember.start();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(readState().getOpenFiles().values())
        .singleElement()
        .matches(open -> readState().getBlock(open.getBlockIds(0)).getLength() > 0);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.closeAndVerify();
    simulation.await(
        cluster.getDefaultClient().getClient().truncate(file.getPath(), BLOCK_BYTES - 100));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.restoreMetadata(backup);

    decideUndecidedLength();

    assertThat(readState().getOpenFiles()).isEmpty();
    assertThat(readFile()).isEqualTo(file.getContent(BLOCK_BYTES));
  }

  @Test
  void logWhoseFirstBlockIsGoneIsClosedAfterAnOperatorsDecision() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    deleteFile();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.restoreMetadata(backup);

    decideUndecidedLength();

    assertThat(readState().getOpenFiles()).isEmpty();
    assertThat(readFile()).isEmpty();
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleHoweverLateTheSealedMembersReturn() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    chain.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup);
    chain.get(0).start();
    simulation.runFor(Duration.ofMinutes(2));

    chain.subList(1, 3).forEach(StorageHost::start);

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryWithoutASealWaitsUntilASilentMemberIsGivenUp(boolean decommissioned) {
    file.writeAndFlush(1000);
    StorageHost silentMember = file.locateChain().get(1);
    silentMember.crash();
    file.getClient().crash();
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(getPendingReason()).contains(silentMember.getAddress());

    if (decommissioned) {
      decommissionNode(silentMember);
    } else {
      // The first restore has outdated the backup, so the file may have been deleted since.
      cluster.restoreMetadata(backup, List.of(silentMember));
      simulation.runFor(Duration.ofMinutes(1));
      assertThat(getPendingReason()).contains("is undecided");
      simulation.await(cluster.getDefaultClient().acceptLongestReplica(file.getPath()));
    }

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bytesOfAFencedWriterStayInvisibleIfTheSealedMembersAreInvalid(boolean damaged) {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    cluster.restoreMetadata(backup);
    chain.get(0).start();
    for (int step = 0; step < 1000; step++) {
      for (StorageHost host : chain.subList(1, 3)) {
        StoredReplica replica = (StoredReplica) host.listReplicas().get(0);
        if (damaged) {
          replica.markDamaged("injected damage");
        } else {
          replica.markUnavailable("injected read error");
        }
      }
      simulation.runFor(Duration.ofMillis(5));
    }

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).isEqualTo(1000);
  }

  @Test
  void restoredLogIsReadableOnceThreeNodesHoldItsCopies() {
    // The first flush may be in the committed length, which needs no member's answer.
    file.writeAndFlush(500);
    file.writeAndFlush(500);
    List<StorageHost> chain = file.locateChain();
    file.getClient().crash();
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> lostHosts = listOtherHosts(chain.subList(0, 2));
    lostHosts.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, lostHosts);
    assertThat(simulation.awaitFailure(cluster.getDefaultClient().readFile(file.getPath())))
        .hasMessageContaining("cannot establish the length");

    chain.get(2).start();

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile()).isEqualTo(file.getContent(1000));
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleDuringTheRecovery() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    chain.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup);
    chain.get(0).start();
    simulation.runUntil(chain.get(0)::isReady);

    CompletableFuture<byte[]> read = cluster.getDefaultClient().readFile(file.getPath());
    simulation.runFor(Duration.ofSeconds(10));
    chain.subList(1, 3).forEach(StorageHost::start);
    simulation.await(file.startLeaseRecovery());

    assertThat(file.verifyContent()).isEqualTo(1000);
    assertThat(simulation.await(read).length)
        .as("length of a read during the recovery")
        .isEqualTo(1000);
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfAllSealsAreInTheQuarantine() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAndMoveSeals();
    cluster.restoreMetadata(backup);
    chain.get(0).start();

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).as("length with all seals in the quarantine").isEqualTo(1000);
  }

  @Test
  void recoveryWithoutASealWaitsWhileThreeNodesMayHoldOne() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost head = extendHeadAndMoveSeals().get(0);
    List<StorageHost> holders = file.locateChain();
    holders.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, holders);
    head.start();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(simulation.awaitFailure(cluster.getDefaultClient().readFile(file.getPath())))
        .hasMessageContaining("cannot establish the length");
    assertThat(getPendingReason()).contains("undecided", "lostHostCount=3");

    holders.get(0).start();

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }

  @Test
  void sealInTheQuarantineAlsoOutranksAMemberThatAFailedAttemptInvalidated() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost head = extendHeadAndMoveSeals().get(0);
    cluster.restoreMetadata(backup);
    head.start();
    List<String> copyTargets = new ArrayList<>();
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(StorageMethods.COPY_REPLICA)) {
                copyTargets.add(frame.getDestination());
                frame.drop();
              }
            });
    simulation.runUntil(() -> !copyTargets.isEmpty());
    cluster.awaitLeader().crash();
    removeInterceptor.run();

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void quarantinedSealOfAnEarlierWrongRestoreOutranksNoFlushedByte(int lostMemberCount) {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore wrongBackup = cluster.backUpMetadata();
    List<StorageHost> chain = file.locateChain();
    chain.get(2).crash();
    simulation.runFor(Duration.ofSeconds(5));
    file.writeAndFlush(0);
    file.writeAndFlush(1000);
    assertThat(simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath())))
        .as("a committed length that the stale member covers")
        .allMatch(block -> block.getLength() <= 1000);
    InMemoryKeyValueStore rightBackup = cluster.backUpMetadata();
    List<StorageHost> members = file.locateChain();
    members.forEach(StorageHost::crash);
    cluster.restoreMetadata(wrongBackup, members);
    chain.get(2).start();
    decideUndecidedLength();
    assertThat(readFile()).hasSize(1000);

    cluster.restoreMetadata(rightBackup, members.subList(0, lostMemberCount));
    members.subList(lostMemberCount, 3).forEach(StorageHost::start);
    if (lostMemberCount > 0) {
      // A fenced writer's replica that has missed a purge gives the same evidence.
      decideUndecidedLength();
    }

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfNoSealIsReachable() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    List<StorageHost> holders = file.locateChain();
    holders.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, chain.subList(1, 3));
    chain.get(0).start();
    simulation.runFor(Duration.ofSeconds(15));
    holders.stream().filter(host -> !chain.contains(host)).forEach(StorageHost::start);

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).as("length without any reachable seal").isEqualTo(1000);
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfTheQuarantinedSealsAreDamaged() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost head = extendHeadAndMoveSeals().get(0);
    file.locateChain()
        .forEach(
            host -> ((StoredReplica) host.listReplicas().get(0)).markDamaged("injected damage"));
    cluster.restoreMetadata(backup);
    head.start();

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).as("length with damaged seals").isEqualTo(1000);
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfTheQuarantinedSealsHaveMuchHigherIds() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    List<StorageHost> firstHolders = file.locateChain();
    cluster.restoreMetadata(
        cluster.backUpMetadata(summary -> summary.setLastReplicaId(9_000_000)),
        List.of(chain.get(0)));
    moveSeals(chain);
    firstHolders.forEach(StorageHost::crash);
    cluster.restoreMetadata(
        backup, firstHolders.stream().filter(host -> !chain.contains(host)).toList());
    chain.forEach(StorageHost::start);

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).as("length with seals of much higher IDs").isEqualTo(1000);
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfItsPipelineIsNewerThanTheBackup() {
    file.writeAndFlush(500);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost replacedMember = file.locateChain().get(2);
    replacedMember.crash();
    file.writeAndFlush(500);
    replacedMember.start();
    simulation.runFor(Duration.ofSeconds(3));
    StorageHost head = extendHeadAfterLeaseRecovery().get(0);
    cluster.restoreMetadata(backup);
    head.start();

    simulation.await(file.startLeaseRecovery());
    assertThat(readFile().length).as("length after a fence of a later pipeline").isEqualTo(1000);
  }

  /** Returns the original chain, whose sealed members have been decommissioned. */
  private List<StorageHost> extendHeadAndMoveSeals() {
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    moveSeals(chain);
    return chain;
  }

  private void moveSeals(List<StorageHost> chain) {
    for (StorageHost member : chain.subList(1, 3)) {
      decommissionNode(member);
      simulation.runUntil(() -> member.listReplicas().isEmpty());
    }
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }

  private void restoreLogWithDroppedBlock(int laterByteCount, int openBlockCount) {
    file.writeAndFlush(BLOCK_BYTES - laterByteCount);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(readState().getOpenFiles().values())
        .singleElement()
        .matches(open -> open.getBlockIdsCount() == openBlockCount);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.writeAndFlush(laterByteCount);
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(10));
  }

  @Test
  void recoveryFromTheQuarantineWaitsForEveryNodeThatMayHoldALongerReplica() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    replaceAllMembers();
    StorageHost staleHolder = file.locateChain().get(0);
    staleHolder.crash();
    file.writeAndFlush(1000);
    List<StorageHost> holders = file.locateChain();
    holders.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup);
    staleHolder.start();

    simulation.runFor(Duration.ofSeconds(60));
    assertThat(readState().getOpenFiles()).hasSize(1);
    holders.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readState().getOpenFiles()).isEmpty();
    file.verifyReplicas();
  }

  @Test
  void sealOfAnEarlierWrongRestoreTruncatesNoReplica() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore wrongBackup = cluster.backUpMetadata();
    List<StorageHost> chain = file.locateChain();
    chain.get(2).crash();
    file.writeAndFlush(1000);
    InMemoryKeyValueStore rightBackup = cluster.backUpMetadata();

    List<StorageHost> members = file.locateChain();
    members.forEach(StorageHost::crash);
    cluster.restoreMetadata(wrongBackup, members);
    chain.get(2).start();
    decideUndecidedLength();
    assertThat(readFile()).hasSize(1000);

    chain.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(3));
    cluster.restoreMetadata(wrongBackup, listStoppedHosts());
    decideUndecidedLength();

    cluster.restoreMetadata(rightBackup, listStoppedHosts());
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void blockOfRetiredNodesTakesItsReplicasBack() {
    writeClosedFile();
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    retireHolders();
    cluster.restoreMetadata(backup, listStoppedHosts());

    runWithLogEntries(Duration.ofSeconds(60));
    file.verifyContent();
    file.verifyReplicas();
  }

  @Test
  void delayedDeletionIsRefusedOnceItsReplicaIsAdopted() {
    writeClosedFile();
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    retireHolders();
    StorageHost holder = file.locateChain().get(0);
    long storageId = holder.getStore().getStorageId();
    file.locateChain().subList(1, 3).forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, listStoppedHosts());
    MetadataHost leader = cluster.awaitLeader();
    simulation.runUntil(() -> !leader.readState().listQuarantine(storageId, 0, 1).isEmpty());
    RpcClient rpc = new RpcClient(cluster.getDefaultClient().getProcess());
    Duration timeout = Duration.ofSeconds(5);
    List<Authority> authorities = new ArrayList<>();
    while (!leader.readState().listQuarantine(storageId, 0, 1).isEmpty()) {
      authorities.add(
          simulation.await(
              rpc.call(
                  holder.getAddress(),
                  StorageMethods.GET_WITNESSED_HISTORY,
                  Empty.getDefaultInstance(),
                  timeout)));
      // The acknowledgment of a real deletion would also add a log entry.
      cluster
          .getDefaultClient()
          .getClient()
          .createDirectories("/directory-" + authorities.size(), 0755);
      simulation.runFor(Duration.ofMillis(10));
      assertThat(authorities).hasSizeLessThan(2000);
    }
    // This precedes the adoption by less than a heartbeat, which would also outdate it.
    UpdateReplicasRequest deletion =
        UpdateReplicasRequest.newBuilder()
            .setAuthority(authorities.get(authorities.size() - 2))
            .addDeletedReplicaIds(holder.listReplicas().get(0).getReplicaId())
            .build();

    assertThat(
            simulation.awaitFailure(
                rpc.call(holder.getAddress(), StorageMethods.UPDATE_REPLICAS, deletion, timeout)))
        .returns(ErrorCode.STALE_HISTORY, error -> error.getCode());
    assertThat(holder.listReplicas()).hasSize(1);
    assertThat(file.locateChain()).contains(holder);
  }

  @Test
  void copyThatWasRunningDuringTheBackupSurvives() {
    writeClosedFile();
    List<StorageHost> holders = file.locateChain();
    long blockId =
        simulation
            .await(cluster.getDefaultClient().locateBlocks(file.getPath()))
            .get(0)
            .getBlockId();
    decommissionNode(holders.get(0));
    MetadataHost leader = cluster.awaitLeader();
    simulation.runUntil(() -> leader.readState().getBlock(blockId).getReplicasCount() == 4);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    simulation.runUntil(() -> holders.get(0).listReplicas().isEmpty());
    holders.subList(1, 3).forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, listStoppedHosts());

    simulation.runFor(Duration.ofSeconds(15));
    file.verifyContent();
  }

  @Test
  void deletionsThatTheBackupHadQueuedAreNotRepeated() {
    writeClosedFile();
    StorageHost holder = file.locateChain().get(0);
    holder.crash();
    deleteFile();
    cluster.restoreMetadata(cluster.backUpMetadata());
    holder.start();

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(holder.listReplicas()).hasSize(1);
    assertThat(readState().listQuarantine(holder.getStore().getStorageId(), 0, 10)).hasSize(1);
  }

  @Test
  void fileThatWasMovedAndDeletedAfterAWrongRestoreReturns() {
    writeClosedFile();
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    cluster.restoreMetadata(backup);
    retireHolders();
    deleteFile();
    simulation.runFor(Duration.ofSeconds(2));

    cluster.restoreMetadata(backup, listStoppedHosts());
    simulation.runFor(Duration.ofSeconds(15));
    file.verifyContent();
  }

  @Test
  void openFileThatWasDeletedAfterAWrongRestoreReturns() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore wrongBackup = cluster.backUpMetadata();
    List<StorageHost> holders = file.locateChain();
    writeClosedFile();
    InMemoryKeyValueStore rightBackup = cluster.backUpMetadata();
    // With two nodes, the lease recovery cannot finish before the deletion.
    cluster.getStorageHosts().stream()
        .filter(host -> !holders.subList(0, 2).contains(host))
        .forEach(StorageHost::crash);
    cluster.restoreMetadata(wrongBackup, listStoppedHosts());
    deleteFile();
    simulation.runFor(Duration.ofSeconds(2));

    cluster.restoreMetadata(rightBackup, listStoppedHosts());
    simulation.runFor(Duration.ofSeconds(5));
    file.verifyContent();
  }

  @Test
  void restoredCopyOfTheGroupLeavesTheRunningClusterAlone() {
    file.writeAndFlush(1000);
    cluster.startRestoredCopy(cluster.backUpMetadata());

    for (int second = 0; second < 70; second++) {
      file.writeAndFlush(1000);
      simulation.runFor(Duration.ofSeconds(1));
    }
    file.closeAndVerify();
  }

  @Test
  void quarantineDoesNotExpireBeforeTheFirstPurge() {
    Scenario scenario = new Scenario(new ClusterOptions().set("quarantine.retention", "60s")) {};
    InMemoryKeyValueStore emptyBackup = scenario.cluster.backUpMetadata();
    scenario.file.writeAndFlush(1000);
    scenario.file.closeAndVerify();
    scenario.cluster.restoreMetadata(emptyBackup);

    scenario.simulation.runFor(Duration.ofMinutes(10));

    assertThat(scenario.cluster.getStorageHosts()).flatMap(StorageHost::listReplicas).hasSize(3);
  }

  @Test
  void purgeOfATinyQuarantineAfterARestoreNeedsAConfirmation() {
    for (int index = 0; index < 120; index++) {
      ScenarioFile older = new ScenarioFile(cluster, "older-" + index);
      older.writeAndFlush(1000);
      older.closeAndVerify();
    }
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.writeAndFlush(1);
    file.closeAndVerify();
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitFailure(purgeQuarantine(0)))
        .hasMessageContaining("only copies")
        .hasMessageContaining("--confirm 3");
    assertThat(cluster.getStorageHosts()).flatMap(StorageHost::listReplicas).hasSize(363);
  }

  @Test
  void purgeOfAnEmptyQuarantineEndsTheRestore() {
    writeClosedFile();
    cluster.restoreMetadata(cluster.backUpMetadata());
    simulation.await(purgeQuarantine(0));

    deleteFile();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getStorageHosts()).flatMap(StorageHost::listReplicas).isEmpty();
  }

  @Test
  void purgeRightAfterARestoreCountsTheWholeQuarantine() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    ScenarioFile newer = new ScenarioFile(cluster, "newer");
    newer.writeAndFlush(1000);
    writeClosedFile();
    cluster.restoreMetadata(backup);

    assertThat(simulation.awaitFailure(purgeQuarantine(3))).hasMessageContaining("--confirm 6");
  }

  @Test
  void openLogSurvivesRepeatedRestoresAndPurgesWithTheSameOrAnOlderBackup() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore olderBackup = cluster.backUpMetadata();
    file.writeAndFlush(1000);
    InMemoryKeyValueStore latestBackup = cluster.backUpMetadata();
    file.getClient().crash();

    for (InMemoryKeyValueStore backup : List.of(latestBackup, latestBackup, olderBackup)) {
      cluster.restoreMetadata(backup);
      simulation.await(file.startLeaseRecovery());
      simulation.runFor(Duration.ofSeconds(5));
      simulation.await(purgeQuarantine(3));
      simulation.runFor(Duration.ofSeconds(5));

      assertThat(file.verifyReplicas()).isEqualTo(2000);
      assertThat(cluster.getStorageHosts()).flatMap(StorageHost::listReplicas).hasSize(3);
    }
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfItsNodeReturnsAfterAPurge() {
    file.writeAndFlush(1000);

    restoreAroundPurge(List.of());

    assertThat(readState().getOpenFiles()).as("undecided files").hasSize(1);
    assertThat(getPendingReason()).contains("recover-lease --longest");
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleIfAFormerMemberAlsoReturnsAfterAPurge() {
    file.writeAndFlush(1000);
    StorageHost formerMember = file.locateChain().get(2);
    formerMember.crash();
    simulation.runFor(Duration.ofSeconds(5));
    file.writeAndFlush(0);

    restoreAroundPurge(List.of(formerMember));

    assertThat(readState().getOpenFiles()).as("undecided files").hasSize(1);
    assertThat(getPendingReason())
        .contains(
            "length=1000 sealed (the result of an earlier restore)", "recover-lease --longest");
  }

  @Test
  void nodeIsNotDecommissionedWhileAnUndoMayNeedItsReplicas() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    writeClosedFile();
    StorageHost holder = file.locateChain().get(0);
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(decommissionNode(holder).getState()).isEqualTo(NodeState.NODE_DECOMMISSIONING);
    simulation.await(purgeQuarantine(3));
    assertThat(decommissionNode(holder).getState()).isEqualTo(NodeState.NODE_DECOMMISSIONED);
  }

  @Test
  void bytesOfAFencedWriterAreQuarantined() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost head = extendHeadAfterLeaseRecovery().get(0);
    cluster.restoreMetadata(backup);
    head.start();
    simulation.await(file.startLeaseRecovery());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(file.verifyReplicas()).isEqualTo(1000);
    assertThat(head.listReplicas()).anyMatch(replica -> replica.getLength() == 2000);
    assertThat(readState().listQuarantine(head.getStore().getStorageId(), 0, 10)).hasSize(1);
  }

  @Test
  void replicaOfAFencedWriterIsReplacedOnItsOwnNode() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    cluster.getStorageHosts().stream()
        .filter(host -> !chain.contains(host))
        .forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, listOtherHosts(chain));
    chain.get(0).start();
    simulation.await(file.startLeaseRecovery());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(file.verifyReplicas()).isEqualTo(1000);
    assertThat(chain.get(0).listReplicas()).anyMatch(replica -> replica.getLength() == 2000);
  }

  @Test
  void bytesOfAFencedWriterStayInvisibleAfterAnInterruptedRecovery() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost head = extendHeadAfterLeaseRecovery().get(0);
    cluster.restoreMetadata(backup);
    CompletableFuture<?> lostAnswer =
        interceptOnce(
            frame ->
                frame.isSuccessfulResponse(StorageMethods.SURVEY_NODE)
                    && frame.getSource().equals(head.getName()),
            frame -> frame.drop());
    head.start();
    simulation.await(file.startLeaseRecovery());

    assertThat(lostAnswer).isCompleted();
    assertThat(readFile().length).as("length after a repeated search").isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bytesOfAFencedWriterStayInvisibleIfItsNodeAnswersAnEarlierLeader(boolean restoredAgain) {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    chain.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup);
    chain.get(0).start();
    simulation.runFor(Duration.ofSeconds(5));

    if (restoredAgain) {
      cluster.restoreMetadata(backup);
    } else {
      cluster.awaitLeader().crash();
    }
    chain.subList(1, 3).forEach(StorageHost::start);
    simulation.await(file.startLeaseRecovery());

    assertThat(readFile().length).isEqualTo(1000);
  }

  @Test
  void recoveryChangesNoReplicaOfTheDiscardedHistory() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = extendHeadAfterLeaseRecovery();
    chain.get(0).start();
    cluster.getMetadataHosts().forEach(MetadataHost::crash);
    simulation.runUntil(chain.get(0)::hasOpenedStore);
    List<ReplicaReport> reports = listReports();
    assertThat(reports).hasSize(4);
    cluster.restoreMetadata(backup);

    simulation.await(file.startLeaseRecovery());
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(listReports()).containsAll(reports).hasSize(7);
  }

  @Test
  void backupFromDuringTheRecoveryOfARestoreIsRestored() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.writeAndFlush(1000);
    cluster.restoreMetadata(backup);
    holdNextFrame(frame -> frame.isRequest(StorageMethods.COPY_REPLICA));

    cluster.restoreMetadata(cluster.backUpMetadata());

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void purgeWaitsForAnUndecidedFile() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    List<StorageHost> lostHosts = List.of(chain.get(0), chain.get(1), listOtherHosts(chain).get(0));
    lostHosts.forEach(StorageHost::crash);
    cluster.restoreMetadata(cluster.backUpMetadata(), lostHosts);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitFailure(purgeQuarantine(3)))
        .hasMessageContaining("admin recoveries");

    decideUndecidedLength();
    simulation.await(purgeQuarantine(3));
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }

  @Test
  void purgeWaitsForTheReplicasOfEveryNode() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    writeClosedFile();
    List<StorageHost> holders = file.locateChain();
    holders.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitFailure(purgeQuarantine(0)))
        .hasMessageContaining("have not been listed");
  }

  @Test
  void decommissionInTheBackupDoesNotProveThatAChainHasStopped() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    for (MetadataHost member : cluster.getMetadataHosts()) {
      network.partition(member.getName(), file.getClient().getName());
      chain.forEach(node -> network.partition(member.getName(), node.getName()));
    }
    decommissionNode(chain.get(0));
    cluster.restoreMetadata(cluster.backUpMetadata());

    CompletableFuture<?> call = cluster.getDefaultClient().locateBlocks(file.getPath());
    simulation.runFor(Duration.ofSeconds(10));
    file.writeAndFlush(1000);
    assertThat(call).isNotDone();

    network.heal();
    cluster
        .getMetadataHosts()
        .forEach(member -> network.partition(member.getName(), chain.get(0).getName()));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(call).isNotDone();

    decommissionNode(chain.get(0));
    simulation.await(call);
  }

  @Test
  void quarantineListingAfterARestoreWaitsForTheInventories() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    writeClosedFile();
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isSuccessfulResponse(StorageMethods.LIST_REPLICAS)) {
                frame.drop();
              }
            });
    cluster.restoreMetadata(backup);
    simulation.await(cluster.getDefaultClient().getClient().createDirectories("/restored", 0755));

    CompletableFuture<ListQuarantineResponse> firstPage =
        cluster
            .getDefaultClient()
            .getClient()
            .call(AdminMethods.LIST_QUARANTINE, ListQuarantineRequest.getDefaultInstance());
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(firstPage).isNotDone();

    removeInterceptor.run();
    assertThat(simulation.await(firstPage).getReplicasList()).hasSize(1);
    assertThat(readState().getNodes())
        .filteredOn(node -> node.getQuarantinedReplicaCount() == 1)
        .hasSize(3);
  }

  @Test
  void openFileThatWasDeletedAfterTheBackupGetsNoLengthAndCanBeDeleted() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    deleteFile();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.restoreMetadata(backup);
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(readState().getOpenFiles()).hasSize(1);

    deleteFile();

    assertThat(readState().getOpenFiles()).isEmpty();
  }

  @Test
  void closedConnectionDoesNotProveThatAChainHasStopped() {
    InMemoryKeyValueStore backup = backUpBeforeSecondBlock();
    List<String> chain = file.locateChain().stream().map(StorageHost::getName).toList();
    List<String> members = cluster.getMetadataHosts().stream().map(MetadataHost::getName).toList();
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              List<String> ends = List.of(frame.getSource(), frame.getDestination());
              if (ends.stream().anyMatch(chain::contains)
                  && ends.stream().anyMatch(members::contains)) {
                frame.resetConnection();
              }
            });
    cluster.restoreMetadata(backup);

    CompletableFuture<?> call = cluster.getDefaultClient().locateBlocks(file.getPath());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(call).isNotDone();

    removeInterceptor.run();
    simulation.await(call);
  }

  /** Returns the chain. Its head is down with 2,000 bytes, and the others are sealed at 1,000. */
  private List<StorageHost> extendHeadAfterLeaseRecovery() {
    List<StorageHost> chain = file.locateChain();
    StorageHost head = chain.get(0);
    for (MetadataHost member : cluster.getMetadataHosts()) {
      network.partition(member.getName(), file.getClient().getName());
      network.partition(member.getName(), head.getName());
    }
    network.partition(head.getName(), chain.get(1).getName());
    network.partition(head.getName(), chain.get(2).getName());
    network.partition(file.getClient().getName(), chain.get(2).getName());
    simulation.await(file.startLeaseRecovery());
    CompletableFuture<Long> flush = file.startFlush(1000);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(flush).isNotCompleted();
    assertThat(head.listReplicas()).anyMatch(replica -> replica.getLength() == 2000);
    head.crash();
    network.heal();
    return chain;
  }

  /**
   * Restores one backup twice. A fenced writer's head and {@code formerMembers} miss the first
   * restore and its purge. They return for the second, in which two holders of the copy are lost.
   */
  private void restoreAroundPurge(List<StorageHost> formerMembers) {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> returningHosts = new ArrayList<>(formerMembers);
    returningHosts.add(extendHeadAfterLeaseRecovery().get(0));
    cluster.restoreMetadata(backup, returningHosts);
    simulation.await(file.startLeaseRecovery());
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(purgeQuarantine(4));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(file.verifyReplicas()).isEqualTo(1000);

    List<StorageHost> lostHosts = file.locateChain().subList(0, 2);
    lostHosts.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, lostHosts);
    returningHosts.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(30));
  }

  private CompletableFuture<Void> purgeQuarantine(long confirmedReplicaCount) {
    return cluster
        .getDefaultClient()
        .getClient()
        .call(
            AdminMethods.PURGE_QUARANTINE,
            PurgeQuarantineRequest.newBuilder()
                .setConfirmedReplicaCount(confirmedReplicaCount)
                .build())
        .thenCompose(
            batch ->
                batch.getHasMore()
                    ? purgeQuarantine(confirmedReplicaCount - batch.getPurgedReplicaCount())
                    : CompletableFuture.completedFuture(null));
  }

  private void writeClosedFile() {
    file.writeAndFlush(1000);
    file.closeAndVerify();
  }

  private void deleteFile() {
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .mutate(
                NamespaceMethods.DELETE,
                call -> DeleteRequest.newBuilder().setCall(call).setPath(file.getPath()).build()));
  }

  private void replaceAllMembers() {
    for (StorageHost member : file.locateChain()) {
      member.crash();
      file.writeAndFlush(1000);
      member.start();
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  private void retireHolders() {
    for (StorageHost holder : file.locateChain()) {
      decommissionNode(holder);
      simulation.runUntil(() -> holder.listReplicas().isEmpty());
      holder.crash();
    }
  }

  /** Only log entries advance the clock of the quarantine. */
  private void runWithLogEntries(Duration duration) {
    for (int second = 0; second < duration.toSeconds(); second++) {
      CreateDirectoriesRequest.Builder request =
          CreateDirectoriesRequest.newBuilder().setPath("/directory-" + second);
      simulation.await(
          cluster
              .getDefaultClient()
              .getClient()
              .mutate(NamespaceMethods.CREATE_DIRECTORIES, call -> request.setCall(call).build()));
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private InMemoryKeyValueStore backUpBeforeSecondBlock() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    file.writeAndFlush(BLOCK_BYTES);
    return backup;
  }

  private NodeInfo decommissionNode(StorageHost host) {
    return simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder().setNode(host.getAddress()).build()));
  }

  private void appendAndClose(int byteCount) throws IOException {
    var writer = simulation.await(cluster.getDefaultClient().append(file.getPath())).writer();
    assertThat(writer.write(ByteBuffer.allocate(byteCount))).isEqualTo(byteCount);
    simulation.await(writer.close());
  }

  private StateView readState() {
    return cluster.awaitLeader().readState();
  }

  private byte[] readFile() {
    return simulation.await(cluster.getDefaultClient().readFile(file.getPath()));
  }

  /** Checks that the recovery waits for an operator, who then accepts the longest replica. */
  private void decideUndecidedLength() {
    simulation.runFor(Duration.ofMinutes(3));
    assertThat(getPendingReason()).contains("recover-lease --longest");
    simulation.await(cluster.getDefaultClient().acceptLongestReplica(file.getPath()));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private List<ReplicaReport> listReports() {
    return cluster.getStorageHosts().stream()
        .flatMap(host -> host.listReplicas().stream())
        .map(ReplicaTable::createReport)
        .map(report -> report.getSealed() ? report.toBuilder().clearStamp().build() : report)
        .toList();
  }

  private List<StorageHost> listOtherHosts(List<StorageHost> hosts) {
    return cluster.getStorageHosts().stream().filter(host -> !hosts.contains(host)).toList();
  }

  private List<StorageHost> listStoppedHosts() {
    return cluster.getStorageHosts().stream().filter(host -> !host.isRunning()).toList();
  }
}
