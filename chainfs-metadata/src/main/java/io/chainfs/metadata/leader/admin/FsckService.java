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

  /** By the block IDs of the page. */
  private final Map<List<Long>, CompletableFuture<List<BlockProblem>>> runningVerifications =
      new HashMap<>();

  FsckService(LeaderRuntime runtime, NodeSet<?> nodes, NodeClient nodeClient) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    view = runtime.getView();
  }

  CompletableFuture<CheckFileResponse> checkPage(PeerIdentity peer, CheckFileRequest request)
      throws ChainFsException {
    Caller caller = Permissions.createCaller(peer);
    int limit = request.getVerifyContent() ? VERIFIED_BLOCKS_PER_PAGE : Limits.MAX_PAGE_ENTRIES;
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
    Predicate<BlockRecord> filter =
        directoryId == Namespace.ROOT_ID && !caller.getRestricted()
            ? block -> true
            : view.createBlockFilter(caller, request.getPath(), directoryId);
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
              String path = Objects.requireNonNullElse(view.getPath(block.getFileId()), "");
              response.addProblems(problem.toBuilder().setPath(path));
            }
          }
          return response;
        });
  }

  private CompletableFuture<CheckFileResponse> checkBlocks(
      CheckFileRequest request,
      List<BlockRecord> blocks,
      Function<List<BlockProblem>, CheckFileResponse.Builder> responseFactory) {
    CheckFileResponse header =
        CheckFileResponse.newBuilder()
            .setContentVerified(request.getVerifyContent())
            .setLastIssuedBlockId(
                request.getStartBlockId() > 0 ? view.getSummary().getLastBlockId() : 0)
            .build();
    CompletableFuture<CheckFileResponse> response =
        (request.getVerifyContent() ? joinVerification(blocks) : findProblems(blocks, false))
            .thenApply(responseFactory)
            .thenApply(page -> page.mergeFrom(header).setCheckedBlockCount(blocks.size()).build());
    if (request.getVerifyContent()) {
      CheckFileResponse emptyPage =
          header.toBuilder().setHasMore(true).setNextBlockId(request.getStartBlockId()).build();
      runtime.schedule(POLL_DURATION, () -> response.complete(emptyPage));
    }
    return response;
  }

  private CompletableFuture<List<BlockProblem>> joinVerification(List<BlockRecord> blocks) {
    List<Long> blockIds = blocks.stream().map(BlockRecord::getBlockId).toList();
    CompletableFuture<List<BlockProblem>> running = runningVerifications.get(blockIds);
    if (running != null) {
      return running;
    }
    if (runningVerifications.size() == MAX_RUNNING_VERIFICATIONS) {
      return new CompletableFuture<>(); // The next poll tries again.
    }
    CompletableFuture<List<BlockProblem>> started = findProblems(blocks, true);
    runningVerifications.put(blockIds, started);
    runtime.runAfter(started, () -> runningVerifications.remove(blockIds));
    return started;
  }

  private CompletableFuture<List<BlockProblem>> findProblems(
      List<BlockRecord> blocks, boolean verifyContent) {
    return new BlockProblemFinder(view, nodes, nodeClient, verifyContent).findProblems(blocks);
  }

  /** A block gets a stamp with its first committed pipeline. */
  private static boolean holdsData(BlockRecord block) {
    return block.getStamp() != 0;
  }
}
