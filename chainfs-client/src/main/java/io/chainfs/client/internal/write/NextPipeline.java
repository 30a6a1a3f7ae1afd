package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the next pipeline of a block, with retries, possibly while the old chain still runs.
 */
final class NextPipeline {
  enum State {
    IDLE,
    /** Waits before another attempt. */
    DELAYED,
    ALLOCATING,
    ALLOCATED
  }

  private static final int REPLACEMENT_RETRY_MILLIS = 1000;

  private final WriteContext context;
  private final BlockSequence file;
  private final FailureHistory failures;
  private final SuspicionTimeout timeout;
  private final BiConsumer<AllocatePipelineRequest.Builder, @Nullable ChainFault> blockDescriber;

  private State state;
  private Pipeline pipeline;

  /** Why the running chain is being replaced; null if none runs. */
  private @Nullable ChainFault suspicion;

  /** Whether that chain has acked since. */
  private boolean suspicionRefuted;

  /** Those of the last pipeline that was taken, whose members are connected to them. */
  private List<Long> spareStorageIds = List.of();

  /** Before this time, a replacement that is not early is not repeated. */
  private long retryNanos;

  /** Whether a planned move has set that time. It then delays no replacement for a stall. */
  private boolean moveDeferred;

  /** Counts the changes of state, so that the results of abandoned steps are ignored. */
  private int transitionCount;

  NextPipeline(
      WriteContext context,
      BlockSequence file,
      FailureHistory failures,
      SuspicionTimeout timeout,
      BiConsumer<AllocatePipelineRequest.Builder, @Nullable ChainFault> blockDescriber,
      @Nullable Pipeline initialPipeline) {
    this.context = context;
    this.file = file;
    this.failures = failures;
    this.timeout = timeout;
    retryNanos = context.loop().nanoTime();
    this.blockDescriber = blockDescriber;
    state = initialPipeline == null ? State.IDLE : State.ALLOCATED;
    pipeline = initialPipeline == null ? Pipeline.getDefaultInstance() : initialPipeline;
  }

  State getState() {
    return state;
  }

  boolean hasPipeline() {
    return state == State.ALLOCATED;
  }

  ChainFault getSuspicion() {
    return requireNonNull(suspicion);
  }

  /**
   * Returns the reason to leave the running chain for the allocated pipeline, if that avoids it.
   * The links before a silent member also turn silent at times, so the leader's finding holds until
   * the chain acks.
   *
   * @param fault what is wrong with the running chain at this moment
   */
  @Nullable ChainFault findAvoidedFault(@Nullable ChainFault fault) {
    ChainFault requested = getSuspicion();
    ChainFault cause = fault == null && requested.isPlanned() ? requested : fault;
    if (requested.isEarly() && !suspicionRefuted) {
      cause = requested.blameReplacedMembers(pipeline);
    }
    return cause != null && cause.isAvoidedBy(pipeline) ? cause : null;
  }

  void refuteSuspicion() {
    suspicionRefuted = true;
  }

  /** Starts an allocation for a block that has no chain. */
  void requestPipeline() {
    int backoffMillis = failures.getBackoffMillis();
    if (backoffMillis == 0) {
      allocatePipeline();
    } else {
      runStep(
          State.DELAYED,
          canceled -> context.loop().sleep(addJitter(backoffMillis)),
          (elapsed, error) -> allocatePipeline());
    }
  }

  /** Starts an allocation beside a running chain, if one is due. Returns whether it did. */
  boolean requestReplacement(ChainFault newSuspicion) {
    boolean due =
        state == State.IDLE
            && (newSuspicion.isEarly()
                || (moveDeferred && !newSuspicion.isPlanned())
                || context.loop().nanoTime() - retryNanos >= 0);
    if (due) {
      suspicion = newSuspicion;
      suspicionRefuted = false;
      allocatePipeline();
    }
    return due;
  }

  /** An allocation in progress continues. */
  void onChainEnded() {
    suspicion = null;
  }

  /** Abandons the replacement. The next one is delayed if this one changes nothing. */
  void discardPipeline() {
    context.statistics().recordWastedReplacement();
    if (!getSuspicion().isAvoidedBy(pipeline)) {
      delayReplacement();
    }
    cancel();
  }

  Pipeline takePipeline() {
    spareStorageIds = Spares.listStorageIds(pipeline);
    cancel();
    return pipeline;
  }

  /** An allocation in progress is not sent again, and cannot take effect after a later call. */
  void cancel() {
    boolean allocating = state == State.ALLOCATING;
    enterState(State.IDLE);
    if (allocating) {
      context.metadata().endCanceledCalls();
    }
  }

  private void allocatePipeline() {
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(file.getHandle())
            .setCause(suspicion == null ? failures.describeLastError() : suspicion.describeCause())
            .addAllSpareStorageIds(spareStorageIds)
            .setBulk(file.getDemand().bulk)
            .setFlushing(file.getDemand().flushed)
            .setPlanned(suspicion != null && suspicion.isPlanned())
            .setChainEnded(suspicion == null);
    if (suspicion != null && suspicion.isEarly()) {
      request.setEarly(suspicion.describeSuspicion());
    } else if (suspicion != null && suspicion.kind() == ChainFault.Kind.SILENT) {
      request.setFinalSilence(suspicion.describeSuspicion());
    }
    blockDescriber.accept(request, suspicion);
    context.suspects().fillRequest(request, suspicion);
    runStep(
        State.ALLOCATING,
        canceled ->
            context
                .metadata()
                .mutate(
                    NamespaceMethods.ALLOCATE_PIPELINE,
                    call -> request.setCall(call).build(),
                    context.options().writeTimeout(),
                    canceled),
        (allocated, error) -> {
          if (error == null && allocated.getStamp() != 0) {
            pipeline = allocated;
            enterState(State.ALLOCATED);
            return;
          }
          if (error != null) {
            failures.addFailure(ChainFsException.from(error));
          }
          delayReplacement();
          cancel();
        });
  }

  private void delayReplacement() {
    if (suspicion != null && suspicion.isEarly()) {
      timeout.recordDeclined(suspicion);
    } else if (suspicion != null) {
      retryNanos = context.loop().nanoTime() + addJitter(REPLACEMENT_RETRY_MILLIS).toNanos();
      moveDeferred = suspicion.isPlanned();
    }
  }

  private Duration addJitter(int maxMillis) {
    return Duration.ofMillis(context.loop().getRandom().nextInt(maxMillis / 2, maxMillis + 1));
  }

  private <T> void runStep(
      State stepState,
      Function<BooleanSupplier, CompletableFuture<T>> step,
      BiConsumer<T, Throwable> handler) {
    enterState(stepState);
    int stepTransitionCount = transitionCount;
    BooleanSupplier canceled = () -> transitionCount != stepTransitionCount;
    step.apply(canceled)
        .whenComplete(
            context
                .loop()
                .guardCallback(
                    (result, error) -> {
                      if (!canceled.getAsBoolean()) {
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
