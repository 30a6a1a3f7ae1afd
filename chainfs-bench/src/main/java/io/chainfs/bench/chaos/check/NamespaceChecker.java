package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.Event.NamespaceReturn;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.protocol.message.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** P7: namespace operations are linearizable, which a lost or repeated mutation is not. */
final class NamespaceChecker implements PromiseChecker {
  private final Map<String, LinearizationSearch> searchesByDirectory = new HashMap<>();

  /** After a violation, the state of a directory is undefined. */
  private final Set<String> failedDirectories = new HashSet<>();

  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    if (entry.event() instanceof NamespaceCall call
        && !failedDirectories.contains(call.directory())) {
      getSearch(call.directory()).startCall(call);
    } else if (entry.event() instanceof NamespaceReturn result
        && !failedDirectories.contains(result.directory())) {
      ErrorCode error = result.failure() == null ? null : result.failure().code();
      if (error != null && !NamespaceOperation.isRefusal(error)) {
        // The call stays pending: it may take effect at any later time, or never.
        return;
      }
      LinearizationSearch search = getSearch(result.directory());
      if (!search.completeCall(result.callId(), result.entries(), error)) {
        failedDirectories.add(result.directory());
        violations.accept("no linearization gives %s; %s".formatted(result, search));
      }
    }
  }

  private LinearizationSearch getSearch(String directory) {
    return searchesByDirectory.computeIfAbsent(directory, key -> new LinearizationSearch());
  }
}
