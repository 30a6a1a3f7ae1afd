package io.chainfs.gateway.support;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * What the endpoints of one gateway share. The server's own threads carry the records of all logs,
 * so they never wait: each kind of blocking work has its own executor.
 *
 * @param pageBudget has a permit for each byte that a document may have beyond one buffer
 * @param readiness tells whether the metadata leader answers
 */
public record GatewayContext(
    Server server,
    GatewayLimits limits,
    Admission admission,
    ClientPool clients,
    MeterRegistry meters,
    Semaphore pageBudget,
    Semaphore largeBuffers,
    BooleanSupplier readiness) {
  private static final int STOP_TIMEOUT_MILLIS = 200;

  /**
   * Returns an executor that starts and stops with the server. {@link Admission} bounds its queue.
   */
  public Executor createExecutor(String name, int maxThreadCount) {
    QueuedThreadPool pool = new QueuedThreadPool(maxThreadCount, 1);
    pool.setName(name);
    pool.setDaemon(true);
    pool.setReservedThreads(0);
    pool.setStopTimeout(STOP_TIMEOUT_MILLIS);
    server.addBean(pool);
    return pool;
  }

  /** Counts an error that a client is told, and returns its representation. */
  public RemoteError recordError(Throwable cause) {
    RemoteError error = RemoteError.convertException(cause);
    meters.counter("chainfs.gateway.errors", "code", error.code().name()).increment();
    return error;
  }
}
