package io.chainfs.bench.support;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An action that runs at most once: on {@link #close}, or when a signal shuts the JVM down. */
public final class Cleanup implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Cleanup.class);

  private final Closeable action;
  private final Thread shutdownHook;
  private boolean finished;

  private Cleanup(Closeable action, Consumer<Cleanup> signalHandler) {
    this.action = action;
    shutdownHook = new Thread(() -> signalHandler.accept(this), "cleanup");
  }

  public static Cleanup register(Closeable action) throws InterruptedIOException {
    return addShutdownHook(new Cleanup(action, Cleanup::runAtShutdown));
  }

  /** Like {@link #register}, and logs the start and the end of a shutdown by a signal. */
  public static Cleanup registerServer(String serverName, Closeable server)
      throws InterruptedIOException {
    return addShutdownHook(new Cleanup(server, cleanup -> cleanup.stopServer(serverName)));
  }

  private static Cleanup addShutdownHook(Cleanup cleanup) throws InterruptedIOException {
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

  private void stopServer(String serverName) {
    LOGGER.info("The {} received a termination signal and is stopping", serverName);
    long startNanos = System.nanoTime();
    runAtShutdown();
    LOGGER.info(
        "The {} stopped after durationMillis={}",
        serverName,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  private void runAtShutdown() {
    try {
      close();
    } catch (IOException e) {
      LOGGER.error("Cleanup at shutdown failed: {}", e.toString());
    }
  }
}
