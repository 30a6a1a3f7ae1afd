package io.chainfs.gateway.support;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A socket that ends a blocking call when its peer disconnects. Jetty does not read while a request
 * runs, so this class reads ahead, below TLS, and passes those bytes on later.
 */
public final class MonitoredEndPoint extends InlineReadEndPoint {
  /** A disconnect behind this many unread bytes is not visible. */
  private static final int READ_AHEAD_BYTES = 8 << 10;

  /** A peer that has closed only its sending side still gets the answer to a read this short. */
  private static final Duration READ_GRACE_PERIOD = Duration.ofSeconds(2);

  /** Blocks until it has a result or is interrupted. */
  public interface Call<T> {
    T call() throws IOException;
  }

  private final Executor executor;
  private final Object lock = new Object();

  // Guarded by lock.
  private ByteBuffer unreadBytes = BufferUtil.EMPTY_BUFFER;
  private boolean disconnected;
  private @Nullable Thread caller;
  private CompletableFuture<Void> disconnectSignal = CompletableFuture.completedFuture(null);

  public MonitoredEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key, Connector connector) {
    super(channel, selector, key, connector.getScheduler());
    executor = connector.getExecutor();
    setIdleTimeout(connector.getIdleTimeout());
  }

  /**
   * Runs {@code call} unless the peer has disconnected, and interrupts it if the peer does. A
   * change could otherwise take effect after the peer's later requests.
   */
  public <T> T callWhileConnected(Call<T> call) throws IOException {
    synchronized (lock) {
      checkConnected();
      caller = Thread.currentThread();
    }
    try {
      super.needsFillInterest();
      return call.call();
    } finally {
      stopMonitoring();
    }
  }

  /** Runs a call that changes nothing. After a grace period, a disconnect interrupts it. */
  public <T> T callReadOnly(Call<T> call) throws IOException {
    return callReadOnly(System.nanoTime(), call);
  }

  /**
   * The grace period starts at {@code queuedNanos}, so a backlog of abandoned calls drains fast.
   */
  public <T> T callReadOnly(long queuedNanos, Call<T> call) throws IOException {
    Duration delay = READ_GRACE_PERIOD.minusNanos(System.nanoTime() - queuedNanos);
    Thread thread = Thread.currentThread();
    AtomicBoolean finished = new AtomicBoolean();
    Scheduler.Task timer = getScheduler().schedule(() -> startMonitoring(thread, finished), delay);
    try {
      return call.call();
    } finally {
      finished.set(true);
      timer.cancel();
      stopMonitoring();
    }
  }

  private void startMonitoring(Thread thread, AtomicBoolean finished) {
    synchronized (lock) {
      if (finished.get()) {
        return;
      }
      if (disconnected) {
        thread.interrupt();
        return;
      }
      caller = thread;
    }
    super.needsFillInterest();
  }

  private void stopMonitoring() {
    synchronized (lock) {
      // The next step of a response may already run on another thread.
      if (Thread.currentThread().equals(caller)) {
        caller = null;
      }
      if (disconnected) {
        Thread.interrupted();
      }
    }
  }

  public void runWhileConnected(Tasks.Action action) throws IOException {
    callWhileConnected(
        () -> {
          action.run();
          return true;
        });
  }

  /** Until {@code signal} is done, a disconnect completes it. The request must be fully read. */
  public void signalDisconnect(CompletableFuture<Void> signal) {
    synchronized (lock) {
      if (signal.isDone()) {
        return;
      }
      disconnectSignal = signal;
      if (disconnected) {
        recordDisconnect();
        return;
      }
    }
    super.needsFillInterest();
  }

  public boolean isDisconnected() {
    synchronized (lock) {
      return disconnected;
    }
  }

  private void checkConnected() throws IOException {
    synchronized (lock) {
      readAhead();
      if (disconnected) {
        throw new IOException("the client has closed its connection before the response");
      }
    }
  }

  @Override
  public int fill(ByteBuffer target) throws IOException {
    synchronized (lock) {
      if (!unreadBytes.hasRemaining()) {
        return super.fill(target);
      }
      int byteCount = BufferUtil.append(target, unreadBytes);
      retainUnreadBytes(unreadBytes);
      return byteCount;
    }
  }

  @Override
  protected void needsFillInterest() {
    super.needsFillInterest();
    notifyReader();
  }

  @Override
  public @Nullable Runnable onSelected() {
    Runnable task = super.onSelected();
    synchronized (lock) {
      if (caller != null || !disconnectSignal.isDone()) {
        readAhead();
        if (!disconnected && unreadBytes.remaining() < READ_AHEAD_BYTES) {
          super.needsFillInterest();
        }
      }
    }
    return task;
  }

  @Override
  public void onClose(@Nullable Throwable cause) {
    recordDisconnect();
    super.onClose(cause);
  }

  private void readAhead() {
    ByteBuffer buffer = ByteBuffer.allocate(READ_AHEAD_BYTES).put(unreadBytes);
    try {
      int byteCount;
      do {
        byteCount = getChannel().read(buffer);
      } while (byteCount > 0);
      if (byteCount < 0) {
        recordDisconnect();
      }
    } catch (IOException e) {
      recordDisconnect();
    }
    retainUnreadBytes(buffer.flip());
    notifyReader();
  }

  private void retainUnreadBytes(ByteBuffer buffer) {
    unreadBytes = buffer.hasRemaining() ? buffer : BufferUtil.EMPTY_BUFFER;
  }

  /** The selector does not report the bytes that have left the socket. */
  private void notifyReader() {
    synchronized (lock) {
      if (unreadBytes.hasRemaining() && isFillInterested()) {
        executor.execute(getFillInterest()::fillable);
      }
    }
  }

  public void recordDisconnect() {
    synchronized (lock) {
      if (!disconnected && caller != null) {
        caller.interrupt();
      }
      disconnected = true;
      if (!disconnectSignal.isDone()) {
        disconnectSignal.completeAsync(() -> null, executor);
      }
    }
  }
}
