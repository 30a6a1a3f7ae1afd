package io.chainfs.bench.support;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An action that runs at most once: on {@link #close}, or when a signal shuts the JVM down. */
public final class Cleanup implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Cleanup.class);

  private final Closeable action;
  private final Thread shutdownHook = new Thread(this::runAtShutdown, "cleanup");
  private boolean finished;

  private Cleanup(Closeable action) {
    this.action = action;
  }

  public static Cleanup register(Closeable action) throws InterruptedIOException {
    Cleanup cleanup = new Cleanup(action);
    try {
      Runtime.getRuntime().addShutdownHook(cleanup.shutdownHook);
    } catch (IllegalStateException e) {
      throw new InterruptedIOException("interrupted by a signal");
    }
    return cleanup;
  }

  /** Discards the action. */
  public synchronized void cancel() {
    finished = true;
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      LOGGER.debug("The shutdown hook has already started", e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!finished) {
      try {
        action.close();
      } finally {
        cancel();
      }
    }
  }

  private void runAtShutdown() {
    try {
      close();
    } catch (IOException e) {
      LOGGER.error("Cleanup at shutdown failed: {}", e.toString());
    }
  }
}
