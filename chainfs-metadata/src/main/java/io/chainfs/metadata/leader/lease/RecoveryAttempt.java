package io.chainfs.metadata.leader.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recovers a file under one recovery stamp: fence, copy, commit. It waits without a limit for
 * trusted answers and for three nodes, and fails if a copy or the commit fails.
 */
final class RecoveryAttempt implements BlockRecoveryPlan.CopyListener {
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);
  private static final long MIN_POLL_MILLIS = 50;
  private static final long BLOCKED_SYNC_MICROS = 1_000_000;

  /** Copies that take longer may be between nodes that do not reach each other. */
  private static final Duration PROBE_DELAY = Duration.ofMillis(100);

  private final RecoveryContext context;
  private final LeaderRuntime runtime;
  private final OpenFile file;
  private final Set<Node> suspects;
  private final CompletableFuture<Void> fenced;
  private final long startMillis;
  private final List<FenceCollector> fences = new ArrayList<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private Supplier<String> pendingReason = () -> "fencing the replicas";
  private boolean planned;
  private boolean copiesAbandoned;
  private int abandonedCopyCount;
  private final PeerProber.@Nullable Reachability reachability;
  private PeerProber.@Nullable Reachability partition;

  /**
   * Creates an attempt.
   *
   * @param suspects the nodes on which copies have failed, oldest first; the attempt adds to it
   * @param fenced completed once the writer can complete no further flush
   * @param reachability the previous attempt's {@link #getPartition}
   * @param abandonedCopyCount the previous attempt's {@link #getAbandonedCopyCount}
   */
  RecoveryAttempt(
      RecoveryContext context,
      OpenFile file,
      Set<Node> suspects,
      CompletableFuture<Void> fenced,
      PeerProber.@Nullable Reachability reachability,
      int abandonedCopyCount) {
    this.abandonedCopyCount = abandonedCopyCount;
    this.reachability = reachability;
    this.fenced = fenced;
    this.context = context;
    this.file = file;
    this.suspects = suspects;
    runtime = context.runtime();
    startMillis = runtime.getTimeMillis();
  }

  /** Completes when the file is closed. The result of a superseded attempt may never complete. */
  CompletableFuture<Void> start() {
    // The node registry lags behind the view until all notifications of a log entry are delivered.
    runtime.execute(
        () -> {
          if (isCurrent()) {
            for (long blockId : file.getBlockIdsList()) {
              fences.add(
                  new FenceCollector(
                      context,
                      requireNonNull(runtime.getView().getBlock(blockId)),
                      file.getRecoveryStamp(),
                      this::advance));
            }
            pollFences();
          }
        });
    return result;
  }

  /** Returns the probes that ended this attempt, if any did. */
  PeerProber.@Nullable Reachability getPartition() {
    return partition;
  }

  @Override
  public boolean hasEnded() {
    return result.isDone() || !isCurrent();
  }

  @Override
  public int getAbandonedCopyCount() {
    return abandonedCopyCount;
  }

  String getPendingReason() {
    return pendingReason.get();
  }

  /** Returns whether the file is still under the recovery attempt that {@code file} names. */
  static boolean isCurrent(StateView view, OpenFile file) {
    OpenFile current = view.getOpenFiles().get(file.getFileId());
    return current != null && current.getRecoveryStamp() == file.getRecoveryStamp();
  }

  private boolean isCurrent() {
    return isCurrent(runtime.getView(), file);
  }

  private void pollFences() {
    advance();
    if (!planned && isCurrent()) {
      long elapsedMillis = runtime.getTimeMillis() - startMillis;
      long delayMillis =
          Math.max(
              FenceCollector.GRACE_MILLIS - elapsedMillis,
              Math.max(MIN_POLL_MILLIS, elapsedMillis / 10));
      runtime.schedule(
          Duration.ofMillis(Math.min(delayMillis, MAX_POLL_INTERVAL.toMillis())), this::pollFences);
    }
  }

  private void advance() {
    if (planned || !isCurrent()) {
      return;
    }
    fences.forEach(FenceCollector::callMembers);
    if (fences.stream().allMatch(FenceCollector::isChainStopped)) {
      fenced.complete(null);
    }
    List<BlockRecoveryPlan> plans = new ArrayList<>();
    for (FenceCollector fence : fences) {
      BlockRecoveryPlan plan = planBlock(fence);
      if (plan == null) {
        return;
      }
      plans.add(plan);
      // A flush waits for all earlier blocks, so no later block holds a flushed byte.
      if (plan.isBelowCapacity()) {
        break;
      }
    }
    planned = true;
    fenced.complete(null);
    pendingReason = () -> "copying the last blocks to three nodes";
    fences
        .subList(0, plans.size())
        .forEach(fence -> fence.listUnfencedNodes().forEach(context.liveness()::suspectNode));
    runtime.handleResult(
        executePlans(plans), closed -> result.complete(null), result::completeExceptionally);
    boolean copying = plans.stream().anyMatch(plan -> !plan.listTargets().isEmpty());
    if (copying) {
      abandonSlowCopies(plans);
    }
    if (reachability == null && copying) {
      runtime.schedule(PROBE_DELAY, () -> probeTargets(plans));
    }
    // A target that is slow already was chosen for lack of another, so it keeps its copy.
    watchTargets(
        plans.stream()
            .flatMap(plan -> plan.listTargets().stream())
            .filter(node -> !node.isSlow())
            .toList());
  }

  private void abandonSlowCopies(List<BlockRecoveryPlan> plans) {
    List<Node> targets = plans.stream().flatMap(plan -> plan.listCopyingNodes().stream()).toList();
    if (hasEnded()) {
      return;
    }
    if (plans.stream().noneMatch(BlockRecoveryPlan::hasSlowCopy)
        || hasUnchangedCopyPlan(plans, targets)) {
      runtime.schedule(MAX_POLL_INTERVAL, () -> abandonSlowCopies(plans));
      return;
    }
    abandonedCopyCount++;
    copiesAbandoned = true;
    plans.forEach(plan -> plan.listCopyingNodes().forEach(target -> onCopyFailed(plan, target)));
    result.completeExceptionally(
        new ChainFsException(
            ErrorCode.TIMEOUT, "the copies to targets=%s are too slow".formatted(targets)));
  }

  /** Returns whether the next attempt could only copy the same bytes to the same targets. */
  private boolean hasUnchangedCopyPlan(List<BlockRecoveryPlan> plans, List<Node> targets) {
    if (abandonedCopyCount == 0) {
      return plans.stream()
          .noneMatch(plan -> plan.hasShorterSafeLength() || plan.hasAlternativeTarget(List.of()));
    }
    // Suspects were chosen for lack of other targets, so they keep their copy until there is one.
    return suspects.containsAll(targets)
        && plans.stream().noneMatch(plan -> plan.hasAlternativeTarget(List.copyOf(suspects)));
  }

  /** Ends the attempt if a target's disk blocks, which no ping shows. */
  private void watchTargets(List<Node> targets) {
    if (targets.isEmpty() || hasEnded()) {
      return;
    }
    for (Node target : targets) {
      if (target.isSlow() && target.getLoad().getSyncLatencyMicros() >= BLOCKED_SYNC_MICROS) {
        addSuspect(target);
        result.completeExceptionally(
            new ChainFsException(
                ErrorCode.UNAVAILABLE, "the disk of target=%s is blocked".formatted(target)));
      }
    }
    runtime.schedule(MAX_POLL_INTERVAL, () -> watchTargets(targets));
  }

  /** Ends the attempt if a copy cannot succeed, long before that copy times out. */
  private void probeTargets(List<BlockRecoveryPlan> plans) {
    if (!isCurrent()) {
      return;
    }
    List<Node> holders =
        plans.stream().flatMap(plan -> plan.listHolders().stream()).distinct().toList();
    List<Node> targets = plans.stream().flatMap(plan -> plan.listTargets().stream()).toList();
    runtime.handleResult(
        context.prober().probePeers(holders, targets),
        probed -> {
          if (!plans.stream().allMatch(plan -> plan.isFeasible(probed))) {
            partition = probed;
            result.completeExceptionally(
                new ChainFsException(
                    ErrorCode.UNAVAILABLE,
                    "holders=%s do not reach all of targets=%s".formatted(holders, targets)));
          }
        },
        result::completeExceptionally);
  }

  private @Nullable BlockRecoveryPlan planBlock(FenceCollector fence) {
    LengthRule.Decision decision = fence.decideLength();
    if (decision instanceof LengthRule.Waiting waiting) {
      String reason = fence.describeWait(waiting);
      pendingReason = () -> reason;
      if (waiting.reason() == LengthRule.Reason.UNCERTAIN) {
        runtime.countEvent(LeaderEvent.LENGTH_UNDECIDED);
      }
      return null;
    }
    try {
      return BlockRecoveryPlan.create(
          context,
          fence,
          (LengthRule.Decided) decision,
          file.getRecoveryStamp(),
          List.copyOf(suspects),
          /* shortest= */ abandonedCopyCount > 0,
          reachability);
    } catch (ChainFsException e) {
      pendingReason = e.toResponse()::getMessage;
      return null;
    }
  }

  private CompletableFuture<CommandResult> executePlans(List<BlockRecoveryPlan> plans) {
    return runtime.proposeFinishRecovery(
        file, plans.stream().map(plan -> plan.replicateBlock(this)).toList());
  }

  /** An abandoned copy of unflushed bytes may have a slow source, and the next attempt omits it. */
  @Override
  public void onCopyFailed(BlockRecoveryPlan plan, Node target) {
    if (!copiesAbandoned || !plan.holdsSafeLength(target)) {
      addSuspect(target);
    }
  }

  private void addSuspect(Node node) {
    suspects.remove(node);
    suspects.add(node);
  }
}
