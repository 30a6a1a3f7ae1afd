import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.Empty;
import java.util.Arrays;
import io.chainfs.config.Settings;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Times the metadata steps of simultaneous chain changes, without any data. Each of 2,000 writers
 * has its own connection. In each round, some that use one node replace it, and then commit: 15 in
 * the first two rounds, and then up to 500.
 *
 * <p>{@code java -cp "$(bin/build-runtime)/*" AllocationBurst.java HOST:PORT [ROUNDS]}, on 12
 * nodes that have run for 20 s. An inventory comparison would find the replicas absent.
 */
final class AllocationBurst {
  private static final int WRITER_COUNT = 2000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final class Writer {
    Network network;
    MetadataChannel channel;
    WriterHandle handle;
    Pipeline pipeline;

    CompletableFuture<?> createFile() {
      CreateRequest.Builder request = CreateRequest.newBuilder().setPath("/" + UUID.randomUUID());
      return channel
          .mutate(NamespaceMethods.CREATE, call -> request.setCall(call).build(), TIMEOUT)
          .thenAccept(
              response -> {
                handle = response.getHandle();
                pipeline = response.getPipeline();
              });
    }

    CompletableFuture<?> allocatePipeline(long suspectId) {
      AllocatePipelineRequest.Builder request =
          AllocatePipelineRequest.newBuilder()
              .setHandle(handle)
              .setFlushing(true)
              .setCause("connection reset")
              .addAllSpareStorageIds(Spares.listStorageIds(pipeline))
              .addSuspectStorageIds(suspectId);
      return channel
          .mutate(NamespaceMethods.ALLOCATE_PIPELINE, call -> request.setCall(call).build(), TIMEOUT)
          .thenAccept(response -> pipeline = response);
    }

    CompletableFuture<?> commitPipeline() {
      CommitRequest.Builder request =
          CommitRequest.newBuilder()
              .setHandle(handle)
              .setBlock(BlockCommit.newBuilder().setStamp(pipeline.getStamp()));
      return channel.mutate(NamespaceMethods.COMMIT, call -> request.setCall(call).build(), TIMEOUT);
    }

    CompletableFuture<?> pingLeader() {
      return channel.call(GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance(), TIMEOUT);
    }

    boolean usesNode(long storageId) {
      return pipeline.getMembersList().stream().anyMatch(member -> member.getStorageId() == storageId);
    }
  }

  public static void main(String[] arguments) throws Exception {
    NettyTransport transport = NettyTransport.create("burst", 4, Throwable::printStackTrace);
    Settings settings = Settings.of(Map.of("tls.directory", System.getProperty("tls.directory", "")));
    List<Writer> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      Writer writer = new Writer();
      writer.network = transport.createNetwork(settings);
      writer.channel =
          new MetadataChannel(
              writer.network.getEventLoop(), new RpcClient(writer.network), List.of(arguments[0].split(",")));
      writers.add(writer);
    }
    timeCalls(writers.subList(0, 1), Writer::createFile);
    timeSingleCalls("new leader", writers.get(0));
    System.out.printf("connect_and_create_ms=%.0f%n", timeCalls(writers, Writer::createFile));
    timeCalls(writers, Writer::commitPipeline);
    for (int round = 0; round < (arguments.length > 1 ? Integer.parseInt(arguments[1]) : 6); round++) {
      Thread.sleep(1000);
      // As a lease renewal does, this keeps the connections open.
      timeCalls(writers, Writer::commitPipeline);
      Thread.sleep(500);
      double singleMillis = timeCalls(writers.subList(0, 1), Writer::commitPipeline);
      long suspectId = writers.get(round).pipeline.getMembers(0).getStorageId();
      List<Writer> affected =
          writers.stream()
              .filter(writer -> writer.usesNode(suspectId))
              .limit(round < 2 ? 15 : 500)
              .toList();
      double allocationMillis = timeCalls(affected, writer -> writer.allocatePipeline(suspectId));
      double commitMillis = timeCalls(affected, Writer::commitPipeline);
      System.out.printf(
          "round=%d writers=%d one_commit_ms=%.1f allocate_ms=%.1f commit_ms=%.1f%n",
          round, affected.size(), singleMillis, allocationMillis, commitMillis);
    }
    timeSingleCalls("after the bursts", writers.get(0));
    System.exit(0);
  }

  /** Prints medians of calls that each follow 50 ms of idleness. */
  private static void timeSingleCalls(String label, Writer writer) throws InterruptedException {
    List<Function<Writer, CompletableFuture<?>>> calls =
        List.of(
            Writer::pingLeader,
            caller -> caller.allocatePipeline(caller.pipeline.getMembers(2).getStorageId()),
            Writer::commitPipeline);
    double[][] millis = new double[calls.size()][21];
    for (int round = 0; round < millis[0].length; round++) {
      for (int index = 0; index < calls.size(); index++) {
        Thread.sleep(50);
        millis[index][round] = timeCalls(List.of(writer), calls.get(index));
      }
    }
    Arrays.stream(millis).forEach(Arrays::sort);
    System.out.printf(
        "%s: ping_ms=%.1f allocate_ms=%.1f commit_ms=%.1f%n", label, millis[0][10], millis[1][10], millis[2][10]);
  }

  /** Returns the time until the last call has returned, in milliseconds. */
  private static double timeCalls(List<Writer> writers, Function<Writer, CompletableFuture<?>> call) {
    long startNanos = System.nanoTime();
    CompletableFuture.allOf(
            writers.stream()
                .map(
                    writer ->
                        CompletableFuture.completedFuture(writer)
                            .thenComposeAsync(
                                started -> call.apply(started).thenApply(result -> 0),
                                writer.network.getEventLoop()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
