package io.chainfs.client.internal.read;

import io.chainfs.client.internal.CallTimeout;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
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
import java.util.function.Supplier;

/** Opens the readers of one client. They share what they learn about slow nodes. */
public final class ReadSession {
  /** A length, and the sealed length of the metadata that it belongs to. */
  public record ResolvedLength(long length, long sealedLength) {}

  public record FilePrefix(long fileId, String path, long length) {}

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
            settings.get(ReadSettings.READ_AHEAD_SIZE),
            new CallTimeout(Duration.ZERO));
  }

  private ReadSession(ReadContext context) {
    this.context = context;
  }

  /** Returns a view whose operations extend {@code timeout} as they progress. Thread-safe. */
  public ReadSession withCallTimeout(CallTimeout timeout) {
    return new ReadSession(context.withCallTimeout(timeout));
  }

  public Duration getReadTimeout() {
    return context.readTimeout();
  }

  /** Returns a reader whose length covers every flush that returned before this call. */
  public CompletableFuture<FileReader> openReader(String path) {
    return queryFile(path, CompletableFuture::completedFuture);
  }

  /**
   * Opens {@code path} for {@code query}, and starts again if its file is replaced or truncated.
   */
  public <T> CompletableFuture<T> queryFile(
      String path, Function<FileReader, CompletableFuture<T>> query) {
    return queryFile(path, query, context.loop().nanoTime());
  }

  private <T> CompletableFuture<T> queryFile(
      String path, Function<FileReader, CompletableFuture<T>> query, long startNanos) {
    return openReader(LocateBlocksRequest.newBuilder().setPath(path))
        .thenCompose(query)
        .exceptionallyCompose(
            error -> {
              ChainFsException cause = ChainFsException.from(error);
              if (!(cause instanceof FileUnlinkedException)
                  && cause.getCode() != ErrorCode.FILE_TRUNCATED) {
                return CompletableFuture.failedFuture(error);
              }
              return repeatQuery(path, startNanos, () -> queryFile(path, query, startNanos));
            });
  }

  /** Runs {@code query} again because the file has changed, unless the read timeout is over. */
  public <T> CompletableFuture<T> repeatQuery(
      String path, long startNanos, Supplier<CompletableFuture<T>> query) {
    return context.loop().nanoTime() - startNanos < context.readTimeout().toNanos()
        ? query.get()
        : CompletableFuture.failedFuture(
            new ChainFsException(
                ErrorCode.TIMEOUT,
                "%s was replaced or truncated during every attempt for %d ms"
                    .formatted(path, context.readTimeout().toMillis())));
  }

  /** Returns a length that covers every flush that returned before {@code file} was requested. */
  public CompletableFuture<ResolvedLength> resolveLength(FileInfo file) {
    return resolveLength(file, context.readTimeout());
  }

  /**
   * Like {@link #resolveLength(FileInfo)}, but retries storage nodes for at most {@code timeout}.
   */
  public CompletableFuture<ResolvedLength> resolveLength(FileInfo file, Duration timeout) {
    return BlockMap.load(
            context,
            LocateBlocksRequest.newBuilder()
                .setFileId(file.getFileId())
                .setKnownPath(file.getPath())
                .setTruncationCount(file.getTruncationCount())
                .setOffset(file.getSealedLength())
                .setLengthOnly(true))
        .thenCompose(blocks -> resolveLength(blocks, timeout));
  }

  /** Returns the length up to the end of the open blocks that were listed with their file. */
  public CompletableFuture<ResolvedLength> resolveListedLength(
      LocateBlocksResponse listing, Duration timeout) {
    return resolveLength(BlockMap.createFromListing(context, listing), timeout)
        .thenApply(
            resolved -> new ResolvedLength(resolved.length(), listing.getFile().getSealedLength()));
  }

  private CompletableFuture<ResolvedLength> resolveLength(BlockMap blocks, Duration timeout) {
    Duration retryTimeout = Collections.min(List.of(timeout, context.readTimeout()));
    return new LengthResolution(context, blocks, retryTimeout)
        .start()
        .thenApply(
            resolved -> new ResolvedLength(blocks.getLength(), blocks.getFile().getSealedLength()));
  }

  /** Converts the blocks of each of {@code files}. */
  public <T> CompletableFuture<List<List<T>>> locateFiles(
      List<FilePrefix> files, Function<LocatedBlock, T> converter) {
    return new ListingLocator<>(context, files, converter).locateRemainingFiles();
  }

  /** Closes the connections on the transfer loops. */
  public void close() {
    context.transfers().close();
  }

  public CompletableFuture<FileReader> openReader(LocateBlocksRequest.Builder request) {
    return BlockMap.load(context, request)
        .thenCompose(
            blocks ->
                new LengthResolution(context, blocks)
                    .start()
                    .thenApply(resolved -> new FileReader(context, blocks)));
  }
}
