package io.chainfs.gateway.support;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.thread.Invocable;
import org.eclipse.jetty.util.thread.Invocable.InvocationType;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A socket whose small messages can be handled on the selector's thread. Jetty assumes that every
 * WebSocket handler blocks, and hands each message to another thread. See journal/gateway-cpu.md.
 */
public class InlineReadEndPoint extends SocketChannelEndPoint {
  /** After a read of this size, a pool thread continues, so that a bulk stream delays no log. */
  private static final int BULK_READ_BYTES = 16 << 10;

  private volatile boolean inlineReadsEnabled;
  private volatile boolean bulk;
  private volatile @Nullable Thread inlineThread;

  /** Confined to {@link #inlineThread}. */
  private boolean inlineReadDone;

  InlineReadEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
    super(channel, selector, key, scheduler);
  }

  /** From now on, no handler of this connection may block. */
  public void enableInlineReads() {
    inlineReadsEnabled = true;
  }

  @Override
  public @Nullable Runnable onSelected() {
    Runnable task = super.onSelected();
    return task == null || !inlineReadsEnabled || bulk
        ? task
        : Invocable.from(InvocationType.NON_BLOCKING, () -> runInline(task));
  }

  /**
   * An inline task gets one read. That bounds its time, and saves the read that would find nothing.
   * The selector reports any remaining bytes again.
   */
  @Override
  public int fill(ByteBuffer target) throws IOException {
    if (Thread.currentThread().equals(inlineThread)) {
      if (inlineReadDone) {
        return 0;
      }
      inlineReadDone = true;
    }
    int byteCount = super.fill(target);
    if (byteCount > 0) {
      bulk = byteCount >= BULK_READ_BYTES;
    }
    return byteCount;
  }

  private void runInline(Runnable task) {
    inlineReadDone = false;
    inlineThread = Thread.currentThread();
    try {
      task.run();
    } finally {
      inlineThread = null;
    }
  }
}
