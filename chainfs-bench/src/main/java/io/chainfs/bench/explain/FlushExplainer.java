package io.chainfs.bench.explain;

import io.chainfs.bench.backend.RecoveryEvent;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ListStallsRequest;
import io.chainfs.protocol.message.ListStallsResponse;
import io.chainfs.protocol.message.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Collects the slow flushes of one process, and the storage nodes' stalls that explain them. */
public final class FlushExplainer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration FINAL_CALL_TIMEOUT = Duration.ofSeconds(5);

  private record LocatedFile(SlowFlushes flushes, List<BlockLocation> blocks) {}

  private final @Nullable ChainFsClient client;
  private final Queue<LocatedFile> files = new ConcurrentLinkedQueue<>();
  private final Map<String, NodeStalls> stallsByAddress = new HashMap<>();
  private final Map<String, Long> lastPollNanosByAddress = new HashMap<>();
  private long failedQueryCount;

  /** Without a client, as for another system, only the driver's own pauses are known. */
  public FlushExplainer(@Nullable ChainFsClient client) throws IOException {
    this.client = client;
    if (client != null) {
      for (NodeInfo node : client.getAdmin().listNodes()) {
        stallsByAddress.put(node.getAddress(), new NodeStalls());
      }
      // The clocks are compared best before the load starts, and on connections that exist.
      pollNodes(CALL_TIMEOUT);
      pollNodes(CALL_TIMEOUT);
    }
  }

  /** Blocks until the window ends. */
  public void collectStalls(Window window) throws InterruptedException {
    while (!window.hasEnded()) {
      Tasks.sleepUntil(System.nanoTime() + POLL_INTERVAL.toNanos());
      pollNodes(CALL_TIMEOUT);
    }
  }

  /** Must be called before the file is deleted. Thread-safe. */
  public void addFile(String path, SlowFlushes flushes) throws IOException {
    if (flushes.flushCount > 0) {
      files.add(
          new LocatedFile(flushes, client == null ? List.of() : client.getBlockLocations(path)));
    }
  }

  /** Must be called after {@link #collectStalls} has returned. */
  public Explanation explainFlushes(PauseMeter pauses, List<RecoveryEvent> recoveries) {
    // A node may have missed all polls since its last stall.
    pollNodes(FINAL_CALL_TIMEOUT);
    Attribution attribution = new Attribution(pauses.getPauses(), recoveries, stallsByAddress);
    files.forEach(file -> attribution.addFile(file.flushes(), file.blocks()));
    attribution.getExplanation().failedQueryCount = failedQueryCount;
    return attribution.getExplanation();
  }

  private void pollNodes(Duration timeout) {
    if (client != null) {
      stallsByAddress.forEach((address, stalls) -> pollNode(client, address, stalls, timeout));
    }
  }

  private void pollNode(ChainFsClient client, String address, NodeStalls stalls, Duration timeout) {
    long startNanos = System.nanoTime();
    long ageNanos =
        startNanos - lastPollNanosByAddress.computeIfAbsent(address, absent -> startNanos);
    ListStallsRequest request =
        ListStallsRequest.newBuilder().setMaxAgeNanos(ageNanos + timeout.toNanos()).build();
    try {
      ListStallsResponse response =
          client.getAdmin().callServer(address, StorageMethods.LIST_STALLS, request, timeout);
      stalls.addResponse(response, startNanos, System.nanoTime());
      lastPollNanosByAddress.put(address, startNanos);
    } catch (IOException e) {
      failedQueryCount++;
    }
  }
}
