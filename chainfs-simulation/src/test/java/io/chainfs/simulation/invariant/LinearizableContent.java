package io.chainfs.simulation.invariant;

import io.chainfs.bench.chaos.check.LinearizationSearch;
import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** P7 for the operations that edit, restore and limit content, against the fault test's model. */
public final class LinearizableContent {
  private final LinearizationSearch search = new LinearizationSearch();
  private long lastCallId;

  public long issueCallId() {
    return ++lastCallId;
  }

  /**
   * Checks the call's result, and completes with its error. After a timeout the call stays pending.
   */
  public CompletableFuture<Optional<ErrorCode>> checkCall(
      NamespaceCall call, Supplier<CompletableFuture<Map<String, NamespaceEntry>>> sender) {
    search.startCall(call);
    return sender
        .get()
        .handle(
            (entries, error) -> {
              ErrorCode code = error == null ? null : ChainFsException.from(error).getCode();
              if (!isOutcomeUnknown(code)
                  && !search.completeCall(
                      call.callId(), error == null ? entries : Map.of(), code)) {
                throw new Violation(
                    this,
                    "no order gives entries=%s error=%s for callId=%d; %s"
                        .formatted(entries, error, call.callId(), search));
              }
              return Optional.ofNullable(code);
            });
  }

  public static boolean isOutcomeUnknown(ErrorCode code) {
    return code == ErrorCode.TIMEOUT
        || code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.BLOCK_UNAVAILABLE;
  }
}
