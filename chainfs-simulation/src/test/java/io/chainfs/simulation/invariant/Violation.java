package io.chainfs.simulation.invariant;

/** A broken invariant. The message starts with the name of the class that checks it. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Class<?> invariant;

  Violation(Object invariant, String message) {
    super(invariant.getClass().getSimpleName() + ": " + message);
    this.invariant = invariant.getClass();
  }

  public Class<?> getInvariant() {
    return invariant;
  }
}
