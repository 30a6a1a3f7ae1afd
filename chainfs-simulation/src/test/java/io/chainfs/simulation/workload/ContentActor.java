package io.chainfs.simulation.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.bench.chaos.workload.NamespaceCalls;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.invariant.LinearizableContent;
import java.util.concurrent.CompletableFuture;

/** Races with other clients to truncate, concatenate, delete, restore and read a few files. */
final class ContentActor extends Actor {
  private static final int MAX_CALLS_PER_SESSION = 20;

  private final LinearizableContent invariant;
  private final Coverage coverage;
  private final ContentCalls calls;
  private boolean outcomeUnknown;

  ContentActor(
      Workload workload, ClientHost host, LinearizableContent invariant, Coverage coverage) {
    super(workload, host);
    this.invariant = invariant;
    this.coverage = coverage;
    this.calls = new ContentCalls(host);
  }

  @Override
  CompletableFuture<?> runSession() {
    return runCalls(sampler.chooseInt(1, MAX_CALLS_PER_SESSION));
  }

  /** Each call that may still take effect doubles the search. */
  @Override
  boolean isStopping() {
    return outcomeUnknown || super.isStopping();
  }

  private CompletableFuture<Void> runCalls(int callCount) {
    if (callCount == 0 || isStopping()) {
      return completedFuture(null);
    }
    NamespaceCall call =
        NamespaceCalls.generateCall(
            sampler.random(),
            invariant.issueCallId(),
            ContentCalls.TREE,
            /* contentOperations= */ true);
    CompletableFuture<?> staged =
        call.operation() == NamespaceOperation.PUT_FILE ? stageFile(call) : completedFuture(null);
    // A fault can fail the staging, which has no effect on the tree.
    return staged
        .handle((result, error) -> error == null)
        .thenCompose(ready -> ready ? checkCall(call) : completedFuture(null))
        .thenCompose(checked -> runCalls(callCount - 1));
  }

  private CompletableFuture<?> stageFile(NamespaceCall call) {
    boolean expire = sampler.chooseBoolean(0.02);
    return calls
        .stageFile(call, expire)
        .thenRun(() -> coverage.add("content: expired files restored", expire ? 1 : 0));
  }

  private CompletableFuture<Void> checkCall(NamespaceCall call) {
    return invariant
        .checkCall(
            call,
            () ->
                call.operation() == NamespaceOperation.READ_FILE
                    ? history.tolerateConcurrentRestore(calls.sendCall(call))
                    : calls.sendCall(call))
        .thenAccept(
            error -> {
              outcomeUnknown = error.filter(LinearizableContent::isOutcomeUnknown).isPresent();
              coverage.add(
                  "content: " + error.map(ErrorCode::name).orElse(call.operation().name()), 1);
            });
  }
}
