package io.chainfs.simulation.invariant;

import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.NamespaceCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * P7: some order of the namespace calls respects real time and explains every result, with each
 * call applied once. The search is exhaustive. It stays small because each client is sequential.
 */
public final class LinearizableNamespace implements HistoryListener {
  /** The number of calls of each client that are ordered so far, and the resulting directory. */
  private record SearchState(List<Integer> callCounts, SortedMap<String, Integer> modesByName) {}

  private final Map<String, List<NamespaceCall>> callsByClient = new TreeMap<>();

  @Override
  public void onNamespaceCall(NamespaceCall call) {
    callsByClient.computeIfAbsent(call.client(), client -> new ArrayList<>()).add(call);
  }

  @Override
  public void onRunFinished() {
    int callCount = callsByClient.values().stream().mapToInt(List::size).sum();
    Set<SearchState> states =
        Set.of(new SearchState(Collections.nCopies(callsByClient.size(), 0), new TreeMap<>()));
    for (int step = 0; step < callCount; step++) {
      Set<SearchState> successors = new LinkedHashSet<>();
      states.forEach(state -> addSuccessors(state, successors));
      if (successors.isEmpty()) {
        SearchState state = states.iterator().next();
        throw new Violation(
            this,
            "in state=%s, no order explains the calls %s"
                .formatted(state.modesByName(), getNextCalls(state).values()));
      }
      states = successors;
    }
  }

  private void addSuccessors(SearchState state, Set<SearchState> successors) {
    Map<Integer, NamespaceCall> nextCalls = getNextCalls(state);
    long firstEndNanos =
        nextCalls.values().stream()
            .filter(call -> call.result().isPresent())
            .mapToLong(NamespaceCall::endNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    nextCalls.forEach(
        (clientIndex, call) -> {
          SortedMap<String, Integer> modesByName = new TreeMap<>(state.modesByName());
          String expected = call.operation().applyTo(modesByName);
          if (call.startNanos() <= firstEndNanos
              && call.result().orElse(expected).equals(expected)) {
            List<Integer> callCounts = new ArrayList<>(state.callCounts());
            callCounts.set(clientIndex, callCounts.get(clientIndex) + 1);
            successors.add(new SearchState(callCounts, modesByName));
          }
        });
  }

  private Map<Integer, NamespaceCall> getNextCalls(SearchState state) {
    Map<Integer, NamespaceCall> nextCalls = new TreeMap<>();
    int clientIndex = 0;
    for (List<NamespaceCall> calls : callsByClient.values()) {
      int callIndex = state.callCounts().get(clientIndex);
      if (callIndex < calls.size()) {
        nextCalls.put(clientIndex, calls.get(callIndex));
      }
      clientIndex++;
    }
    return nextCalls;
  }
}
