package io.chainfs.storage.replica;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Tells the node when a budget that it was told is used up has room again. */
public final class SaturationSignal {
  private final Set<BooleanSupplier> reportedBudgets = new LinkedHashSet<>();
  private final Runnable listener;

  public SaturationSignal(Runnable listener) {
    this.listener = listener;
  }

  /** Each budget must always be the same instance. */
  public boolean isSaturated(BooleanSupplier budget) {
    boolean saturated = budget.getAsBoolean();
    if (saturated) {
      reportedBudgets.add(budget);
    }
    return saturated;
  }

  public void checkBudgets() {
    if (!reportedBudgets.isEmpty() && reportedBudgets.removeIf(budget -> !budget.getAsBoolean())) {
      listener.run();
    }
  }
}
