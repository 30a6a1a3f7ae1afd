package io.chainfs.cli.audit;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Searches for a sequential order of one directory's calls that respects real time (P7). */
final class NamespaceSearch {
  static final Set<String> DEFINITE_OUTCOMES =
      Set.of(Call.OK, "FILE_NOT_FOUND", "FILE_ALREADY_EXISTS");

  private record State(BitSet appliedCalls, SortedMap<String, Integer> modes) {}

  private NamespaceSearch() {}

  /** A call without a definite outcome may take effect at any time after its start. */
  static boolean isLinearizable(List<Call> history) {
    List<Call> calls = history.stream().sorted(Comparator.comparingLong(Call::startNanos)).toList();
    Set<State> visitedStates = new HashSet<>();
    Deque<State> stack = new ArrayDeque<>(List.of(new State(new BitSet(), new TreeMap<>())));
    while (!stack.isEmpty()) {
      State state = stack.pop();
      if (state.appliedCalls.cardinality() == calls.size()) {
        return true;
      }
      long earliestEndNanos = Long.MAX_VALUE;
      for (int index = state.appliedCalls.nextClearBit(0);
          index < calls.size() && calls.get(index).startNanos() <= earliestEndNanos;
          index = state.appliedCalls.nextClearBit(index + 1)) {
        Call call = calls.get(index);
        String[] requestAndResponse = call.detail().split("=", 2);
        State next = new State((BitSet) state.appliedCalls.clone(), new TreeMap<>(state.modes));
        next.appliedCalls.set(index);
        String expected =
            NamespaceRequest.parseRequest(requestAndResponse[0]).applyRequest(next.modes);
        if (DEFINITE_OUTCOMES.contains(call.outcome())) {
          earliestEndNanos = Math.min(earliestEndNanos, call.endNanos());
          if (!expected.equals(call.isSuccessful() ? requestAndResponse[1] : call.outcome())) {
            continue;
          }
        }
        if (visitedStates.add(next)) {
          stack.push(next);
        }
      }
    }
    return false;
  }
}
