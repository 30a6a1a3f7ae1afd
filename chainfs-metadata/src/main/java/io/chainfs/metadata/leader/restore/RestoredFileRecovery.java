package io.chainfs.metadata.leader.restore;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ChainPlanner;
import io.chainfs.metadata.leader.placement.Constraints;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.AddRecoveryTargetsCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The lease recovery of a file that was open in restored metadata. It copies each open block from
 * the replicas of its source blocks, and changes none of those, so that a restore can be undone.
 */
public final class RestoredFileRecovery {
  /** The services that all restored files share. */
  public record Context(
      LeaderRuntime runtime,
      NodeRegistry registry,
      NodeClient nodeClient,
      ChainPlanner planner,
      SourceSearch search) {}

  private record Attempt(OpenFile file, CompletableFuture<Void> result) {}

  private record BlockCopy(
      BlockRecord block, long length, List<ReplicaLocation> sources, List<Node> targets) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * Each search scans all replicas of the cluster, so a file that it left open repeats it rarely.
   */
  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_DESCRIBED_REPLICA_COUNT = 10;

  private final Context context;
  private final LeaderRuntime runtime;
  private final Set<Node> suspects = new LinkedHashSet<>();

  /** By block ID: the least length with a chunk that every source has stated it cannot supply. */
  private final Map<Long, Long> unreadableLengths = new HashMap<>();

  private boolean longestAccepted;
  private long nextSearchMillis = Long.MIN_VALUE;
  private String pendingReason = "searching the replicas from before the restore";

  public RestoredFileRecovery(Context context) {
    this.context = context;
    runtime = context.runtime();
  }

  public static boolean isRestored(StateView view, OpenFile file) {
    return Blocks.areRestored(listBlocks(view, file), view.getSummary());
  }

  /** Completes when the file is closed. The result of a superseded attempt may never complete. */
  public CompletableFuture<Void> startAttempt(OpenFile file) {
    Attempt attempt = new Attempt(file, new CompletableFuture<>());
    runtime.execute(() -> searchSources(attempt));
    return attempt.result();
  }

  /** Gives a block that is undecided or unreadable the length of its longest readable replica. */
  public void acceptLongest() {
    longestAccepted = true;
    nextSearchMillis = Long.MIN_VALUE;
  }

  public String getPendingReason() {
    return pendingReason;
  }

  private void searchSources(Attempt attempt) {
    if (!isCurrent(attempt.file())) {
      return;
    }
    List<BlockRecord> blocks = listBlocks(runtime.getView(), attempt.file());
    if (!FeatureLevel.of(runtime.getView().getSummary()).replacesRestoredBlocks()) {
      scheduleSearch(
          attempt,
          "the file was open in a restore by an earlier release; run 'chainfs admin upgrade --finalize'");
    } else if (blocks.get(0).getSourceBlockIdsCount() == 0) {
      // The next attempt replaces the blocks.
      attempt
          .result()
          .completeExceptionally(
              new ChainFsException(ErrorCode.UNAVAILABLE, "the attempt predates the finalization"));
    } else if (runtime.getTimeMillis() < nextSearchMillis) {
      scheduleSearch(attempt, pendingReason);
    } else {
      runtime.handleResult(
          context
              .search()
              .findReplicas(
                  blocks.stream()
                      .flatMap(block -> block.getSourceBlockIdsList().stream())
                      .toList()),
          evidence -> startCopies(attempt, blocks, evidence),
          error -> scheduleSearch(attempt, error.toResponse().getMessage()));
    }
  }

  private void scheduleSearch(Attempt attempt, String reason) {
    pendingReason = reason;
    runtime.schedule(POLL_INTERVAL, () -> searchSources(attempt));
  }

  private void startCopies(Attempt attempt, List<BlockRecord> blocks, SourceEvidence evidence) {
    if (!isCurrent(attempt.file())) {
      return;
    }
    List<BlockCopy> copies = new ArrayList<>();
    try {
      for (BlockRecord block : blocks) {
        BlockCopy copy = planCopy(block, evidence.selectBlocks(block.getSourceBlockIdsList()));
        copies.add(copy);
        // A flush waits for all earlier blocks, so no later block holds a flushed byte.
        if (copy.length() < block.getCapacity()) {
          break;
        }
      }
    } catch (ChainFsException e) {
      nextSearchMillis = runtime.getTimeMillis() + SEARCH_INTERVAL.toMillis();
      scheduleSearch(attempt, e.toResponse().getMessage());
      return;
    }
    pendingReason = "copying the last blocks to three nodes";
    OpenFile file = attempt.file();
    runtime.handleResult(
        runtime.proposeFinishRecovery(
            file, copies.stream().map(copy -> copyBlock(file, copy)).toList()),
        closed -> attempt.result().complete(null),
        attempt.result()::completeExceptionally);
  }

  private BlockCopy planCopy(BlockRecord block, SourceEvidence evidence) throws ChainFsException {
    long length = chooseLength(block, evidence);
    // All replicas of a block are prefixes of one content, so a stale one can supply a chunk.
    List<ReplicaLocation> sources =
        evidence.replicas().stream()
            .filter(SourceEvidence.Replica::isFinished)
            .sorted(
                Comparator.comparing(
                        (SourceEvidence.Replica replica) -> replica.getLength() < length)
                    .thenComparing(replica -> replica.report().getDamaged()))
            .map(SourceEvidence.Replica::location)
            .toList();
    List<Node> targets =
        length == 0
            ? List.of()
            : context
                .planner()
                .chooseRecoveryNodes(
                    new Constraints(
                        List.of(), List.of(), List.copyOf(suspects), node -> node.hasSpace(length)),
                    sources.stream()
                        .map(source -> context.registry().findNode(source.getStorageId()))
                        .filter(Objects::nonNull)
                        .toList());
    return new BlockCopy(block, length, sources, targets);
  }

  private long chooseLength(BlockRecord block, SourceEvidence evidence) throws ChainFsException {
    if (longestAccepted) {
      return SourceLengthRule.chooseLongest(
          block, evidence, unreadableLengths.getOrDefault(block.getBlockId(), Long.MAX_VALUE));
    }
    return SourceLengthRule.decideLength(block, evidence)
        .orElseThrow(() -> createUndecidedError(block, evidence));
  }

  private ChainFsException createUndecidedError(BlockRecord block, SourceEvidence evidence) {
    runtime.countEvent(LeaderEvent.LENGTH_UNDECIDED);
    return new ChainFsException(
        ErrorCode.BLOCK_UNAVAILABLE,
        "the length of blockId=%d from before the restore is undecided, with committedLength=%d lostHostCount=%d directoryFailed=%b and the replicas %s; bring back lost nodes and disks, or run 'chainfs recover-lease --longest PATH'"
            .formatted(
                block.getSourceBlockIds(0),
                block.getLength(),
                evidence.lostHostCount(),
                evidence.directoryFailed(),
                evidence.replicas().stream()
                    .limit(MAX_DESCRIBED_REPLICA_COUNT)
                    .map(SourceEvidence.Replica::describe)
                    .collect(Collectors.joining(", ", "[", "]"))));
  }

  private CompletableFuture<RecoveredBlock> copyBlock(OpenFile file, BlockCopy copy) {
    RecoveredBlock.Builder recovered =
        RecoveredBlock.newBuilder().setBlockId(copy.block().getBlockId()).setLength(copy.length());
    if (copy.targets().isEmpty()) {
      return CompletableFuture.completedFuture(recovered.build());
    }
    AddRecoveryTargetsCommand.Builder command =
        AddRecoveryTargetsCommand.newBuilder()
            .setFileId(file.getFileId())
            .setRecoveryStamp(file.getRecoveryStamp())
            .setBlockId(copy.block().getBlockId())
            .addAllStorageIds(copy.targets().stream().map(Node::getStorageId).toList());
    return runtime
        .propose(Command.newBuilder().setAddRecoveryTargets(command), RequestClass.RECOVERY)
        .thenCompose(
            added -> {
              List<CompletableFuture<?>> calls = new ArrayList<>();
              for (Node target : copy.targets()) {
                ReplicaRecord replica =
                    requireNonNull(
                        Blocks.findUsableReplica(
                            added.getBlock().getReplicasList(), target.getStorageId()));
                recovered.addReplicaIds(replica.getReplicaId());
                calls.add(copyReplica(file, copy, target, replica.getReplicaId()));
              }
              return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
            })
        .thenApply(copied -> recovered.build());
  }

  private CompletableFuture<?> copyReplica(
      OpenFile file, BlockCopy copy, Node target, long replicaId) {
    CopyReplicaRequest.Builder request =
        CopyReplicaRequest.newBuilder()
            .setBlockId(copy.block().getBlockId())
            .setReplicaId(replicaId)
            .setStamp(file.getRecoveryStamp())
            .setLength(copy.length())
            .setSourceStamp(1)
            .addAllSources(copy.sources());
    // A failure from before the operator's decision does not count: a disk may be repaired since.
    boolean mayShorten = longestAccepted;
    return context
        .nodeClient()
        .copyReplica(target, request, report -> !isCurrent(file))
        .exceptionallyCompose(
            failure -> {
              ChainFsException error = ChainFsException.from(failure);
              if (error.getCode() != ErrorCode.CHECKSUM_MISMATCH || !error.isFromResponse()) {
                suspects.remove(target);
                suspects.add(target);
                return CompletableFuture.failedFuture(error);
              }
              if (mayShorten) {
                unreadableLengths.merge(copy.block().getBlockId(), copy.length(), Math::min);
              } else if (!longestAccepted) {
                nextSearchMillis = runtime.getTimeMillis() + SEARCH_INTERVAL.toMillis();
              }
              pendingReason =
                  "%s; repair the disks, or run 'chainfs recover-lease --longest PATH' to accept a shorter replica"
                      .formatted(error.toResponse().getMessage());
              return CompletableFuture.failedFuture(
                  new ChainFsException(error.getCode(), pendingReason, error));
            });
  }

  private boolean isCurrent(OpenFile file) {
    OpenFile current = runtime.getView().getOpenFiles().get(file.getFileId());
    return current != null && current.getRecoveryStamp() == file.getRecoveryStamp();
  }

  /** A later command of the same log entry may have removed the blocks. */
  private static List<BlockRecord> listBlocks(StateView view, OpenFile file) {
    return file.getBlockIdsList().stream().map(view::getBlock).filter(Objects::nonNull).toList();
  }
}
