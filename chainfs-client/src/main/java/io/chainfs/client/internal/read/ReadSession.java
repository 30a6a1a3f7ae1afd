package io.chainfs.client.internal.read;

import io.chainfs.client.FileStatus;
import io.chainfs.config.Settings;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Opens the readers of one client. They share what they learn about slow nodes. */
public final class ReadSession {
  private final ReadContext context;

  /** May be called from any thread. All other methods run on the network's loop. */
  public ReadSession(
      PinnedNetwork network,
      RpcClient rpc,
      MetadataChannel metadata,
      Settings settings,
      ReadResources resources) {
    EventLoop loop = network.getEventLoop();
    context =
        new ReadContext(
            loop,
            rpc,
            metadata,
            new ReplicaSelector(loop),
            new ReplicaTransfers(network, rpc, resources.createTransferNetworks(settings)),
            resources.getReadAheadBudget(),
            settings.get(ReadSettings.READ_TIMEOUT),
            settings.get(ReadSettings.READ_AHEAD_SIZE));
  }

  /** Returns a reader whose length covers every flush that returned before this call. */
  public CompletableFuture<FileReader> openReader(String path) {
    return openReader(LocateBlocksRequest.newBuilder().setPath(path));
  }

  /** Returns a length that covers every flush that returned before {@code file} was requested. */
  public CompletableFuture<Long> resolveLength(FileInfo file) {
    return resolveLength(file, context.readTimeout());
  }

  /**
   * Like {@link #resolveLength(FileInfo)}, but retries storage nodes for at most {@code timeout}.
   */
  public CompletableFuture<Long> resolveLength(FileInfo file, Duration timeout) {
    Duration retryTimeout = Collections.min(List.of(timeout, context.readTimeout()));
    return BlockMap.load(
            context,
            LocateBlocksRequest.newBuilder()
                .setFileId(file.getFileId())
                .setTruncationCount(file.getTruncationCount())
                .setOffset(file.getSealedLength())
                .setLengthOnly(true))
        .thenCompose(
            blocks ->
                new LengthResolution(context, blocks, retryTimeout)
                    .start()
                    .thenApply(resolved -> blocks.getLength()));
  }

  /** Converts the blocks of each of {@code files}, up to the length in its status. */
  public <T> CompletableFuture<List<List<T>>> locateFiles(
      List<FileStatus> files, Function<LocatedBlock, T> converter) {
    return new ListingLocator<>(context, files, converter).locateRemainingFiles();
  }

  /** Closes the connections on the transfer loops. */
  public void close() {
    context.transfers().close();
  }

  private CompletableFuture<FileReader> openReader(LocateBlocksRequest.Builder request) {
    return BlockMap.load(context, request)
        .thenCompose(
            blocks ->
                new LengthResolution(context, blocks)
                    .start()
                    .thenApply(resolved -> new FileReader(context, blocks)));
  }
}
