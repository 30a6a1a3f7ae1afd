package io.chainfs.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import io.chainfs.client.internal.CallTimeout;
import io.chainfs.client.internal.read.FileReader;
import io.chainfs.client.internal.read.ReadResources;
import io.chainfs.client.internal.read.ReadSession;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.client.internal.write.WriteSession;
import io.chainfs.config.Settings;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.AwaitRecoveryRequest;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.ConcatRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PathCondition;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.PurgeTrashRequest;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RecoverLeaseResponse;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.RestoreTrashRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetQuotaRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.TruncateRequest;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client as a deterministic state machine. Any thread may construct it. Its methods run, and
 * its futures complete, on the network's event loop. {@link ChainFsClient} is the thread-safe
 * interface and documents the operations.
 *
 * <p>This class is not part of the API. It is public only for the simulator.
 */
public final class AsyncClient {
  private final EventLoop loop;
  private final PinnedNetwork network;
  private final RpcClient rpc;
  private final MetadataChannel metadata;
  private final Duration metadataTimeout;
  private final CallTimeout callTimeout;
  private final ClientStatistics statistics;
  private final WriteSession writeSession;
  private final ReadSession readSession;
  private final StatusReader statusReader;
  private final List<PathCondition> preconditions;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  public AsyncClient(
      PinnedNetwork network,
      Settings settings,
      WriteResources writeResources,
      ReadResources readResources) {
    this.network = network;
    loop = network.getEventLoop();
    rpc = new RpcClient(network);
    metadata = new MetadataChannel(network, rpc);
    metadataTimeout = settings.get(ClientSettings.METADATA_TIMEOUT);
    callTimeout = new CallTimeout(metadataTimeout);
    statistics = new ClientStatistics();
    writeSession = new WriteSession(network, metadata, settings, writeResources, statistics);
    readSession = new ReadSession(network, rpc, metadata, settings, readResources);
    statusReader = new StatusReader(this, readSession);
    preconditions = List.of();
    loop.execute(metadata::refreshMembers);
  }

  private AsyncClient(AsyncClient parent, List<PathCondition> preconditions) {
    this.preconditions = preconditions;
    loop = parent.loop;
    network = parent.network;
    rpc = parent.rpc;
    metadata = parent.metadata;
    metadataTimeout = parent.metadataTimeout;
    callTimeout = new CallTimeout(metadataTimeout);
    statistics = parent.statistics;
    writeSession = parent.writeSession;
    readSession = parent.readSession.withCallTimeout(callTimeout);
    statusReader = new StatusReader(this, readSession);
  }

  /** Returns a view of this client with its own {@link #cancelCalls}. Thread-safe. */
  public AsyncClient createScope() {
    return new AsyncClient(this, preconditions);
  }

  /** Returns a scope whose mutations have exactly these preconditions. Thread-safe. */
  public AsyncClient withPreconditions(List<Precondition> conditions) {
    return new AsyncClient(this, conditions.stream().map(Precondition::createMessage).toList());
  }

  /** Returns a scope without the preconditions on {@code path}. Thread-safe. */
  AsyncClient withoutPreconditionsOn(String path) {
    List<String> names = splitPath(path);
    return new AsyncClient(
        this,
        preconditions.stream()
            .filter(condition -> !splitPath(condition.getPath()).equals(names))
            .toList());
  }

  private static List<String> splitPath(String path) {
    return Stream.of(path.split("/", -1)).filter(name -> !name.isEmpty()).toList();
  }

  /** Sends no further request for this scope's operations. Its streams continue. Thread-safe. */
  public void cancelCalls() {
    try {
      loop.execute(
          () -> {
            cancellation.complete(null);
            metadata.endCanceledCalls();
          });
    } catch (RejectedExecutionException e) {
      // A terminated loop sends nothing.
    }
  }

  /** Thread-safe. */
  public EventLoop getEventLoop() {
    return loop;
  }

  /** Thread-safe. */
  public Duration getMetadataTimeout() {
    return metadataTimeout;
  }

  /** Each step of this scope's operations extends it by the timeout of that step. Thread-safe. */
  public CallTimeout getCallTimeout() {
    return callTimeout;
  }

  public CompletableFuture<FileWriter> create(String path, CreateOptions options) {
    return createFile(NamespaceMethods.CREATE, buildCreateRequest(path, options));
  }

  public CompletableFuture<FileWriter> createStaged(String path, CreateOptions options) {
    return createFile(NamespaceMethods.CREATE_STAGED, buildCreateRequest(path, options));
  }

  public CompletableFuture<FileWriter> createStagedWithTrash(String path, CreateOptions options) {
    return createFile(
        NamespaceMethods.CREATE_STAGED,
        buildCreateRequest(path, options).clearOverwrite().setTrashReplaced(true));
  }

  public CompletableFuture<Empty> publish(
      WriterHandle handle, String path, boolean keepAttributes) {
    PublishRequest.Builder request =
        PublishRequest.newBuilder()
            .setHandle(handle)
            .setPath(path)
            .setKeepAttributes(keepAttributes);
    return mutate(NamespaceMethods.PUBLISH, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> discard(WriterHandle handle) {
    return mutate(
        NamespaceMethods.DISCARD,
        call -> DiscardRequest.newBuilder().setCall(call).setHandle(handle).build());
  }

  private CompletableFuture<FileWriter> createFile(
      RpcMethod<CreateRequest, OpenWriterResponse> method, CreateRequest.Builder request) {
    return mutate(method, call -> request.setCall(call).build())
        .thenCompose(writeSession::openWriter);
  }

  static CreateRequest.Builder buildCreateRequest(String path, CreateOptions options) {
    return CreateRequest.newBuilder()
        .setPath(path)
        .setOverwrite(options.overwrite())
        .setCreateParents(options.createParents())
        .setBlockSize(options.blockSize())
        .setMode(options.mode());
  }

  public CompletableFuture<FileWriter> append(String path) {
    return mutate(
            NamespaceMethods.APPEND,
            call -> AppendRequest.newBuilder().setCall(call).setPath(path).build())
        .thenCompose(writeSession::openWriter);
  }

  public CompletableFuture<FileWriter> appendStaged(String path) {
    AppendRequest.Builder request = AppendRequest.newBuilder().setPath(path);
    return mutate(NamespaceMethods.APPEND_STAGED, call -> request.setCall(call).build())
        .thenCompose(writeSession::openWriter);
  }

  public CompletableFuture<FileReader> open(String path) {
    return readSession.openReader(path);
  }

  public CompletableFuture<FileReader> open(long fileId) {
    return open(new FileHandle(fileId, ""));
  }

  public CompletableFuture<FileReader> open(FileHandle handle) {
    return readSession.openReader(handle.createRequest());
  }

  public CompletableFuture<FileStatus> getStatus(String path, LengthMode lengthMode) {
    return getStatus(PathRequest.newBuilder().setPath(path).build(), lengthMode);
  }

  CompletableFuture<FileStatus> getStatus(PathRequest request, LengthMode lengthMode) {
    return statusReader.getStatus(request, lengthMode);
  }

  public CompletableFuture<DirectoryPage> listDirectory(
      String path, String startAfter, int limit, LengthMode lengthMode) {
    return statusReader.listDirectory(path, startAfter, limit, lengthMode);
  }

  CompletableFuture<ListDirectoryResponse> listObjects(ListObjectsRequest request) {
    return statusReader.listObjects(request, loop.nanoTime());
  }

  public CompletableFuture<List<BlockLocation>> getBlockLocations(
      String path, long offset, long length) {
    long endOffset = offset + Math.min(length, Long.MAX_VALUE - offset);
    return readSession.queryFile(
        path, reader -> reader.listBlocks(offset, endOffset, AsyncClient::createBlockLocation));
  }

  public CompletableFuture<FileChecksum> getChecksum(String path, long maxLength) {
    return readSession.queryFile(
        path,
        reader -> {
          cancellation.thenRun(reader::close);
          return reader
              .computeChecksum(maxLength, FileChecksum::new)
              .whenComplete((checksum, error) -> reader.close());
        });
  }

  public CompletableFuture<List<List<BlockLocation>>> getBlockLocations(List<FileStatus> files) {
    return readSession.locateFiles(
        files.stream()
            .map(
                file ->
                    new ReadSession.FilePrefix(
                        file.fileId(), file.path(), file.directory() ? 0 : file.length()))
            .toList(),
        AsyncClient::createBlockLocation);
  }

  public CompletableFuture<Empty> createDirectories(String path, int mode) {
    return createDirectories(path, mode, /* exclusive= */ false);
  }

  public CompletableFuture<Empty> createDirectories(String path, int mode, boolean exclusive) {
    return mutate(
        NamespaceMethods.CREATE_DIRECTORIES,
        call ->
            CreateDirectoriesRequest.newBuilder()
                .setCall(call)
                .setPath(path)
                .setMode(mode)
                .setExclusive(exclusive)
                .build());
  }

  public CompletableFuture<Empty> rename(String source, String destination, boolean overwrite) {
    RenameRequest.Builder request =
        RenameRequest.newBuilder()
            .setSource(source)
            .setDestination(destination)
            .setOverwrite(overwrite);
    return mutate(NamespaceMethods.RENAME, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> renameWithTrash(String source, String destination) {
    RenameRequest.Builder request =
        RenameRequest.newBuilder()
            .setSource(source)
            .setDestination(destination)
            .setTrashReplaced(true);
    return mutate(NamespaceMethods.RENAME, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> delete(String path, boolean recursive) {
    DeleteRequest.Builder request =
        DeleteRequest.newBuilder().setPath(path).setRecursive(recursive);
    return mutate(NamespaceMethods.DELETE, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> truncate(String path, long length) {
    TruncateRequest.Builder request = TruncateRequest.newBuilder().setPath(path).setLength(length);
    return mutate(NamespaceMethods.TRUNCATE, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> concat(String target, List<String> sources) {
    ConcatRequest.Builder request =
        ConcatRequest.newBuilder().setTarget(target).addAllSources(sources);
    return mutate(NamespaceMethods.CONCAT, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> moveToTrash(String path, boolean recursive) {
    DeleteRequest.Builder request =
        DeleteRequest.newBuilder().setPath(path).setRecursive(recursive).setUseTrash(true);
    return mutate(NamespaceMethods.DELETE, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> deleteUnlessWritten(String path, boolean recursive) {
    DeleteRequest.Builder request =
        DeleteRequest.newBuilder().setPath(path).setRecursive(recursive).setTrashIfWritten(true);
    return mutate(NamespaceMethods.DELETE, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> restoreFromTrash(String path, long trashId, String destination) {
    RestoreTrashRequest.Builder request =
        RestoreTrashRequest.newBuilder()
            .setPath(path)
            .setTrashId(trashId)
            .setDestination(destination);
    return mutate(NamespaceMethods.RESTORE_TRASH, call -> request.setCall(call).build());
  }

  public CompletableFuture<PurgeTrashResponse> purgeTrash(TrashSelection selection) {
    return purgeTrash(selection, /* ownOnly= */ false);
  }

  public CompletableFuture<PurgeTrashResponse> purgeTrash(
      TrashSelection selection, boolean ownOnly) {
    PurgeTrashRequest.Builder request = PurgeTrashRequest.newBuilder().setSelection(selection);
    return mutate(
        ownOnly ? NamespaceMethods.PURGE_OWN_TRASH : NamespaceMethods.PURGE_TRASH,
        call -> request.setCall(call).build());
  }

  public CompletableFuture<DirectoryUsage> getUsage(String path) {
    return call(NamespaceMethods.GET_USAGE, GetUsageRequest.newBuilder().setPath(path).build())
        .thenApply(UsageMessages::convertUsage);
  }

  /** With {@code awaitLengths}, an unavailable length fails the call after the read timeout. */
  public CompletableFuture<Optional<DirectoryUsage>> findFlushedUsage(
      String path, boolean awaitLengths) {
    return statusReader.findFlushedUsage(path, awaitLengths);
  }

  public CompletableFuture<Empty> setQuota(String path, Quota quota) {
    SetQuotaRequest.Builder request = UsageMessages.createQuotaRequest(path, quota);
    return mutate(NamespaceMethods.SET_QUOTA, call -> request.setCall(call).build());
  }

  public CompletableFuture<Empty> setRetention(String path, @Nullable RetentionPolicy policy) {
    SetRetentionRequest.Builder request = UsageMessages.createRetentionRequest(path, policy);
    return mutate(NamespaceMethods.SET_RETENTION, call -> request.setCall(call).build());
  }

  /** Adds the call ID to {@code request}. */
  public CompletableFuture<Empty> setAttributes(SetAttributesRequest request) {
    return mutate(
        NamespaceMethods.SET_ATTRIBUTES, call -> request.toBuilder().setCall(call).build());
  }

  public CompletableFuture<LeaseRecoveryStatus> recoverLease(String path, Duration timeout) {
    return recoverLease(RecoverLeaseRequest.newBuilder().setPath(path), timeout);
  }

  public CompletableFuture<LeaseRecoveryStatus> startOwnRecovery(FileWriter writer) {
    return recoverLease(
        RecoverLeaseRequest.newBuilder().setOwnLease(writer.getHandle()), Duration.ZERO);
  }

  CompletableFuture<LeaseRecoveryStatus> recoverLease(
      RecoverLeaseRequest.Builder request, Duration timeout) {
    long deadlineNanos = loop.nanoTime() + timeout.toNanos();
    int waitMillis = getWaitMillis(deadlineNanos);
    request.setWaitMillis(waitMillis);
    callTimeout.extendTo(metadataTimeout.plusMillis(waitMillis));
    return metadata
        .mutate(
            NamespaceMethods.RECOVER_LEASE,
            call -> request.setCall(addPreconditions(call)).build(),
            metadataTimeout.plusMillis(waitMillis),
            cancellation::isDone)
        .thenCompose(response -> awaitRecovery(response, deadlineNanos));
  }

  /** {@code path} is normalized. Thread-safe. */
  public DirectoryFollower followDirectory(String path, DirectoryPosition position) {
    return new DirectoryFollower(this, path, position);
  }

  public CompletableFuture<WatchResponse> pollEvents(WatchRequest request) {
    return call(
        NamespaceMethods.WATCH, request, metadataTimeout.plusMillis(request.getWaitMillis()));
  }

  /** Sends an idempotent request to the metadata leader. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request) {
    return call(method, request, metadataTimeout);
  }

  /** Like {@link #call(RpcMethod, MessageLite)}, for a request that may run for longer. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    callTimeout.extendTo(timeout);
    return metadata.call(method, request, timeout, cancellation::isDone);
  }

  /** Sends a request that the metadata leader applies once. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> mutate(
      RpcMethod<Q, R> method, Function<CallId, Q> requestFactory) {
    callTimeout.extendTo(metadataTimeout);
    return metadata.mutate(
        method,
        requestFactory.compose(this::addPreconditions),
        metadataTimeout,
        cancellation::isDone);
  }

  private CallId addPreconditions(CallId call) {
    return call.toBuilder().addAllPreconditions(preconditions).build();
  }

  /** Confines {@code otherNetwork} to this client's cluster and the members that it knows. */
  public PinnedNetwork confineNetwork(Network otherNetwork) {
    return network.createSibling(otherNetwork, metadata.listMemberAddresses());
  }

  public RpcClient getRpcClient() {
    return rpc;
  }

  /** Sets a listener that runs on a stream's event loop after each recovery. Thread-safe. */
  public void setRecoveryListener(Consumer<PipelineRecovery> listener) {
    statistics.setRecoveryListener(listener);
  }

  /** Thread-safe. */
  public ClientMetrics getMetrics() {
    return statistics.getMetrics();
  }

  public WriteSession getWriteSession() {
    return writeSession;
  }

  /** Aborts the open writers, and fails all pending and later calls. */
  public void close() {
    writeSession.close();
    readSession.close();
    metadata.close();
    rpc.close();
  }

  /** Repeating {@code RecoverLease} instead could preempt the next writer. */
  private CompletableFuture<LeaseRecoveryStatus> awaitRecovery(
      RecoverLeaseResponse response, long deadlineNanos) {
    int waitMillis = getWaitMillis(deadlineNanos);
    if (response.getClosed() || waitMillis == 0) {
      return completedFuture(
          new LeaseRecoveryStatus(response.getClosed(), response.getPendingReason()));
    }
    AwaitRecoveryRequest request =
        AwaitRecoveryRequest.newBuilder()
            .setRecovery(response.getRecovery())
            .setWaitMillis(waitMillis)
            .build();
    return call(NamespaceMethods.AWAIT_RECOVERY, request, metadataTimeout.plusMillis(waitMillis))
        .thenCompose(next -> awaitRecovery(next, deadlineNanos));
  }

  private int getWaitMillis(long deadlineNanos) {
    long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - loop.nanoTime());
    return (int) Math.max(0, Math.min(remainingMillis, Limits.MAX_WAIT_MILLIS));
  }

  /** Interns the names, which would otherwise be most of the memory of a long list. */
  public static BlockLocation createBlockLocation(LocatedBlock block) {
    return new BlockLocation(
        block.getBlockId(),
        Math.max(block.getStamp(), block.getContinuationStamp()),
        block.getFileOffset(),
        block.getLength(),
        block.getSealed(),
        block.getReplicasList().stream()
            .map(ReplicaLocation::getAddress)
            .map(String::intern)
            .toList(),
        block.getReplicasList().stream()
            .map(ReplicaLocation::getRack)
            .map(String::intern)
            .toList());
  }
}
