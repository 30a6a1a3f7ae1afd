package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.HistoryEntry;
import java.util.function.Consumer;

/** Checks one promise. It sees each entry before the shared model applies it. */
interface PromiseChecker {
  /** Passes a description of each violation that {@code entry} proves to {@code violations}. */
  void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations);
}
