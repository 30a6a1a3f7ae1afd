package io.chainfs.metadata.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.config.Settings;
import io.chainfs.config.Units;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures a metadata group that {@link DatasetLoader} has formatted, and simulates its storage
 * nodes. docs/operate/sizing.md lists the steps.
 */
public final class ScaleBenchmark {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROBE_DELAY = Duration.ofMillis(10);

  private final Dataset dataset;
  private final EventLoop loop;
  private final Consumer<String> output;
  private final Map<Long, SimulatedNode> nodes = new LinkedHashMap<>();
  private final Operations operations;

  private ScaleBenchmark(
      Dataset dataset, Network network, List<String> metadataAddresses, Consumer<String> output) {
    this.dataset = dataset;
    this.output = output;
    loop = network.getEventLoop();
    operations =
        new Operations(
            dataset, new MetadataChannel(loop, new RpcClient(network), metadataAddresses), nodes);
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 4) {
      System.err.println(
          "Usage: ScaleBenchmark FILE_COUNT NODE_HOST:FIRST_PORT METADATA_ADDRESSES STEP...");
      System.exit(2);
    }
    runSteps(
        new Dataset(Integer.parseInt(arguments[0]), arguments[1]),
        List.of(arguments[2].split(",", -1)),
        List.of(arguments).subList(3, arguments.length),
        System.out::println);
  }

  static void runSteps(
      Dataset dataset, List<String> metadataAddresses, List<String> steps, Consumer<String> output)
      throws InterruptedException {
    try (NettyTransport transport = NettyTransport.create("scale", 1, Throwable::printStackTrace)) {
      Network network = transport.createNetwork(Settings.of(Map.of("security.insecure", "true")));
      ScaleBenchmark benchmark = new ScaleBenchmark(dataset, network, metadataAddresses, output);
      benchmark.startNodes(network, metadataAddresses);
      for (String step : steps) {
        benchmark.runStepWithProbe(step);
      }
    }
  }

  private void startNodes(Network network, List<String> metadataAddresses)
      throws InterruptedException {
    List<IntStream.Builder> inventories =
        Stream.generate(IntStream::builder).limit(Dataset.STORAGE_NODE_COUNT).toList();
    for (int index = 0; index < dataset.getFileCount() * Dataset.REPLICAS_PER_FILE; index++) {
      inventories.get(dataset.getNodeIndex(index)).add(index);
    }
    for (int nodeIndex = 0; nodeIndex < Dataset.STORAGE_NODE_COUNT; nodeIndex++) {
      var registration = dataset.createRegistration(nodeIndex, 0);
      int[] replicaIndexes = inventories.get(nodeIndex).build().toArray();
      SimulatedNode node =
          runOnLoop(
              () ->
                  completedFuture(
                      new SimulatedNode(network, metadataAddresses, registration, replicaIndexes)));
      nodes.put(node.getStorageId(), node);
    }
    callNodes(nodes.size(), SimulatedNode::start);
    ClusterSummary summary =
        waitUntil(current -> current.getWritableNodeCount() == Dataset.STORAGE_NODE_COUNT);
    output.accept("%d files, %d blocks".formatted(summary.getFileCount(), summary.getBlockCount()));
  }

  /** The probe shows how long a step delays the metadata calls of a pipeline recovery. */
  private void runStepWithProbe(String step) throws InterruptedException {
    String probePath = "/probe-" + UUID.randomUUID();
    OpenWriterResponse writer = runOnLoop(() -> operations.createFile(probePath));
    CallLoop renewal = new CallLoop(loop, 1, POLL_INTERVAL, () -> operations.renewLease(writer));
    CallLoop probe = new CallLoop(loop, 1, PROBE_DELAY, () -> operations.recoverPipeline(writer));
    long startNanos = loop.nanoTime();
    String result = runStep(step.split(":", -1));
    output.accept(
        "%s (%s): %s; pipeline recovery: %s"
            .formatted(step, formatElapsed(startNanos), result, runOnLoop(probe::stop)));
    runOnLoop(renewal::stop);
    long fileCount = runOnLoop(operations::getSummary).getFileCount();
    runOnLoop(() -> operations.deleteRecursively(probePath));
    waitUntil(summary -> summary.getFileCount() < fileCount);
  }

  private String runStep(String[] fields) throws InterruptedException {
    return switch (fields[0] + "/" + (fields.length - 1)) {
      case "stat/2" -> measureCalls(fields, operations::getStatus);
      case "locate/2" -> measureCalls(fields, operations::locateBlocks);
      case "write/2" ->
          measureCalls(
              fields,
              fileIndex ->
                  operations.writeFile(dataset.getPath(fileIndex) + loop.getRandom().nextLong()));
      case "list/0" -> listLargeDirectory();
      case "delete/0" -> deleteLargeDirectory();
      case "kill/1" -> killNode(List.copyOf(nodes.values()).get(Integer.parseInt(fields[1])));
      case "register/1" -> registerNodes(Integer.parseInt(fields[1]));
      case "inventory/0" -> compareInventories();
      case "wait/1" -> {
        Thread.sleep(Units.parseDuration(fields[1]).toMillis());
        yield "no load";
      }
      default ->
          throw new IllegalArgumentException(
              "unknown step " + String.join(":", fields) + "; see docs/operate/sizing.md");
    };
  }

  /** Files are chosen uniformly, which is the worst case for the caches. */
  private String measureCalls(String[] fields, IntFunction<CompletableFuture<?>> call)
      throws InterruptedException {
    CallLoop calls =
        new CallLoop(
            loop,
            Integer.parseInt(fields[1]),
            Duration.ZERO,
            () ->
                call.apply(
                    loop.getRandom()
                        .nextInt(dataset.getLargeDirectorySize(), dataset.getFileCount())));
    Thread.sleep(Units.parseDuration(fields[2]).toMillis());
    return runOnLoop(calls::stop);
  }

  private String listLargeDirectory() {
    int entryCount = 0;
    ListDirectoryResponse page = null;
    do {
      String startAfter = page == null ? "" : page.getEntries(page.getEntriesCount() - 1).getPath();
      page = runOnLoop(() -> operations.listDirectory(Dataset.LARGE_DIRECTORY, startAfter));
      entryCount += page.getEntriesCount();
    } while (page.getHasMore());
    Operations.checkEqual("entryCount", dataset.getLargeDirectorySize(), entryCount);
    return entryCount + " entries";
  }

  private String deleteLargeDirectory() throws InterruptedException {
    long remainingCount =
        runOnLoop(operations::getSummary).getFileCount() - dataset.getLargeDirectorySize();
    long startNanos = loop.nanoTime();
    runOnLoop(() -> operations.deleteRecursively(Dataset.LARGE_DIRECTORY));
    String result = "answered after " + formatElapsed(startNanos);
    waitUntil(summary -> summary.getFileCount() == remainingCount);
    return result;
  }

  private String killNode(SimulatedNode node) throws InterruptedException {
    int previousCopyCount = countCopies();
    int replicaCount = runOnLoop(() -> completedFuture(node.getReplicaCount()));
    loop.execute(node::stop);
    waitUntil(summary -> countCopies() > previousCopyCount);
    long startNanos = loop.nanoTime();
    // The backlog can be empty before the scan has ended. The probe's block needs no copy.
    int finalCopyCount = previousCopyCount + replicaCount - 1;
    waitUntil(summary -> summary.getRepairBacklog() + countCopies() >= finalCopyCount);
    String queueTime = formatElapsed(startNanos);
    waitUntil(summary -> summary.getRepairBacklog() == 0 && countCopies() >= finalCopyCount);
    return "%d replicas queued in %s, %d copies in %s"
        .formatted(
            replicaCount, queueTime, countCopies() - previousCopyCount, formatElapsed(startNanos));
  }

  /** A node is out of placement until its next heartbeat, so a tenth remains for the probe. */
  private String registerNodes(int roundCount) {
    int nodeCount = nodes.size() * 9 / 10;
    for (int round = 0; round < roundCount; round++) {
      callNodes(nodeCount, SimulatedNode::registerNewBoot);
    }
    return roundCount * nodeCount + " registrations";
  }

  private String compareInventories() throws InterruptedException {
    callNodes(nodes.size(), SimulatedNode::registerNewBoot);
    waitUntil(summary -> summary.getUnverifiedNodeCount() == 0);
    return (long) dataset.getFileCount() * Dataset.REPLICAS_PER_FILE + " replicas";
  }

  private int countCopies() {
    return runOnLoop(
        () -> completedFuture(nodes.values().stream().mapToInt(SimulatedNode::getCopyCount).sum()));
  }

  private void callNodes(int nodeCount, Function<SimulatedNode, CompletableFuture<?>> call) {
    runOnLoop(
        () ->
            CompletableFuture.allOf(
                nodes.values().stream()
                    .limit(nodeCount)
                    .map(call)
                    .toArray(CompletableFuture<?>[]::new)));
  }

  private ClusterSummary waitUntil(Predicate<ClusterSummary> condition)
      throws InterruptedException {
    ClusterSummary summary = runOnLoop(operations::getSummary);
    while (!condition.test(summary)) {
      Thread.sleep(POLL_INTERVAL.toMillis());
      summary = runOnLoop(operations::getSummary);
    }
    return summary;
  }

  private <T> T runOnLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, loop).join().join();
  }

  private String formatElapsed(long startNanos) {
    return "%.3f s".formatted((loop.nanoTime() - startNanos) / 1e9);
  }
}
