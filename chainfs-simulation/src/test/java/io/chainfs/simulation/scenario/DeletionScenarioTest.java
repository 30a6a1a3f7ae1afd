package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.ConcatRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.SetQuotaRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No flush succeeds after a deletion of its file has been confirmed. */
class DeletionScenarioTest extends Scenario {
  private final AsyncClient client = cluster.getDefaultClient().getClient();

  DeletionScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).set("trash.retention", "5s"));
  }

  @Test
  void trashFencesTheWriterAndKeepsItsFlushedBytes() {
    file.writeAndFlush(BLOCK_BYTES + 100);
    simulation.await(client.moveToTrash(file.getPath(), /* recursive= */ false));
    assertFenced(file);

    simulation.await(client.restoreFromTrash(file.getPath(), 0, file.getPath()));
    assertThat(file.verifyReplicas()).isEqualTo(BLOCK_BYTES + 100);
  }

  @Test
  void trashDoesNotWaitForARecoveryThatLacksAThirdNode() {
    file.writeAndFlush(100);
    StorageHost member = file.locateChain().get(1);
    cluster.getMetadataHosts().forEach(host -> network.block(host.getName(), member.getName()));

    simulation.await(client.moveToTrash(file.getPath(), /* recursive= */ false));
    assertFenced(file);
  }

  /** The writer keeps its chain, so only the pending calls can tell that it still gets acks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trashAndPurgeWaitForTheFence(boolean expire) {
    file.writeAndFlush(100);
    CompletableFuture<?> delete = client.moveToTrash(file.getPath(), /* recursive= */ false);
    isolateStorageBeforeTheFence();
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<?> purge =
        expire ? delete : client.purgeTrash(TrashSelection.newBuilder().setPath("/").build());
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(delete).isNotDone();
    assertThat(purge).isNotDone();

    network.heal();
    simulation.await(CompletableFuture.anyOf(delete, purge));
    assertFenced(file);
    simulation.await(CompletableFuture.allOf(delete, purge));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recursiveDeleteThatIsRetriedUnderANewLeaderFencesEveryWriter(boolean useTrash) {
    List<ScenarioFile> logs =
        IntStream.range(0, 300)
            .mapToObj(index -> new ScenarioFile(cluster, "logs/" + index, 0, 1000))
            .toList();
    logs.forEach(log -> log.writeAndFlush(100));
    CompletableFuture<?> delete = deletePath("/logs", useTrash);
    isolateStorageBeforeTheFence();
    simulation.runFor(Duration.ofMillis(3));
    cluster.changeLeader();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(delete).isNotDone();

    network.heal();
    simulation.await(delete);
    assertFenced(logs.toArray(ScenarioFile[]::new));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void noOtherCallConfirmsADeletionBeforeItsFence(boolean useTrash, boolean changeLeader) {
    ScenarioFile log = new ScenarioFile(cluster, "app/logs/current", 0, 1000);
    log.writeAndFlush(100);
    simulation.await(client.createDirectories("/other", 0755));
    simulation.await(client.createDirectories("/replacement", 0755));
    deletePath(log.getPath(), useTrash);
    isolateStorageBeforeTheFence();
    simulation.runFor(Duration.ofSeconds(1));
    if (changeLeader) {
      cluster.changeLeader();
    }

    List<CompletableFuture<?>> calls = new ArrayList<>();
    List<Supplier<CompletableFuture<?>>> confirmations =
        List.of(
            () -> deletePath(log.getPath(), useTrash),
            () -> client.getStatus(log.getPath(), LengthMode.FLUSHED),
            () -> client.recoverLease(log.getPath(), Duration.ofSeconds(30)),
            () -> client.purgeTrash(TrashSelection.newBuilder().setPath("/app").build()),
            () -> client.purgeTrash(TrashSelection.newBuilder().setPath("/").build()),
            () -> client.rename("/replacement", log.getPath(), /* overwrite= */ true),
            () -> client.rename("/app", "/moved", /* overwrite= */ false),
            () -> deletePath("/moved/logs", useTrash),
            () -> deletePath("/moved", !useTrash));
    for (Supplier<CompletableFuture<?>> confirmation : confirmations) {
      calls.add(confirmation.get());
      simulation.runFor(Duration.ofSeconds(1));
    }
    simulation.await(deletePath("/other", useTrash));
    assertThat(calls).noneMatch(CompletableFuture::isDone);

    network.heal();
    simulation.runUntil(() -> calls.stream().anyMatch(CompletableFuture::isDone));
    assertFenced(log);
    simulation.runUntil(() -> calls.stream().allMatch(CompletableFuture::isDone));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKindOfLookupWaitsForTheFence(boolean useTrash) {
    file.writeAndFlush(100);
    String path = file.getPath();
    long fileId = cluster.awaitLeader().readState().getOpenFiles().firstKey();
    new ScenarioFile(cluster, "target").closeAndVerify();
    deletePath(path, useTrash);
    isolateStorageBeforeTheFence();
    simulation.runFor(Duration.ofSeconds(1));

    Map<String, CompletableFuture<?>> calls = new LinkedHashMap<>();
    calls.put(
        "LocateBlocks",
        client.call(
            NamespaceMethods.LOCATE_BLOCKS,
            LocateBlocksRequest.newBuilder()
                .setSupportsContinuations(true)
                .setFileId(fileId)
                .build()));
    calls.put(
        "ListTrash",
        client.call(NamespaceMethods.LIST_TRASH, TrashSelection.newBuilder().setPath("/").build()));
    calls.put(
        "ListDirectory",
        client.call(
            NamespaceMethods.LIST_DIRECTORY,
            ListDirectoryRequest.newBuilder().setPath("/").build()));
    calls.put(
        "GetUsage",
        client.call(NamespaceMethods.GET_USAGE, GetUsageRequest.newBuilder().setPath("/").build()));
    calls.put(
        "CheckFile",
        client.call(AdminMethods.CHECK_FILE, CheckFileRequest.newBuilder().setPath(path).build()));
    calls.put(
        "Concat",
        client.mutate(
            NamespaceMethods.CONCAT,
            call ->
                ConcatRequest.newBuilder()
                    .setCall(call)
                    .setTarget("/target")
                    .addSources(path)
                    .build()));
    calls.put(
        "SetQuota",
        client.mutate(
            NamespaceMethods.SET_QUOTA,
            call -> SetQuotaRequest.newBuilder().setCall(call).setPath(path).build()));
    calls.put(
        "SetRetention",
        client.mutate(
            NamespaceMethods.SET_RETENTION,
            call -> SetRetentionRequest.newBuilder().setCall(call).setPath(path).build()));
    calls.put("CreateDirectories", client.createDirectories(path, 0755));
    simulation.await(client.createDirectories("/other", 0755));
    simulation.await(client.getStatus("/", LengthMode.FLUSHED));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(calls.keySet()).noneMatch(name -> calls.get(name).isDone());

    network.heal();
    simulation.runUntil(() -> calls.values().stream().anyMatch(CompletableFuture::isDone));
    assertFenced(file);
    simulation.runUntil(() -> calls.values().stream().allMatch(CompletableFuture::isDone));
  }

  @Test
  void writerIsFencedAlthoughItsFileLeavesTheTrashAtOnce() {
    file.writeAndFlush(100);
    MetadataHost leader = cluster.awaitLeader();
    List<MetadataHost> followers = pauseFollowers(leader);
    CompletableFuture<?> delete = client.moveToTrash(file.getPath(), /* recursive= */ false);
    simulation.runFor(Duration.ofMillis(20));
    CompletableFuture<?> restore = client.restoreFromTrash(file.getPath(), 0, file.getPath());
    simulation.runFor(Duration.ofMillis(20));
    followers.forEach(MetadataHost::resume);

    simulation.await(CompletableFuture.allOf(delete, restore));
    assertFenced(file);
  }

  @Test
  void newLeaderFencesAWriterThatWasRenamedOutOfTheRestoredDirectory() {
    ScenarioFile log = new ScenarioFile(cluster, "app/logs/current", 0, 1000);
    log.writeAndFlush(100);
    file.writeAndFlush(100);
    MetadataHost leader = cluster.awaitLeader();
    long fileId = leader.readState().getOpenFiles().lastKey();
    List<MetadataHost> followers = pauseFollowers(leader);
    CompletableFuture<?> delete = client.moveToTrash("/app", /* recursive= */ true);
    simulation.runFor(Duration.ofMillis(20));
    CompletableFuture<?> restore = client.restoreFromTrash("/app", 0, "/restored");
    client.rename("/restored/logs", "/logs", /* overwrite= */ false);
    client.rename("/logs/current", "/current", /* overwrite= */ false);
    client.rename(file.getPath(), "/unrelated", /* overwrite= */ false);
    simulation.runFor(Duration.ofMillis(20));
    leader.pause();
    followers.forEach(MetadataHost::resume);
    simulation.runFor(Duration.ofMillis(20));
    leader.crash();

    simulation.await(CompletableFuture.allOf(delete, restore));
    assertThat(cluster.awaitLeader().readState().getPath(fileId)).isEqualTo("/current");
    assertFenced(log);
    file.writeAndFlush(100);
  }

  private List<MetadataHost> pauseFollowers(MetadataHost leader) {
    // The client may use a follower as its relay for up to 5 s, and leaves it at its next call.
    for (int index = 0; index < 2; index++) {
      simulation.await(client.createDirectories("/other-" + index, 0755));
      simulation.runFor(Duration.ofSeconds(6));
    }
    // Without a quorum, all commands enter the log before the deletion is applied.
    List<MetadataHost> followers =
        cluster.getMetadataHosts().stream().filter(host -> !host.equals(leader)).toList();
    followers.forEach(MetadataHost::pause);
    return followers;
  }

  private CompletableFuture<?> deletePath(String path, boolean useTrash) {
    return useTrash
        ? client.moveToTrash(path, /* recursive= */ true)
        : client.delete(path, /* recursive= */ true);
  }

  private void isolateStorageBeforeTheFence() {
    awaitUnfencedDeletion();
    for (StorageHost member : cluster.getStorageHosts()) {
      cluster.getMetadataHosts().forEach(host -> network.block(host.getName(), member.getName()));
    }
  }

  private void assertFenced(ScenarioFile... logs) {
    List<CompletableFuture<Long>> flushes =
        Stream.of(logs)
            .map(log -> log.startWrite(1).thenCompose(written -> log.startFlush(0)))
            .toList();
    assertThat(flushes)
        .allMatch(flush -> simulation.awaitFailure(flush).getCode() == ErrorCode.LEASE_LOST);
  }
}
