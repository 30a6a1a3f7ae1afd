package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Serves {@code CheckFile}, by path or by block ID. Reading a page's replicas can outlast any call,
 * so it is a long poll: an empty page makes the caller repeat its request, which joins the reads.
 */
final class FsckService {
  private static final int VERIFIED_BLOCKS_PER_PAGE = 64;
  private static final int MAX_RUNNING_VERIFICATIONS = 16;
  private static final Duration POLL_DURATION = Duration.ofSeconds(2);

  private final LeaderRuntime runtime;
  private final StateView view;
  private final NodeSet<?> nodes;
  private final NodeClient nodeClient;
  private final LongFunction<CompletableFuture<String>> undecidedReasonFinder;

  /** The request identifies a page, because its blocks can change between two polls. */
  private record PageKey(Caller caller, CheckFileRequest request) {}

  private final Map<PageKey, CompletableFuture<CheckFileResponse>> runningVerifications =
      new HashMap<>();

  FsckService(
      LeaderRuntime runtime,
      NodeSet<?> nodes,
      NodeClient nodeClient,
      LongFunction<CompletableFuture<String>> undecidedReasonFinder) {
    this.undecidedReasonFinder = undecidedReasonFinder;
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    view = runtime.getView();
  }

  CompletableFuture<CheckFileResponse> checkPage(PeerIdentity peer, CheckFileRequest request)
      throws ChainFsException {
    Caller caller = Permissions.createCaller(peer).toBuilder().clearAddress().build();
    if (request.hasSnapshotCursor()) {
      // This checks the caller's access to the path.
      view.createBlockFilter(caller, request.getPath(), request.getDirectoryId());
      return CompletableFuture.completedFuture(
          view.checkSnapshots(caller, request.getDirectoryId(), request.getSnapshotCursor()));
    }
    CheckFileResponse header =
        CheckFileResponse.newBuilder()
            .setContentVerified(request.getVerifyContent())
            .setUnrestricted(request.getStartBlockId() > 0 && !caller.getRestricted())
            .setLastIssuedBlockId(
                request.getStartBlockId() > 0 ? view.getSummary().getLastBlockId() : 0)
            .build();
    CompletableFuture<CheckFileResponse> response =
        (request.getVerifyContent()
                ? joinVerification(caller, request)
                : startCheck(caller, request, Limits.MAX_PAGE_ENTRIES))
            .thenApply(page -> page.toBuilder().mergeFrom(header).build());
    if (request.getVerifyContent()) {
      CheckFileResponse emptyPage =
          header.toBuilder().setHasMore(true).setNextBlockId(request.getStartBlockId()).build();
      runtime.schedule(POLL_DURATION, () -> response.complete(emptyPage));
    }
    return response;
  }

  private CompletableFuture<CheckFileResponse> joinVerification(
      Caller caller, CheckFileRequest request) throws ChainFsException {
    PageKey key = new PageKey(caller, request);
    CompletableFuture<CheckFileResponse> running = runningVerifications.get(key);
    if (running != null) {
      return running;
    }
    if (runningVerifications.size() == MAX_RUNNING_VERIFICATIONS) {
      return new CompletableFuture<>(); // The next poll tries again.
    }
    CompletableFuture<CheckFileResponse> started =
        startCheck(caller, request, VERIFIED_BLOCKS_PER_PAGE);
    runningVerifications.put(key, started);
    runtime.runAfter(started, () -> runningVerifications.remove(key));
    return started;
  }

  private CompletableFuture<CheckFileResponse> startCheck(
      Caller caller, CheckFileRequest request, int limit) throws ChainFsException {
    return request.getStartBlockId() > 0
        ? checkBlockRange(caller, request, limit)
        : checkFile(caller, request, limit);
  }

  private CompletableFuture<CheckFileResponse> checkFile(
      Caller caller, CheckFileRequest request, int limit) throws ChainFsException {
    List<BlockRecord> blocks =
        view
            .listFileBlocks(
                caller,
                request.getPath(),
                request.getTrashId(),
                request.getStartBlockIndex(),
                limit + 1)
            .stream()
            .takeWhile(FsckService::holdsData)
            .toList();
    return checkBlocks(
        request,
        blocks.stream().limit(limit).toList(),
        problems ->
            CheckFileResponse.newBuilder()
                .setHasMore(blocks.size() > limit)
                .addAllProblems(problems));
  }

  private CompletableFuture<CheckFileResponse> checkBlockRange(
      Caller caller, CheckFileRequest request, int limit) throws ChainFsException {
    long directoryId = request.getDirectoryId() == 0 ? Namespace.ROOT_ID : request.getDirectoryId();
    boolean root = directoryId == Namespace.ROOT_ID;
    Predicate<BlockRecord> inTree =
        view.createBlockFilter(caller, root ? "/" : request.getPath(), directoryId);
    // An administrator's check of the root includes the deleted files.
    Predicate<BlockRecord> filter = root && !caller.getRestricted() ? block -> true : inTree;
    List<BlockRecord> range = view.listBlocks(request.getStartBlockId(), Limits.MAX_PAGE_ENTRIES);
    List<BlockRecord> blocks =
        range.stream().filter(FsckService::holdsData).filter(filter).limit(limit).toList();
    List<BlockRecord> covered = blocks.size() == limit ? blocks : range;
    CheckFileResponse.Builder response =
        CheckFileResponse.newBuilder()
            .setHasMore(blocks.size() == limit || range.size() == Limits.MAX_PAGE_ENTRIES)
            .setNextBlockId(
                covered.isEmpty()
                    ? request.getStartBlockId()
                    : covered.get(covered.size() - 1).getBlockId() + 1);
    return checkBlocks(
        request,
        blocks,
        problems -> {
          for (BlockProblem problem : problems) {
            BlockRecord block = view.getBlock(problem.getBlockId());
            if (block != null && filter.test(block)) {
              String path = inTree.test(block) ? view.findBlockPath(block) : null;
              response.addProblems(
                  problem.toBuilder().setPath(Objects.requireNonNullElse(path, "")));
            }
          }
          return response;
        });
  }

  private CompletableFuture<CheckFileResponse> checkBlocks(
      CheckFileRequest request,
      List<BlockRecord> blocks,
      Function<List<BlockProblem>, CheckFileResponse.Builder> responseFactory) {
    return new BlockProblemFinder(view, nodes, nodeClient, request.getVerifyContent())
        .findProblems(blocks)
        .thenCompose(this::addUndecidedReasons)
        .thenApply(responseFactory)
        .thenApply(page -> page.setCheckedBlockCount(blocks.size()).build());
  }

  /** Only a block that lacks a live replica can have an undecided length. */
  private CompletableFuture<List<BlockProblem>> addUndecidedReasons(List<BlockProblem> problems) {
    List<CompletableFuture<BlockProblem>> results =
        problems.stream()
            .map(
                problem ->
                    undecidedReasonFinder
                        .apply(problem.getBlockId())
                        .thenApply(
                            reason -> problem.toBuilder().setUndecidedLengthReason(reason).build()))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> results.stream().map(CompletableFuture::join).toList());
  }

  /** A block gets a stamp with its first committed pipeline. */
  private static boolean holdsData(BlockRecord block) {
    return block.getStamp() != 0;
  }
}
