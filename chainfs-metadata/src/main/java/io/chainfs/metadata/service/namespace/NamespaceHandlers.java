package io.chainfs.metadata.service.namespace;

import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.AllocatePipelineCommand;
import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.CreateCommand;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.query.FileBlockReader;
import io.chainfs.metadata.state.query.NamespaceReader;
import io.chainfs.metadata.state.query.SnapshotListing;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlockOrBuilder;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PurgeTrashRequest;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.StateVersion;
import io.chainfs.transport.HostCache;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns clients' calls into commands and queries, for one leadership. */
public final class NamespaceHandlers {
  interface Query<Q, R> {
    R run(Caller caller, Q request) throws ChainFsException;
  }

  private final ServingLoopContext context;
  private final MetadataState state;
  private final LeaderServices leader;
  private final QueryBatcher queryBatcher;
  private final SubtreeGuard subtreeGuard;
  private final ChainMemberVerifier memberVerifier;
  private final TruncationDelay truncationDelay;
  private final long defaultBlockSize;
  private final HandleSigner handleSigner = new HandleSigner();
  private @Nullable BlockTokens tokens;

  public NamespaceHandlers(ServingLoopContext context, MetadataState state, LeaderServices leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
    this.queryBatcher = new QueryBatcher(context, state.getPrefetcher());
    this.subtreeGuard = new SubtreeGuard(context, state.getReader());
    this.memberVerifier = new ChainMemberVerifier(context, state, leader);
    this.truncationDelay = new TruncationDelay(context.getEventLoop());
    this.defaultBlockSize = context.getSettings().get(ServiceSettings.BLOCK_SIZE);
  }

  /** Pipeline allocations wait for {@code nodesReady}. */
  public void registerHandlers(CompletableFuture<Void> nodesReady) {
    HeldCalls allocations = new HeldCalls(nodesReady);
    context.register(
        NamespaceMethods.CREATE,
        (peer, request) ->
            openWriter(createCommand(peer, request.getCall()).setCreate(planCreation(request))));
    context.register(
        NamespaceMethods.CREATE_STAGED,
        (peer, request) ->
            openWriter(
                createCommand(peer, request.getCall()).setCreateStaged(planCreation(request))));
    context.register(
        NamespaceMethods.PUBLISH,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setPublish(request.toBuilder().clearCall())));
    context.register(
        NamespaceMethods.DISCARD,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setDiscard(request.toBuilder().clearCall())));
    context.register(NamespaceMethods.APPEND, this::appendFile);
    context.register(
        NamespaceMethods.APPEND_STAGED,
        (peer, request) ->
            openWriter(
                createCommand(peer, request.getCall()).setAppendStaged(planAppend(request))));
    context.register(
        NamespaceMethods.RESUME,
        (peer, request) ->
            openWriter(createCommand(peer, request.getCall()).setResume(planAppend(request))));
    context.register(
        NamespaceMethods.ALLOCATE_PIPELINE,
        (peer, request) -> allocations.runCall(() -> checkSuspicion(peer, request)));

    context.register(NamespaceMethods.DELETE, this::deletePath);
    context.register(NamespaceMethods.COMMIT, this::commitWrite);
    context.register(
        NamespaceMethods.CREATE_DIRECTORIES,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setCreateDirectories(request.toBuilder().clearCall())));
    context.register(NamespaceMethods.RENAME, this::renamePath);
    context.register(
        NamespaceMethods.SET_ATTRIBUTES,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setSetAttributes(request.toBuilder().clearCall())));

    context.register(
        NamespaceMethods.SET_QUOTA,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setSetQuota(request.toBuilder().clearCall())));
    context.register(
        NamespaceMethods.SET_RETENTION,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setSetRetention(request.toBuilder().clearCall())));
    context.register(
        NamespaceMethods.RESTORE_TRASH,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setRestoreTrash(request.toBuilder().clearCall())));
    context.register(
        NamespaceMethods.TRUNCATE,
        (peer, request) ->
            proposeBulkCommand(
                    createCommand(peer, request.getCall())
                        .setTruncate(request.toBuilder().clearCall()))
                .thenCompose(truncationDelay::delayTruncation)
                .thenApply(result -> Empty.getDefaultInstance()));
    context.register(
        NamespaceMethods.CONCAT,
        (peer, request) ->
            proposeBulkCommand(
                    createCommand(peer, request.getCall())
                        .setConcat(request.toBuilder().clearCall()))
                .thenCompose(truncationDelay::delayExtension)
                .thenApply(result -> Empty.getDefaultInstance()));
    context.register(
        NamespaceMethods.PURGE_TRASH,
        (peer, request) -> purgeTrash(peer, request, /* ownOnly= */ false));
    context.register(
        NamespaceMethods.PURGE_OWN_TRASH,
        (peer, request) -> purgeTrash(peer, request, /* ownOnly= */ true));
    registerQueryHandlers();
    new ObjectHandlers(
            context, state.getObjectReader(), queryBatcher, subtreeGuard, this::addOpenBlocks)
        .registerHandlers();
  }

  private void registerQueryHandlers() {
    NamespaceReader reader = state.getReader();
    context.register(
        NamespaceMethods.GET_USAGE,
        (peer, request) ->
            queryBatcher
                .submitQuery(() -> runQuery(state.getUsageReader()::reportUsage, peer, request))
                .thenCompose(new PrivateLengths(leader)::addFlushedBytes));
    context.register(
        NamespaceMethods.LIST_TRASH,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(confirmed -> runQuery(reader::listTrash, peer, request)));
    context.register(
        NamespaceMethods.FIND_CONCAT_TARGETS,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(
                    confirmed -> runQuery(reader.getConcats()::findTargets, peer, request)));
    context.register(
        NamespaceMethods.GET_STATUS,
        (peer, request) ->
            queryBatcher.submitQuery(() -> runQuery(reader::getConditionalStatus, peer, request)));
    context.register(
        NamespaceMethods.LIST_DIRECTORY,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(confirmed -> listPath(peer, request)));
    context.register(
        NamespaceMethods.GET_STATE_VERSION,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.RECOVERY)
                .thenApply(confirmed -> getStateVersion()));
    context.register(NamespaceMethods.LOCATE_BLOCKS, this::locateBlocks);
  }

  private StateVersion getStateVersion() {
    StateSummary summary = state.getSummary();
    return StateVersion.newBuilder()
        .setFeatureLevel(summary.getFormatVersion())
        .setLastStamp(summary.getLastStamp())
        .build();
  }

  private CompletableFuture<ListDirectoryResponse> listPath(
      PeerIdentity peer, ListDirectoryRequest request) {
    Caller caller = Permissions.createCaller(peer);
    try {
      SnapshotListing listing = state.getReader().getSnapshots().startListing(caller, request);
      return listing == null
          ? CompletableFuture.completedFuture(listDirectory(caller, request))
          : continueListing(listing);
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Each step is its own task. A snapshot never changes, so only the first needs a read barrier.
   */
  private CompletableFuture<ListDirectoryResponse> continueListing(SnapshotListing listing) {
    CompletableFuture<ListDirectoryResponse> result = new CompletableFuture<>();
    runListingStep(listing, result);
    return result;
  }

  private void runListingStep(
      SnapshotListing listing, CompletableFuture<ListDirectoryResponse> result) {
    try {
      // The end of the leadership fails the client's call.
      ListDirectoryResponse page = context.isClosed() ? null : listing.runStep();
      if (page != null) {
        result.complete(page);
      } else if (!context.isClosed()) {
        context.getEventLoop().schedule(Duration.ZERO, () -> runListingStep(listing, result));
      }
    } catch (ChainFsException e) {
      result.completeExceptionally(e);
    }
  }

  private ListDirectoryResponse listDirectory(Caller caller, ListDirectoryRequest request)
      throws ChainFsException {
    ListDirectoryResponse page = state.getReader().listDirectory(caller, request);
    return request.getListOpenBlocks() ? addOpenBlocks(caller, page) : page;
  }

  private ListDirectoryResponse addOpenBlocks(Caller caller, ListDirectoryResponse page) {
    ListDirectoryResponse.Builder response = page.toBuilder();
    int byteCount = page.getSerializedSize();
    for (FileInfo file : page.getEntriesList()) {
      if (file.getOpen() && byteCount < Limits.MAX_FRAME_BYTES / 2) {
        LocateBlocksResponse blocks =
            state
                .getBlockReader()
                .findOpenBlocks(file)
                .createResponse(
                    leader::isDegraded,
                    block -> createToken(caller.getUser(), block, /* lengthOnly= */ true));
        response.putOpenBlocks(file.getFileId(), blocks);
        byteCount += blocks.getSerializedSize();
      }
    }
    return response.build();
  }

  private CompletableFuture<LocateBlocksResponse> locateBlocks(
      PeerIdentity peer, LocateBlocksRequest request) {
    return queryBatcher
        .submitQuery(() -> runQuery(this::findBlocks, peer, request))
        .thenApply(
            page ->
                page.createResponse(
                    leader::isDegraded,
                    block -> createToken(peer.name(), block, request.getLengthOnly())))
        .thenApply(response -> request.getLengthOnly() ? response : addHandle(peer, response));
  }

  private FileBlockReader.BlockPage findBlocks(Caller caller, LocateBlocksRequest request)
      throws ChainFsException {
    boolean signed =
        handleSigner.isValid(
            state.getSummary(),
            caller.getUser(),
            request.getFileId(),
            request.getHandleSignature());
    return state.getBlockReader().findBlocks(caller, request, signed);
  }

  private LocateBlocksResponse addHandle(PeerIdentity peer, LocateBlocksResponse response) {
    return response.toBuilder()
        .setHandleSignature(
            handleSigner.createSignature(
                state.getSummary(), peer.name(), response.getFile().getFileId()))
        .build();
  }

  static <Q, R> CompletableFuture<R> runQuery(Query<Q, R> query, PeerIdentity peer, Q request) {
    try {
      return CompletableFuture.completedFuture(query.run(Permissions.createCaller(peer), request));
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CreateCommand.Builder planCreation(CreateRequest request) {
    long blockSize = request.getBlockSize() == 0 ? defaultBlockSize : request.getBlockSize();
    CreateCommand.Builder create =
        CreateCommand.newBuilder()
            .setInheritParentMode(true)
            .setRequest(request.toBuilder().clearCall().setBlockSize(blockSize));
    if (request.getTrashReplaced() && isTrashDisabled()) {
      create.getRequestBuilder().clearTrashReplaced().setOverwrite(true);
    }
    if (blockSize >= Limits.MIN_BLOCK_BYTES && blockSize <= Limits.MAX_BLOCK_BYTES) {
      create.addAllStorageIds(
          chooseFirstPipeline(Limits.resolveCapacity(request.getFirstBlockCapacity(), blockSize)));
    }
    return create;
  }

  private CompletableFuture<OpenWriterResponse> appendFile(
      PeerIdentity peer, AppendRequest request) {
    AppendCommand.Builder append = planAppend(request);
    if (request.hasTruncatedLength()) {
      append.setTruncatedLength(request.getTruncatedLength());
      if (request.hasOwnLease()) {
        append.setOwnLease(request.getOwnLease());
      }
    }
    return openWriter(createCommand(peer, request.getCall()).setAppend(append));
  }

  private AppendCommand.Builder planAppend(AppendRequest request) {
    AppendCommand.Builder append = AppendCommand.newBuilder();
    if (request.hasMaxStamp()) {
      append.setMaxStamp(request.getMaxStamp());
    }
    return append
        .setWriterId(request.getWriterId())
        .setMinLength(request.getMinLength())
        .setPath(request.getPath())
        .setFirstBlockCapacity(request.getFirstBlockCapacity())
        .addAllStorageIds(
            chooseFirstPipeline(
                Limits.resolveCapacity(request.getFirstBlockCapacity(), defaultBlockSize)));
  }

  private List<Long> chooseFirstPipeline(long blockSize) {
    try {
      return leader.choosePipeline(null, blockSize, AllocatePipelineRequest.getDefaultInstance());
    } catch (ChainFsException e) {
      // An empty file needs no pipeline. A writer gets the cause from AllocatePipeline.
      return List.of();
    }
  }

  private CompletableFuture<OpenWriterResponse> openWriter(Command.Builder command) {
    return subtreeGuard
        .proposeChange(command.setLeaseTimeoutMillis(leader.getLeaseTimeout().toMillis()).build())
        .thenCompose(
            result ->
                command.hasCreate() || command.hasCreateStaged()
                    ? CompletableFuture.completedFuture(result)
                    : command.getAppend().hasTruncatedLength()
                        ? truncationDelay.delayTruncation(result)
                        : truncationDelay.delayExtension(result))
        .thenApply(
            result -> {
              OpenWriterResponse.Builder response = result.getWriter().toBuilder();
              if (response.hasPipeline()) {
                response.setPipeline(
                    signPipeline(
                        command.getCaller().getUser(), response.getPipeline(), /* bulk= */ false));
              }
              return response
                  .setLeaseTimeoutMillis(leader.getLeaseTimeout().toMillis())
                  .setKeepConnection(state.getOpenFiles().size() <= Limits.MAX_CONNECTED_WRITERS)
                  .build();
            });
  }

  private CompletableFuture<Pipeline> checkSuspicion(
      PeerIdentity peer, AllocatePipelineRequest request) {
    Caller caller = Permissions.createCaller(peer);
    BlockRecord block =
        request.hasEarly() || request.hasFinalSilence()
            ? memberVerifier.findBlock(caller, request.getHandle(), request.getBlockIndex())
            : null;
    return (block == null
            ? CompletableFuture.completedFuture(Optional.of(request))
            : leader.checkSuspicion(block, request))
        .thenCompose(
            checked ->
                checked.isEmpty()
                    ? declineSuspicion()
                    : memberVerifier
                        .checkAllocation(caller, checked.get())
                        .thenCompose(confirmed -> allocatePipeline(peer, confirmed)));
  }

  private static CompletableFuture<Pipeline> declineSuspicion() {
    return CompletableFuture.completedFuture(Pipeline.getDefaultInstance());
  }

  private CompletableFuture<Pipeline> allocatePipeline(
      PeerIdentity peer, AllocatePipelineRequest request) {
    Command.Builder command = createCommand(peer, request.getCall());
    AllocatePipelineCommand.Builder allocate =
        AllocatePipelineCommand.newBuilder()
            .setRequest(
                request.toBuilder()
                    .clearCall()
                    .clearCause()
                    .clearChainEnded()
                    .clearFinalSilence()
                    .clearSpareStorageIds()
                    .clearEarly()
                    .clearPlanned()
                    .clearTriedStorageIds());
    try {
      OpenFile file = state.requireLease(command.getCaller(), request.getHandle());
      BlockRecord block = state.findOpenBlock(file, request.getBlockIndex());
      long capacity =
          block != null
              ? block.getCapacity()
              : Limits.resolveCapacity(request.getCapacity(), state.getBlockSize(file));
      // A close may have dropped the suspected block during the probe.
      if (!request.hasEarly() || block != null) {
        allocate
            .addAllStorageIds(leader.choosePipeline(block, capacity, request))
            .setDiscardStandby(block != null && Standbys.hasFailedPromotion(block, request));
      }
    } catch (ChainFsException e) {
      if (e.getCode() == LEASE_LOST) {
        // The loss is permanent, so it needs no log entry. The barrier stops a deposed leader,
        // which does not know newer leases.
        return context
            .awaitReadBarrier(RequestClass.RECOVERY)
            .thenCompose(confirmed -> CompletableFuture.failedFuture(e));
      }
      allocate.setPlacementError(e.toResponse());
    }
    boolean optional = request.hasEarly() || request.getTriedStorageIdsCount() > 0;
    if (allocate.getStorageIdsCount() == 0 && (optional || !allocate.hasPlacementError())) {
      return declineSuspicion();
    }
    return context
        .propose(command.setAllocatePipeline(allocate).build(), RequestClass.RECOVERY)
        .thenApply(result -> signPipeline(peer.name(), result.getPipeline(), request.getBulk()));
  }

  private CompletableFuture<Empty> commitWrite(PeerIdentity peer, CommitRequest request) {
    Command.Builder command =
        createCommand(peer, request.getCall())
            .setCommit(
                request.toBuilder().clearCall().clearSurvivorsSuffice().clearConfirmMembers());
    RequestClass requestClass =
        request.getCloseFile() ? RequestClass.NAMESPACE : RequestClass.RECOVERY;
    return memberVerifier
        .checkCommit(command, request)
        .thenCompose(checked -> context.propose(checked, requestClass))
        .thenApply(result -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> deletePath(PeerIdentity peer, DeleteRequest request) {
    DeleteRequest.Builder delete = request.toBuilder().clearCall().clearRefuseIfWritten();
    boolean checksWriters = FeatureLevel.of(state.getSummary()).trashesWrittenFiles();
    if (isTrashDisabled()) {
      delete
          .clearUseTrash()
          .clearTrashIfWritten()
          .setRefuseIfWritten(request.getTrashIfWritten() && checksWriters);
    } else if (request.getTrashIfWritten() && !checksWriters) {
      delete
          .clearTrashIfWritten()
          .setUseTrash(
              request.getUseTrash() || state.getReader().mayContainWriter(request.getPath()));
    }
    Command command = createCommand(peer, request.getCall()).setDelete(delete).build();
    RequestClass requestClass = request.getRecursive() ? RequestClass.BULK : RequestClass.NAMESPACE;
    return leader
        .probeChains(state.listDeletedOpenFiles(command.getCaller(), command.getDelete()))
        .thenCompose(
            answered ->
                request.getRecursive() && command.getCaller().getRestricted()
                    ? subtreeGuard.proposeAfterCheck(command, request.getPath())
                    : context.propose(command, requestClass))
        .thenApply(result -> Empty.getDefaultInstance());
  }

  private boolean isTrashDisabled() {
    return context.getSettings().get(ServiceSettings.TRASH_RETENTION).isZero();
  }

  private CompletableFuture<PurgeTrashResponse> purgeTrash(
      PeerIdentity peer, PurgeTrashRequest request, boolean ownOnly) {
    Command.Builder command =
        createCommand(peer, request.getCall()).setPurgeTrash(request.getSelection());
    if (ownOnly) {
      command.getCallerBuilder().setRestricted(true);
    }
    return proposeBulkCommand(command).thenApply(CommandResult::getPurge);
  }

  private CompletableFuture<Empty> renamePath(PeerIdentity peer, RenameRequest request) {
    Command.Builder command =
        createCommand(peer, request.getCall()).setRename(request.toBuilder().clearCall());
    if (request.getTrashReplaced() && isTrashDisabled()) {
      command.getRenameBuilder().clearTrashReplaced().setOverwrite(true);
    }
    return state.getReader().needsPermissionScan(command.getCaller(), request)
        ? subtreeGuard
            .proposeAfterCheck(command.setSubtreeChecked(true).build(), request.getSource())
            .thenApply(result -> Empty.getDefaultInstance())
        : proposeCommand(command);
  }

  private CompletableFuture<Empty> proposeCommand(Command.Builder command) {
    return subtreeGuard
        .proposeChange(command.build())
        .thenApply(result -> Empty.getDefaultInstance());
  }

  private CompletableFuture<CommandResult> proposeBulkCommand(Command.Builder command) {
    return context.propose(command.build(), RequestClass.BULK);
  }

  static Command.Builder createCommand(PeerIdentity peer, CallId call) {
    return Command.newBuilder().setCall(call).setCaller(Permissions.createCaller(peer));
  }

  /** Adds the spares and the token. */
  private Pipeline signPipeline(String user, Pipeline pipeline, boolean bulk) {
    HostCache hosts = context.getRpcClient().getHostCache();
    Pipeline extended =
        hosts.addHints(
            pipeline.toBuilder()
                .addAllSpares(leader.chooseSpares(pipeline, bulk))
                .setAcceptsEarlyPackets(FeatureLevel.of(state.getSummary()).acceptsEarlyPackets())
                .build());
    return getTokens(user).signPipeline(extended, context.getEventLoop().currentTimeMillis());
  }

  private ByteString createToken(String user, LocatedBlockOrBuilder block, boolean lengthOnly) {
    long nowMillis = context.getEventLoop().currentTimeMillis();
    if (lengthOnly) {
      return getTokens(user).createLengthQueryToken(block.getBlockId(), nowMillis);
    }
    // The replicas of a truncated file keep the bytes that were cut.
    return block.getSealed() && FeatureLevel.of(state.getSummary()).boundsReadTokens()
        ? getTokens(user).createPrefixToken(block.getBlockId(), block.getLength(), nowMillis)
        : getTokens(user).createReadToken(block.getBlockId(), nowMillis);
  }

  /** The first log entry sets the key, so it exists whenever a block does. */
  private BlockTokens getTokens(String user) {
    ByteString key = state.getSummary().getTokenKey();
    if (tokens == null || !tokens.getKeys().contains(key)) {
      tokens = new BlockTokens(key);
    }
    return FeatureLevel.of(state.getSummary()).bindsTokensToUsers()
        ? tokens.bindToUser(user)
        : tokens;
  }
}
