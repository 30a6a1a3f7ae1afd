package io.chainfs.metadata.service.queue;

import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.runtime.OldClients;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Groups the commands of one leadership into log entries. Few entries are in flight, so batches
 * grow with the load and an urgent command never waits behind a long log.
 */
public final class ProposalBatcher {
  private static final int MAX_COMMAND_BYTES = 3 << 20;
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;

  /** The additional entries are reserved for urgent commands. */
  private static final int MAX_URGENT_ENTRIES_IN_FLIGHT = 8;

  private static final long MAX_QUEUE_BYTES = 64 << 20;

  /** A paused leader must not expire the retry cache when it resumes. */
  private static final Duration MAX_ELAPSED_TIME = Duration.ofMinutes(1);

  private record Proposal(
      Command command, int cost, ClassQueue queue, CompletableFuture<CommandResult> future) {}

  private record Batch(
      long proposalId,
      long startNanos,
      List<Proposal> proposals,
      CompletableFuture<Void> committed) {}

  private static final class ClassQueue {
    final Queue<Proposal> proposals = new ArrayDeque<>();
    long byteCount;
    int inFlightCost;
  }

  private final ServiceDependencies dependencies;
  private final EventLoop eventLoop;
  private final Map<RequestClass, ClassQueue> queues = new EnumMap<>(RequestClass.class);
  private final Queue<Batch> batchesInFlight = new ArrayDeque<>();
  private boolean tokenKeyRequired;
  private int featureLevel;
  private int historyId;
  private boolean historyConfirmed;
  private long clockNanos;
  private boolean flushScheduled;

  public ProposalBatcher(ServiceDependencies dependencies, StateSummary summary) {
    this.dependencies = dependencies;
    this.eventLoop = dependencies.network().getEventLoop();
    this.tokenKeyRequired = summary.getTokenKey().isEmpty();
    this.featureLevel = dependencies.getFeatureLevel(summary);
    this.clockNanos = eventLoop.nanoTime();
  }

  public CompletableFuture<CommandResult> propose(Command command, RequestClass requestClass) {
    if (command.getOperationCase() == Command.OperationCase.OPERATION_NOT_SET) {
      throw new IllegalArgumentException("command has no operation");
    }
    if (OldClients.isFromOldClient(command)) {
      return CompletableFuture.failedFuture(OldClients.createRefusal());
    }
    int requiredLevel = FeatureLevel.getRequiredLevel(command).getNumber();
    if (requiredLevel > featureLevel) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.UNSUPPORTED_VERSION,
              "%s needs featureLevel=%d, but the cluster has featureLevel=%d; run 'admin upgrade --finalize'"
                  .formatted(command.getOperationCase(), requiredLevel, featureLevel)));
    }
    int commandBytes = command.getSerializedSize();
    if (commandBytes > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              LIMIT_EXCEEDED,
              "request size is %d bytes, above the limit of %d"
                  .formatted(commandBytes, MAX_COMMAND_BYTES)));
    }
    int cost = CommandCost.estimateCost(command);
    RequestClass queueClass = cost >= CommandCost.MIN_BULK_COST ? RequestClass.BULK : requestClass;
    ClassQueue queue = queues.computeIfAbsent(queueClass, unused -> new ClassQueue());
    if (queue.proposals.size() >= queueClass.queueCapacity
        || queue.byteCount + commandBytes > MAX_QUEUE_BYTES) {
      return dependencies.metrics().rejectRequest(queueClass);
    }
    Proposal proposal = new Proposal(command, cost, queue, new CompletableFuture<>());
    queue.proposals.add(proposal);
    queue.byteCount += commandBytes;
    scheduleFlush();
    return proposal.future();
  }

  /** Appends an empty entry with the new level, which all later entries have too. */
  public CompletableFuture<Void> commitFeatureLevel(int level) {
    featureLevel = Math.max(featureLevel, level);
    return appendEntry(List.of()).committed();
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  public void completeBatch(LogEntry entry, List<CommandResult> results) {
    Batch batch = batchesInFlight.poll();
    if (batch == null || batch.proposalId() != entry.getProposalId()) {
      throw new IllegalStateException(
          "the log applied proposalId=%d out of order".formatted(entry.getProposalId()));
    }
    dependencies.metrics().recordCommit(eventLoop.nanoTime() - batch.startNanos());
    scheduleFlush();
    batch.committed().complete(null);
    for (int index = 0; index < results.size(); index++) {
      CommandResult result = results.get(index);
      Proposal proposal = batch.proposals().get(index);
      proposal.queue().inFlightCost -= proposal.cost();
      CompletableFuture<CommandResult> future = proposal.future();
      if (result.hasError()) {
        future.completeExceptionally(new ChainFsException(result.getError()));
      } else {
        future.complete(result);
      }
    }
  }

  public void failProposals(ChainFsException error) {
    List<Proposal> proposals = new ArrayList<>();
    batchesInFlight.forEach(batch -> proposals.addAll(batch.proposals()));
    queues.values().forEach(queue -> proposals.addAll(queue.proposals));
    batchesInFlight.clear();
    queues.clear();
    proposals.forEach(proposal -> proposal.future().completeExceptionally(error));
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      eventLoop.executeAfterBatch(this::flushQueues);
    }
  }

  private void flushQueues() {
    flushScheduled = false;
    while (canAppendEntry()) {
      List<Proposal> proposals = dequeueProposals();
      if (proposals.isEmpty()) {
        return;
      }
      appendEntry(proposals);
    }
  }

  private boolean canAppendEntry() {
    return batchesInFlight.size() < MAX_ENTRIES_IN_FLIGHT
        || (batchesInFlight.size() < MAX_URGENT_ENTRIES_IN_FLIGHT && hasUrgentProposals());
  }

  private boolean hasUrgentProposals() {
    return queues.entrySet().stream()
        .anyMatch(entry -> entry.getKey().isUrgent() && !entry.getValue().proposals.isEmpty());
  }

  private List<Proposal> dequeueProposals() {
    List<Proposal> proposals = new ArrayList<>();
    int entryBytes = 0;
    for (Map.Entry<RequestClass, ClassQueue> entry : queues.entrySet()) {
      ClassQueue queue = entry.getValue();
      int remainingCost = entry.getKey().commandQuota;
      int byteLimit = entryBytes + entry.getKey().byteQuota;
      while (!queue.proposals.isEmpty()
          && remainingCost > 0
          && queue.inFlightCost < entry.getKey().maxInFlightCount
          && entryBytes < byteLimit) {
        int commandBytes = queue.proposals.element().command().getSerializedSize();
        if (entryBytes + commandBytes > MAX_COMMAND_BYTES) {
          break;
        }
        Proposal proposal = queue.proposals.remove();
        proposals.add(proposal);
        remainingCost -= proposal.cost();
        queue.byteCount -= commandBytes;
        queue.inFlightCost += proposal.cost();
        entryBytes += commandBytes;
      }
    }
    return proposals;
  }

  /** Later entries tell the followers that storage nodes have confirmed the log. */
  public void markHistoryConfirmed() {
    historyConfirmed = true;
  }

  private Batch appendEntry(List<Proposal> proposals) {
    long nowNanos = eventLoop.nanoTime();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - clockNanos);
    clockNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setFormatVersion(featureLevel)
            .setProposalId(eventLoop.getRandom().nextLong())
            .setTimeMillis(eventLoop.currentTimeMillis())
            .setElapsedMillis(Math.min(elapsedMillis, MAX_ELAPSED_TIME.toMillis()));
    if (historyId == 0) {
      historyId = 1 + Math.floorMod(entry.getProposalId(), Integer.MAX_VALUE);
    }
    entry.setHistoryId(historyId).setHistoryConfirmed(historyConfirmed);
    if (tokenKeyRequired) {
      entry.setTokenKey(dependencies.generateTokenKey());
      tokenKeyRequired = false;
    }
    proposals.forEach(proposal -> entry.addCommands(proposal.command()));
    Batch batch = new Batch(entry.getProposalId(), nowNanos, proposals, new CompletableFuture<>());
    batchesInFlight.add(batch);
    dependencies.log().append(entry.build().toByteString());
    return batch;
  }
}
