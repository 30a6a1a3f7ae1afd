package io.chainfs.simulation.cluster;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.internal.read.ReadResources;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.config.Settings;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeclareLostRequest;
import io.chainfs.protocol.message.DeclareLostResponse;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.protocol.message.SnapshotRequest;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** A process with one production client, and shortcuts for the calls that tests make most. */
public final class ClientHost extends SimulatedHost {
  private static final int BUFFER_BYTES = 64 << 20;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofDays(1);

  private final Settings settings;
  private Runnable application = () -> {};
  private AsyncClient client;

  /** A writer and the response that granted its lease. */
  public record OpenedWriter(FileWriter writer, OpenWriterResponse lease) {}

  ClientHost(Simulation simulation, String name, Settings settings) {
    super(simulation, name);
    this.settings = settings;
  }

  /** Returns the client of the current process. */
  public AsyncClient getClient() {
    return client;
  }

  /** Runs {@code application} now and after each restart. */
  public void runAtEachStart(Runnable application) {
    this.application = application;
    application.run();
  }

  /** Also creates the parent directories. A {@code blockSize} of 0 selects the default. */
  public CompletableFuture<OpenedWriter> create(String path, long blockSize) {
    return client
        .mutate(
            NamespaceMethods.CREATE,
            call ->
                CreateRequest.newBuilder()
                    .setCall(call)
                    .setPath(path)
                    .setCreateParents(true)
                    .setBlockSize(blockSize)
                    .build())
        .thenApply(this::openWriter);
  }

  public CompletableFuture<OpenedWriter> append(String path) {
    return client
        .mutate(
            NamespaceMethods.APPEND,
            call -> AppendRequest.newBuilder().setCall(call).setPath(path).build())
        .thenApply(this::openWriter);
  }

  /** Completes when the file is closed. */
  public CompletableFuture<?> recoverLease(String path) {
    return client.recoverLease(path, RECOVERY_TIMEOUT);
  }

  public CompletableFuture<?> acceptLongestReplica(String path) {
    RecoverLeaseRequest.Builder request =
        RecoverLeaseRequest.newBuilder().setPath(path).setAcceptLongest(true);
    return client.mutate(NamespaceMethods.RECOVER_LEASE, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> changeSnapshot(
      RpcMethod<SnapshotRequest, Empty> method, String path, String name) {
    return client.mutate(
        method,
        call -> SnapshotRequest.newBuilder().setCall(call).setPath(path).setName(name).build());
  }

  public CompletableFuture<List<LocatedBlock>> locateBlocks(String path) {
    return collectBlocks(path, 0, new ArrayList<>());
  }

  public CompletableFuture<SequentialReader> open(String path) {
    return client.open(path).thenApply(SequentialReader::new);
  }

  public CompletableFuture<byte[]> readFile(String path) {
    return open(path).thenCompose(SequentialReader::readToEnd);
  }

  public static CompletableFuture<Long> writeAndClose(FileWriter writer, ByteBuffer content) {
    return writeAll(writer, content).thenCompose(written -> writer.close());
  }

  public static CompletableFuture<Void> writeAll(FileWriter writer, ByteBuffer content) {
    try {
      writer.write(content);
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
    return content.hasRemaining()
        ? writer.whenWritable().thenCompose(writable -> writeAll(writer, content))
        : CompletableFuture.completedFuture(null);
  }

  public static AsyncClient createClient(
      SimulatedProcess process, List<String> memberAddresses, Settings settings) {
    return new AsyncClient(
        new PinnedNetwork(process, ClusterLocator.of(memberAddresses)),
        settings,
        WriteResources.createForOneLoop(process, BUFFER_BYTES),
        new ReadResources(new Semaphore(BUFFER_BYTES), unused -> List.of(process)));
  }

  @Override
  void onStarted() {
    client =
        createClient(getProcess(), settings.get(TransportSettings.METADATA_ADDRESSES), settings);
    application.run();
  }

  private OpenedWriter openWriter(OpenWriterResponse lease) {
    return new OpenedWriter(client.getWriteSession().openWriter(lease).join(), lease);
  }

  private CompletableFuture<List<LocatedBlock>> collectBlocks(
      String path, long offset, List<LocatedBlock> blocks) {
    return client
        .call(
            NamespaceMethods.LOCATE_BLOCKS,
            LocateBlocksRequest.newBuilder()
                .setSupportsContinuations(true)
                .setPath(path)
                .setOffset(offset)
                .build())
        .thenCompose(
            page -> {
              blocks.addAll(page.getBlocksList());
              long endOffset = blocks.stream().mapToLong(LocatedBlock::getLength).sum();
              return page.getHasMore()
                  ? collectBlocks(path, endOffset, blocks)
                  : CompletableFuture.completedFuture(blocks);
            });
  }

  /** Starts a maintenance of one hour. */
  public CompletableFuture<?> startMaintenance(StorageHost node) {
    return client.call(
        AdminMethods.SET_MAINTENANCE,
        SetMaintenanceRequest.newBuilder()
            .setNode(node.getAddress())
            .setDurationMillis(Duration.ofHours(1).toMillis())
            .build());
  }

  public CompletableFuture<DeclareLostResponse> declareLost(String node) {
    return getClient()
        .mutate(
            AdminMethods.DECLARE_LOST,
            call -> DeclareLostRequest.newBuilder().setCall(call).setNode(node).build());
  }
}
