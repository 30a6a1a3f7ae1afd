package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
    ScenarioFile temporary = new ScenarioFile(cluster, "temporary");
    temporary.writeAndFlush(1);
    file.writeAndFlush(100);
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();
    simulation.runUntil(() -> queries.size() >= 2);
    simulation.await(client.delete("/temporary", /* recursive= */ false));
    CompletableFuture<SimulatedFrame> secondListing =
        interceptOnce(
            frame -> frame.isRequest(NamespaceMethods.LIST_DIRECTORY), SimulatedFrame::hold);
    releaseUntilDone(queries, secondListing, () -> {});

    file.writeAndFlush(1);
    new ScenarioFile(cluster, "marker").closeAndVerify();
    secondListing.join().release();
    releaseUntilDone(queries, page, () -> {});

    assertThat(page.join().entries()).map(FileStatus::length).containsExactly(101L, 0L);
  }

  /** A marker file appears after each flush, and the log gains a block during every attempt. */
  @Test
  void listingHasNoLengthFromBeforeItsNames() {
    ScenarioFile growing = new ScenarioFile(cluster, "growing", 4096, 400 << 10);
    growing.writeAndFlush(100);
    ScenarioFile first = new ScenarioFile(cluster, "temporary");
    first.writeAndFlush(1);
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();
    AtomicInteger markerCount = new AtomicInteger();

    releaseUntilDone(
        queries,
        page,
        () -> {
          growing.writeAndFlush(8192);
          simulation.await(client.createDirectories("/marker-" + markerCount.get(), 0755));
          if (markerCount.getAndIncrement() == 0) {
            simulation.await(client.delete("/temporary", /* recursive= */ false));
          }
        });

    List<FileStatus> entries = page.join().entries();
    long listedMarkerCount = entries.stream().filter(FileStatus::directory).count();
    assertThat(listedMarkerCount).isPositive();
    assertThat(entries.get(0).lengthIsLowerBound()).isFalse();
    assertThat(entries.get(0).length()).isGreaterThanOrEqualTo(100 + 8192 * listedMarkerCount);
  }

  @Test
  void listedLengthFollowsAChainChange() {
    file.writeAndFlush(100);
    List<StorageHost> chain = file.locateChain();
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();
    simulation.runUntil(() -> !queries.isEmpty());
    chain.get(0).crash();
    file.writeAndFlush(1);

    releaseUntilDone(queries, page, () -> {});

    assertThat(page.join().entries().get(0).lengthIsLowerBound()).isFalse();
    assertThat(page.join().entries().get(0).length()).isBetween(100L, 101L);
  }

  @Test
  void listingHasAnExactLengthOfAFileThatGainsABlockDuringEachAttempt() {
    ScenarioFile growing = new ScenarioFile(cluster, "growing", 4096, 400 << 10);
    growing.writeAndFlush(100);
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();

    releaseUntilDone(queries, page, () -> growing.writeAndFlush(8192));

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

    assertThat(entries.stream().map(FileStatus::length).toList())
        .isIn(List.of(100L, 70L), List.of(170L));
  }

  @Test
  void listingReturnsWhileEachListedFileIsDeleted() {
    file.writeAndFlush(100);
    new ScenarioFile(cluster, "short-lived").writeAndFlush(1);
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();
    AtomicInteger roundCount = new AtomicInteger();

    releaseUntilDone(
        queries,
        page,
        () -> {
          assertThat(roundCount.incrementAndGet()).isLessThanOrEqualTo(20);
          simulation.await(client.delete("/short-lived", /* recursive= */ false));
          ScenarioFile next = new ScenarioFile(cluster, "next-" + roundCount);
          next.writeAndFlush(1);
          simulation.await(client.rename(next.getPath(), "/short-lived", /* overwrite= */ false));
        });

    assertThat(page.join().entries()).map(FileStatus::length).containsExactly(100L, 0L);
    assertThat(page.join().entries())
        .map(FileStatus::lengthIsLowerBound)
        .containsExactly(false, true);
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

  @Test
  void listingIsExactWhileEachListedEmptyFileIsDeleted() {
    file.writeAndFlush(100);
    simulation.await(client.create("/short-lived", CreateOptions.DEFAULT));
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();
    AtomicInteger roundCount = new AtomicInteger();

    releaseUntilDone(
        queries,
        page,
        () -> {
          assertThat(roundCount.incrementAndGet()).isLessThanOrEqualTo(20);
          simulation.await(client.delete("/short-lived", /* recursive= */ false));
          simulation.await(client.create("/short-lived", CreateOptions.DEFAULT));
        });

    assertThat(page.join().entries()).map(FileStatus::length).containsExactly(100L, 0L);
    assertThat(page.join().entries()).noneMatch(FileStatus::lengthIsLowerBound);
  }

  /** Runs {@code change} after the names are listed and before the lengths are resolved. */
  private List<FileStatus> listRootDuring(Runnable change) {
    file.writeAndFlush(100);
    Queue<SimulatedFrame> queries = holdLengthQueries();
    CompletableFuture<DirectoryPage> page = startListing();
    simulation.runUntil(() -> !queries.isEmpty());
    change.run();
    releaseUntilDone(queries, page, () -> {});
    return page.join().entries();
  }

  private CompletableFuture<DirectoryPage> startListing() {
    return cluster.startClient("lister").getClient().listDirectory("/", "", 0, LengthMode.FLUSHED);
  }

  /** Holds every request with which the lister resolves a length. */
  private Queue<SimulatedFrame> holdLengthQueries() {
    Queue<SimulatedFrame> queries = new ArrayDeque<>();
    network.addInterceptor(
        frame -> {
          if (frame.getSource().equals("lister")
              && (frame.isRequest(StorageMethods.GET_REPLICA_LENGTH)
                  || frame.isRequest(NamespaceMethods.LOCATE_BLOCKS))) {
            frame.hold();
            queries.add(frame);
          }
        });
    return queries;
  }

  /** Runs {@code change} before each release of the held queries. */
  private void releaseUntilDone(
      Queue<SimulatedFrame> queries, CompletableFuture<?> result, Runnable change) {
    while (true) {
      simulation.runUntil(() -> result.isDone() || !queries.isEmpty());
      if (result.isDone()) {
        return;
      }
      change.run();
      while (!queries.isEmpty()) {
        queries.remove().release();
      }
    }
  }
}
