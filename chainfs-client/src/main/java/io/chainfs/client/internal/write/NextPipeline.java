package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PrecopyReplicaRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the next pipeline of a block: it allocates a stamp, with retries, and has new members
 * copy the prefix while the old chain still runs.
 */
final class NextPipeline {
  enum State {
    IDLE,
    /** Waits before another attempt. */
    DELAYED,
    ALLOCATING,
    ALLOCATED,
    COPYING,
    COPIED
  }

  private static final Duration PRECOPY_TIMEOUT = Duration.ofSeconds(30);
  private static final int BUDGET_RETRY_MILLIS = 200;
  private static final int SPECULATION_RETRY_MILLIS = 1000;

  private final WriteContext context;
  private final BlockSequence file;
  private final BlockRange range;
  private final FailureHistory failures;
  private final LongSupplier ackedLength;
  private State state;
  private Pipeline pipeline;

  /** Why the running chain is being replaced; null if none runs. */
  private @Nullable ChainFault suspicion;

  private long copiedBytes;

  /** Those of the last pipeline that was taken, whose members are connected to them. */
  private List<Long> spareStorageIds = List.of();

  /** Counts the changes of state, so that the results of abandoned steps are ignored. */
  private int transitionCount;

  NextPipeline(
      WriteContext context,
      BlockSequence file,
      BlockRange range,
      FailureHistory failures,
      LongSupplier ackedLength,
      @Nullable Pipeline initialPipeline) {
    this.context = context;
    this.file = file;
    this.range = range;
    this.failures = failures;
    this.ackedLength = ackedLength;
    state = initialPipeline == null ? State.IDLE : State.ALLOCATED;
    pipeline = initialPipeline == null ? Pipeline.getDefaultInstance() : initialPipeline;
  }

  State getState() {
    return state;
  }

  boolean hasPipeline() {
    return state == State.ALLOCATED || state == State.COPYING || state == State.COPIED;
  }

  Pipeline getPipeline() {
    return pipeline;
  }

  ChainFault getSuspicion() {
    return requireNonNull(suspicion);
  }

  /** Starts an allocation for a block that has no chain. */
  void requestPipeline() {
    int backoffMillis = failures.getBackoffMillis();
    if (backoffMillis == 0) {
      allocatePipeline(false);
    } else {
      runAfterDelay(backoffMillis, () -> allocatePipeline(false));
    }
  }

  /** Starts an allocation beside a running chain. The leader may refuse a speculative one. */
  void requestReplacement(ChainFault newSuspicion, boolean speculative) {
    suspicion = newSuspicion;
    allocatePipeline(speculative);
  }

  /** An allocation in progress continues, but a delay between speculations ends. */
  void onChainEnded() {
    suspicion = null;
    if (state == State.DELAYED) {
      enterState(State.IDLE);
    }
  }

  /** Even a short copy shows that a source and the new members answer sooner than the old chain. */
  void copyPrefix(long length, boolean urgent) {
    CompletableFuture<?>[] copies =
        IntStream.range(0, pipeline.getMembersCount())
            .filter(
                index ->
                    !ChainFault.containsNode(pipeline.getSourcesList(), pipeline.getMembers(index)))
            .mapToObj(index -> copyToMember(pipeline, index, length, urgent))
            .toArray(CompletableFuture<?>[]::new);
    copiedBytes = copies.length * length;
    runStep(
        State.COPYING,
        CompletableFuture.allOf(copies),
        (copied, error) -> {
          if (error == null) {
            enterState(State.COPIED);
          } else {
            discardPipeline(urgent ? BUDGET_RETRY_MILLIS : SPECULATION_RETRY_MILLIS);
          }
        });
  }

  /** Abandons the replacement, because the old chain works again or would not be improved. */
  void discardPipeline() {
    discardPipeline(getSuspicion().isAvoidedBy(pipeline) ? 0 : SPECULATION_RETRY_MILLIS);
  }

  /** Opening the stream continues an unfinished copy. */
  Pipeline takePipeline() {
    spareStorageIds = Spares.listStorageIds(pipeline);
    cancel();
    return pipeline;
  }

  void cancel() {
    enterState(State.IDLE);
  }

  private void discardPipeline(int delayMillis) {
    context.statistics().recordWastedReplacement(copiedBytes);
    runAfterDelay(delayMillis, this::cancel);
  }

  private void allocatePipeline(boolean speculative) {
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(file.getHandle())
            .setBlockIndex(range.getBlockIndex())
            .setPreviousCapacity(range.getPreviousCapacity())
            .setAckedLength(ackedLength.getAsLong())
            .setCause(suspicion == null ? failures.describeLastError() : suspicion.describeCause())
            .setSpeculative(speculative)
            .addAllSpareStorageIds(spareStorageIds)
            .setBulk(file.getDemand().bulk)
            .setFlushing(file.getDemand().flushed);
    context.suspects().fillRequest(request, suspicion);
    copiedBytes = 0;
    runStep(
        State.ALLOCATING,
        context
            .metadata()
            .mutate(
                NamespaceMethods.ALLOCATE_PIPELINE,
                call -> request.setCall(call).build(),
                context.options().writeTimeout()),
        (allocated, error) -> {
          if (error == null) {
            pipeline = allocated;
            enterState(State.ALLOCATED);
          } else {
            handleRefusal(ChainFsException.from(error), speculative);
          }
        });
  }

  private void handleRefusal(ChainFsException error, boolean speculative) {
    boolean overBudget = speculative && error.getCode() == ErrorCode.LIMIT_EXCEEDED;
    if (suspicion == null) {
      enterState(State.IDLE);
    } else {
      runAfterDelay(overBudget ? BUDGET_RETRY_MILLIS : SPECULATION_RETRY_MILLIS, this::cancel);
    }
    if (!overBudget) {
      failures.addFailure(error);
    }
  }

  private CompletableFuture<Empty> copyToMember(
      Pipeline target, int memberIndex, long length, boolean urgent) {
    PrecopyReplicaRequest request =
        PrecopyReplicaRequest.newBuilder()
            .setPipeline(target)
            .setMemberIndex(memberIndex)
            .setLength(length)
            .setUrgent(urgent)
            .build();
    return context
        .rpc()
        .call(
            target.getMembers(memberIndex).getAddress(),
            StorageMethods.PRECOPY_REPLICA,
            request,
            PRECOPY_TIMEOUT)
        .whenComplete(
            (response, error) -> {
              if (error != null
                  && state == State.COPYING
                  && target.getStamp() == pipeline.getStamp()) {
                context
                    .suspects()
                    .addFault(
                        new ChainFault(
                            ChainFault.Kind.FAILED,
                            target,
                            1 << memberIndex,
                            ErrorCode.INTERNAL,
                            "the copy failed"));
              }
            });
  }

  private void runAfterDelay(int maxMillis, Runnable task) {
    Duration delay =
        Duration.ofMillis(context.loop().getRandom().nextInt(maxMillis / 2, maxMillis + 1));
    runStep(State.DELAYED, context.loop().sleep(delay), (elapsed, error) -> task.run());
  }

  private <T> void runStep(
      State stepState, CompletableFuture<T> step, BiConsumer<T, Throwable> handler) {
    enterState(stepState);
    int stepTransitionCount = transitionCount;
    step.whenComplete(
        context
            .loop()
            .guardCallback(
                (result, error) -> {
                  if (transitionCount == stepTransitionCount) {
                    handler.accept(result, error);
                    file.advance();
                  }
                }));
  }

  private void enterState(State nextState) {
    state = nextState;
    transitionCount++;
  }
}
