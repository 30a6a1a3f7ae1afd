package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.BadReplica;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FsckVerificationScenarioTest extends Scenario {
  private final List<StorageHost> chain;
  private final StorageHost holder;
  private final SimulatedDisk disk;

  FsckVerificationScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(3)
            .set("block.size", "1MiB")
            .set("storage.rewrite.delay", "10ms")
            .set("storage.scrub.delay", "1h"));
    file.writeAndFlush(200_000);
    chain = file.locateChain();
    holder = chain.get(1);
    disk = holder.getDataDisks().get(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verificationNamesAReplicaWhoseDamageNoReadHasFound(boolean closed) {
    if (closed) {
      file.closeAndVerify();
    }
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(verifyFile()).isEmpty();
    long replicaId = damageLastReplica();
    assertThat(simulation.await(startCheck(createRequest().clearVerifyContent())).getProblemsList())
        .isEmpty();

    List<BlockProblem> problems = verifyFile();

    assertThat(problems).map(BlockProblem::getLiveReplicaCount).containsExactly(2);
    assertThat(problems.get(0).getBadReplicasList())
        .containsExactly(
            BadReplica.newBuilder()
                .setReplicaId(replicaId)
                .setAddress(holder.getAddress())
                .build());
  }

  @Test
  void slowVerificationOutlastsItsCallsAndReportsDamageThatIsRepairedMeanwhile() {
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(20));
    damageLastReplica();
    var slowAnswer =
        interceptOnce(
            frame ->
                frame.isSuccessfulResponse(StorageMethods.LIST_REPLICAS)
                    && frame.getSource().equals(chain.get(0).getName()),
            frame -> {
              frame.hold();
              simulation.schedule(Duration.ofMinutes(5), frame::release);
            });

    assertThat(verifyFile()).map(BlockProblem::getCorruptReplicaCount).containsExactly(1);
    assertThat(slowAnswer).isDone();
    assertThat(verifyFile()).isEmpty();
  }

  @Test
  void replicaThatIsDeletedDuringItsVerificationIsNotCorrupt() {
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(20));
    disk.setReadsBlocked(true);
    CompletableFuture<CheckFileResponse> check = startCheck(createRequest());
    simulation.runFor(Duration.ofMillis(50));
    simulation.await(
        cluster.getDefaultClient().getClient().delete(file.getPath(), /* recursive= */ false));
    simulation.runUntil(() -> holder.listReplicas().isEmpty());
    disk.setReadsBlocked(false);

    assertThat(simulation.await(check).getCheckedBlockCount()).isOne();
    assertThat(check.join().getProblemsList()).isEmpty();
  }

  @Test
  void slowPageEndsAlthoughBlocksAreAddedBetweenItsPolls() {
    file.closeAndVerify();
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(StorageMethods.LIST_REPLICAS)) {
            frame.delay(Duration.ofSeconds(5));
          }
        });

    var request = createRequest().setPath("/").setStartBlockId(1);
    CheckFileResponse page;
    int pollCount = 0;
    do {
      page = simulation.await(startCheck(request));
      new ScenarioFile(cluster, "log-" + pollCount++).writeAndFlush(100);
    } while (page.getCheckedBlockCount() == 0 && pollCount < 20);

    assertThat(page.getCheckedBlockCount()).isPositive();
  }

  @Test
  void scanByBlockIdReadsEveryPage() {
    file.closeAndVerify();
    IntStream.range(0, 130)
        .mapToObj(index -> new ScenarioFile(cluster, "file-" + index))
        .forEach(
            other -> {
              other.writeAndFlush(40_000);
              other.closeAndVerify();
            });
    simulation.runFor(Duration.ofSeconds(20));
    damageLastReplica();

    var request = createRequest().setPath("/").setStartBlockId(1);
    List<CheckFileResponse> pages = new ArrayList<>();
    CheckFileResponse page;
    do {
      page = simulation.await(startCheck(request));
      pages.add(page);
      request.setStartBlockId(page.getNextBlockId());
    } while (page.getHasMore());

    assertThat(pages.stream().mapToInt(CheckFileResponse::getCheckedBlockCount).sum())
        .isEqualTo(131);
    assertThat(pages)
        .flatMap(CheckFileResponse::getProblemsList)
        .map(BlockProblem::getPath)
        .containsExactly("/file-129");
  }

  private long damageLastReplica() {
    long replicaId =
        holder.listReplicas().stream()
            .filter(replica -> replica.getLength() > 0)
            .mapToLong(Replica::getReplicaId)
            .max()
            .orElseThrow();
    disk.flipBit(
        disk.listFiles().stream()
            .filter(name -> name.startsWith(replicaId + "_"))
            .findFirst()
            .orElseThrow(),
        10_000);
    return replicaId;
  }

  private List<BlockProblem> verifyFile() {
    CheckFileResponse page;
    do {
      page = simulation.await(startCheck(createRequest()));
    } while (page.getHasMore());
    assertThat(page.getContentVerified()).isTrue();
    assertThat(page.getCheckedBlockCount()).isOne();
    return page.getProblemsList();
  }

  private CheckFileRequest.Builder createRequest() {
    return CheckFileRequest.newBuilder().setPath(file.getPath()).setVerifyContent(true);
  }

  private CompletableFuture<CheckFileResponse> startCheck(CheckFileRequest.Builder request) {
    return cluster.getDefaultClient().getClient().call(AdminMethods.CHECK_FILE, request.build());
  }
}
