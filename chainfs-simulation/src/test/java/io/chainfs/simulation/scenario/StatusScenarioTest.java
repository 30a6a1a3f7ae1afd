package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.BlockLocation;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.internal.async.AsyncClient;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Statuses, listings and block locations during faults and concurrent changes. */
class StatusScenarioTest extends Scenario {
  private final AsyncClient client = cluster.getDefaultClient().getClient();

  @Test
  void statusFailsIfNoMemberIsReachable() {
    file.writeAndFlush(BLOCK_BYTES + 100);
    cluster.getStorageHosts().forEach(StorageHost::crash);

    assertThat(simulation.awaitFailure(client.getStatus("/log", LengthMode.FLUSHED)).getCode())
        .isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @Test
  void listingDuringALogRollIsNotEmpty() {
    List<FileStatus> entries =
        listRootDuring(
            () -> {
              new ScenarioFile(cluster, "next").writeAndFlush(70);
              simulation.await(client.delete("/log", /* recursive= */ false));
            });

    assertThat(entries).map(FileStatus::length).containsExactly(70L);
  }

  @Test
  void listingDuringAReplacementHasTheFileOnce() {
    new ScenarioFile(cluster, "next").closeAndVerify();
    List<FileStatus> entries =
        listRootDuring(
            () -> {
              file.closeAndVerify();
              simulation.await(client.rename("/next", "/log", /* overwrite= */ true));
            });

    assertThat(entries).map(FileStatus::path).containsExactly("/log");
  }

  @Test
  void repeatedListingHasNoLengthFromBeforeItsNames() {
    file.writeAndFlush(100);
    simulation.await(client.create("/temporary", CreateOptions.DEFAULT));
    CompletableFuture<DirectoryPage> page =
        cluster.startClient("lister").getClient().listDirectory("/", "", 0, LengthMode.FLUSHED);
    SimulatedFrame lengthQuery =
        holdNextFrame(frame -> frame.isRequest(NamespaceMethods.LOCATE_BLOCKS));
    simulation.await(client.delete("/temporary", /* recursive= */ false));
    lengthQuery.release();
    SimulatedFrame secondListing =
        holdNextFrame(frame -> frame.isRequest(NamespaceMethods.LIST_DIRECTORY));

    file.writeAndFlush(1);
    new ScenarioFile(cluster, "marker").closeAndVerify();
    secondListing.release();

    assertThat(simulation.await(page).entries()).map(FileStatus::length).containsExactly(101L, 0L);
  }

  @Test
  @ExpectedFailure("lengths beside the names of the listing")
  void listingHasNoLengthFromAfterItsNames() {
    List<FileStatus> entries =
        listRootDuring(
            () -> {
              new ScenarioFile(cluster, "marker").closeAndVerify();
              file.writeAndFlush(1);
            });

    assertThat(entries.stream().map(FileStatus::length).toList())
        .as("lengths beside the names of the listing")
        .isIn(List.of(100L), List.of(100L, 0L), List.of(101L, 0L));
  }

  @Test
  void listingHasAnExactLengthOfAFileThatGainsABlockDuringEachAttempt() {
    ScenarioFile growing = new ScenarioFile(cluster, "growing", 4096, 400 << 10);
    growing.writeAndFlush(100);
    ClientHost lister = cluster.startClient("lister");
    Queue<SimulatedFrame> requests = new ArrayDeque<>();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.LOCATE_BLOCKS)
              && frame.getSource().equals(lister.getName())) {
            frame.hold();
            requests.add(frame);
          }
        });
    CompletableFuture<DirectoryPage> page =
        lister.getClient().listDirectory("/", "", 0, LengthMode.FLUSHED);

    while (!page.isDone()) {
      simulation.runUntil(() -> page.isDone() || !requests.isEmpty());
      growing.writeAndFlush(8192);
      while (!requests.isEmpty()) {
        requests.remove().release();
      }
    }

    assertThat(page.join().entries()).map(FileStatus::lengthIsLowerBound).containsOnly(false);
  }

  @Test
  void listingShowsNoHalfOfAConcat() {
    ScenarioFile source = new ScenarioFile(cluster, "source");
    source.writeAndFlush(70);
    source.closeAndVerify();

    List<FileStatus> entries =
        listRootDuring(
            () -> {
              file.closeAndVerify();
              simulation.await(client.concat("/log", List.of("/source")));
            });

    assertThat(entries).map(FileStatus::length).containsExactly(170L);
  }

  @Test
  void listingReturnsWhileEachListedFileIsDeleted() {
    file.writeAndFlush(100);
    simulation.await(client.create("/short-lived", CreateOptions.DEFAULT));
    Queue<SimulatedFrame> requests = new ArrayDeque<>();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.LOCATE_BLOCKS)) {
            frame.hold();
            requests.add(frame);
          }
        });
    CompletableFuture<DirectoryPage> page =
        cluster.startClient("lister").getClient().listDirectory("/", "", 0, LengthMode.FLUSHED);

    for (int round = 0; round < 20 && !page.isDone(); round++) {
      simulation.runUntil(() -> page.isDone() || !requests.isEmpty());
      simulation.await(client.delete("/short-lived", /* recursive= */ false));
      simulation.await(client.create("/short-lived", CreateOptions.DEFAULT));
      while (!requests.isEmpty()) {
        requests.remove().release();
      }
    }

    assertThat(page).isDone();
    assertThat(page.join().entries()).map(FileStatus::length).containsExactly(100L, 0L);
    assertThat(page.join().entries()).noneMatch(FileStatus::lengthIsLowerBound);
  }

  @Test
  void pathThatIsReplacedDuringACallIsNotAbsent() {
    ScenarioFile replaced = new ScenarioFile(cluster, "replaced", 4096, 400 << 10);
    simulation.await(replaced.startWrite(400 << 10));
    replaced.closeAndVerify();
    file.writeAndFlush(100);
    file.closeAndVerify();
    simulation.await(client.getStatus("/", LengthMode.SEALED));
    CompletableFuture<List<BlockLocation>> locations =
        client.getBlockLocations("/replaced", 0, Long.MAX_VALUE);
    holdNextFrame(frame -> frame.isRequest(NamespaceMethods.LOCATE_BLOCKS)).release();
    SimulatedFrame secondPage =
        holdNextFrame(frame -> frame.isRequest(NamespaceMethods.LOCATE_BLOCKS));

    // A call of the same client would wait behind the held frame.
    simulation.await(
        replaced.getClient().getClient().rename("/log", "/replaced", /* overwrite= */ true));
    secondPage.release();

    assertThat(simulation.await(locations)).map(BlockLocation::length).containsExactly(100L);
  }

  @Test
  void locationsOmitADiskThatWasReplaced() {
    file.writeAndFlush(100);
    file.closeAndVerify();
    StorageHost wiped = file.locateChain().get(0);
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.COPY_REPLICA)) {
            frame.drop();
          }
        });
    wiped.wipe();
    wiped.start();
    simulation.runUntil(wiped::isReady);

    assertThat(simulation.await(client.getBlockLocations("/log", 0, 100)).get(0).addresses())
        .hasSize(2)
        .doesNotContain(wiped.getAddress());
  }

  @Test
  void unavailableFileDoesNotFailTheListingOfItsDirectory() {
    file.writeAndFlush(100);
    new ScenarioFile(cluster, "closed").closeAndVerify();
    cluster.getStorageHosts().forEach(StorageHost::crash);
    long startNanos = simulation.nanoTime();

    List<FileStatus> entries =
        simulation.await(client.listDirectory("/", "", 0, LengthMode.FLUSHED)).entries();

    assertThat(entries).map(FileStatus::lengthIsLowerBound).containsExactly(false, true);
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  /** Runs {@code change} after the names are listed and before the lengths are resolved. */
  private List<FileStatus> listRootDuring(Runnable change) {
    file.writeAndFlush(100);
    CompletableFuture<DirectoryPage> page =
        cluster.startClient("lister").getClient().listDirectory("/", "", 0, LengthMode.FLUSHED);
    SimulatedFrame request =
        holdNextFrame(frame -> frame.isRequest(NamespaceMethods.LOCATE_BLOCKS));
    change.run();
    request.release();
    return simulation.await(page).entries();
  }
}
