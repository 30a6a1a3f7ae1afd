package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides incrementally whether the calls on one directory tree are linearizable. It keeps every
 * configuration that some valid order can reach, and orders a call only when a return forces it.
 * Memory is exponential in the number of pending calls and independent of the history's length.
 */
public final class LinearizationSearch {
  /** A state, and the results of the pending calls that have already taken effect in it. */
  private record Configuration(
      NamespaceModel state, Map<Long, NamespaceModel.Result> resultsByCallId) {
    Configuration applyCall(NamespaceCall call) {
      NamespaceModel.Transition transition = state.applyCall(call);
      Map<Long, NamespaceModel.Result> results = new HashMap<>(resultsByCallId);
      results.put(call.callId(), transition.result());
      return new Configuration(transition.state(), results);
    }

    Configuration removeCall(long callId) {
      Map<Long, NamespaceModel.Result> results = new HashMap<>(resultsByCallId);
      results.remove(callId);
      return new Configuration(state, results);
    }
  }

  private final Map<Long, NamespaceCall> pendingCalls = new LinkedHashMap<>();
  private final Set<Long> interruptibleReadIds = new HashSet<>();
  private Set<Configuration> configurations =
      Set.of(new Configuration(NamespaceModel.EMPTY, Map.of()));

  public void startCall(NamespaceCall call) {
    pendingCalls.put(call.callId(), call);
    if (pendingCalls.values().stream().anyMatch(pending -> pending.operation().removesContent())) {
      pendingCalls.values().stream()
          .filter(pending -> pending.operation() == NamespaceOperation.READ_FILE)
          .forEach(read -> interruptibleReadIds.add(read.callId()));
    }
  }

  /** Returns false, and changes nothing, if no order of the calls gives this result. */
  public boolean completeCall(
      long callId, Map<String, NamespaceEntry> entries, @Nullable ErrorCode error) {
    NamespaceModel.Result actual = new NamespaceModel.Result(entries, error);
    Set<Configuration> consistent = new HashSet<>();
    Set<Configuration> visited = new HashSet<>(configurations);
    Queue<Configuration> frontier = new ArrayDeque<>(configurations);
    while (!frontier.isEmpty()) {
      Configuration configuration = frontier.remove();
      NamespaceModel.Result expected = configuration.resultsByCallId().get(callId);
      if (expected == null) {
        pendingCalls.values().stream()
            .filter(call -> !configuration.resultsByCallId().containsKey(call.callId()))
            .map(configuration::applyCall)
            .filter(visited::add)
            .forEach(frontier::add);
      } else if (expected.equals(actual) || isInterruptedRead(callId, expected, error)) {
        consistent.add(configuration.removeCall(callId));
      }
    }
    if (consistent.isEmpty()) {
      return false;
    }
    configurations = consistent;
    pendingCalls.remove(callId);
    interruptibleReadIds.remove(callId);
    return true;
  }

  /** A read of an existing file may fail if another client then truncates or deletes the file. */
  private boolean isInterruptedRead(
      long callId, NamespaceModel.Result expected, @Nullable ErrorCode error) {
    return error == ErrorCode.FILE_TRUNCATED
        && expected.error() == null
        && interruptibleReadIds.contains(callId);
  }

  @Override
  public String toString() {
    return "pendingCalls=%s possibleStates=%s"
        .formatted(
            pendingCalls.values(),
            configurations.stream().map(Configuration::state).distinct().limit(3).toList());
  }
}
