package io.chainfs.bench.support;

/** An idempotent cleanup action that runs on {@link #close} or at JVM shutdown. */
public final class ShutdownAction implements AutoCloseable {
  private final Runnable action;
  private final Thread hook;

  public ShutdownAction(Runnable action) {
    this.action = action;
    hook = new Thread(action, "bench-shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    action.run();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException expected) {
      // The JVM is already shutting down.
    }
  }
}
