package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.client.internal.write.WakeupQueue;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Appends to a file under its lease. Thread-safe: the bytes of one {@code write} call are
 * contiguous, and concurrent flushes share a packet. Failed nodes are replaced without an error.
 *
 * <p>Futures complete on an event loop that other clients share. Their callbacks may call the
 * non-blocking methods, and {@code write} for bytes that fit the window. A call that would block
 * there throws {@link IllegalStateException}.
 */
public final class ChainFsOutputStream extends OutputStream {
  private final FileWriter writer;

  private final ReentrantLock writeLock = new ReentrantLock();

  /** Whether the holder of the lock waits for the window, and hence for the event loop. */
  private volatile boolean lockHolderWaiting;

  /** Set by {@link #closeAsync}. Whoever next finds the lock free closes the writer. */
  private volatile boolean closeRequested;

  ChainFsOutputStream(FileWriter writer) {
    this.writer = writer;
    LoopMonitor.watchOperation(
        writer.getEventLoop(), writer.whenClosed(), writer::checkProgress, writer::failWithoutLoop);
  }

  @Override
  public void write(int value) throws IOException {
    write(ByteBuffer.wrap(new byte[] {(byte) value}));
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    write(ByteBuffer.wrap(source, offset, length));
  }

  /**
   * Copies all remaining bytes of {@code source}, and blocks while the window is full. A call that
   * fails after copying some of them aborts the stream, so no later bytes follow a partial record.
   */
  public void write(ByteBuffer source) throws IOException {
    if (!tryLockWithoutBlocking()) {
      LoopCalls.acquireLock(writer.getEventLoop(), writeLock);
    }
    int startPosition = source.position();
    try {
      copyToWindow(source);
      while (source.hasRemaining()) {
        awaitWindow();
        copyToWindow(source);
      }
    } finally {
      if (source.hasRemaining() && source.position() > startPosition) {
        writer.abort();
      }
      writeLock.unlock();
      closeIfRequested();
    }
  }

  /** Copies as many bytes as the window accepts, possibly none, and returns their count. */
  public int tryWrite(ByteBuffer source) throws IOException {
    if (!tryLockWithoutBlocking()) {
      return 0;
    }
    try {
      return copyToWindow(source);
    } finally {
      writeLock.unlock();
      closeIfRequested();
    }
  }

  /** Completes when {@link #tryWrite} may accept bytes again or would throw. */
  public CompletableFuture<Void> whenWritable() {
    return writer.whenWritable();
  }

  /**
   * Returns once all bytes written so far are on stable storage on three machines. A block that is
   * already sealed has fewer copies from the loss of a machine until its repair.
   */
  @Override
  public void flush() throws IOException {
    LoopCalls.checkMayBlock(writer.getEventLoop());
    if (!WakeupQueue.supportsThread(Thread.currentThread())) {
      LoopCalls.await(writer.getEventLoop(), writer.flush());
      return;
    }
    try {
      writer.flushAndWait();
    } catch (ChainFsException e) {
      throw Errors.createTypedException(e);
    } catch (InterruptedException e) {
      throw LoopCalls.translateInterrupt(e);
    }
  }

  /** Like {@link #flush}, without blocking. Completes with the file's durable length. */
  public CompletableFuture<Long> flushAsync() {
    return writer.flush();
  }

  /** Returns the file's length, including bytes that are not flushed. */
  public long getLength() {
    return writer.getLength();
  }

  public long getFileId() {
    return writer.getHandle().getFileId();
  }

  /**
   * Returns the offset from which all bytes are this writer's, including those that it wrote before
   * a resume. It is 0 below feature level 5.
   */
  public long getWriterStartOffset() {
    return writer.getWriterStartOffset();
  }

  /** Flushes and releases the lease. A repeated call has the same outcome. */
  @Override
  public void close() throws IOException {
    LoopCalls.checkMayBlock(writer.getEventLoop());
    CompletableFuture<Long> closed;
    LoopCalls.acquireLock(writer.getEventLoop(), writeLock);
    try {
      closed = writer.close();
    } finally {
      writeLock.unlock();
    }
    LoopCalls.await(writer.getEventLoop(), closed);
  }

  /**
   * Like {@link #close}, without blocking. A write in progress finishes first. Completes with the
   * final length.
   */
  public CompletableFuture<Long> closeAsync() {
    closeRequested = true;
    closeIfRequested();
    return LoopCalls.translateFailure(writer.whenClosed());
  }

  /**
   * Like {@link #closeAsync}, for a resumable writer that has not finished. It can resume within
   * {@code lease.timeout}, and followers wait that long. An earlier close remains final.
   */
  public CompletableFuture<Long> suspendAsync() {
    if (!closeRequested) {
      writer.markSuspending();
    }
    return closeAsync();
  }

  /** Stops as a crashed writer would. The file stays open until its lease is recovered. */
  public void abort() {
    writer.abort();
  }

  FileWriter getWriter() {
    return writer;
  }

  private void closeIfRequested() {
    if (closeRequested && writeLock.tryLock()) {
      try {
        writer.close();
      } finally {
        writeLock.unlock();
      }
    }
  }

  /** An event loop waits for a holder that is copying, but not for one that needs the loop. */
  private boolean tryLockWithoutBlocking() {
    while (!writeLock.tryLock()) {
      if (lockHolderWaiting || !LoopCalls.isOnEventLoop(writer.getEventLoop())) {
        return false;
      }
      Thread.onSpinWait();
    }
    return true;
  }

  private int copyToWindow(ByteBuffer source) throws ChainFsException {
    try {
      return writer.write(source);
    } catch (ChainFsException e) {
      throw Errors.createTypedException(e);
    }
  }

  private void awaitWindow() throws IOException {
    LoopCalls.checkMayBlock(writer.getEventLoop());
    lockHolderWaiting = true;
    try {
      LoopCalls.await(writer.getEventLoop(), writer.whenWritable());
    } finally {
      lockHolderWaiting = false;
    }
  }
}
