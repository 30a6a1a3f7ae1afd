package io.chainfs.storage.journal;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The records of one journal write, and the callers that wait for it. Instances are reused. */
final class Batch {
  private final ByteBuffer memory;
  private final ByteBuf content;
  private final List<Journal.Observer> observers = new ArrayList<>();
  private final List<CompletableFuture<Void>> futures = new ArrayList<>();
  private int[] observerValues = new int[16];
  private long position;
  private long sequence;

  Batch(ByteBuffer memory) {
    this.memory = memory;
    content = Unpooled.wrappedBuffer(memory).writerIndex(BatchHeader.BYTES);
  }

  ByteBuf getContent() {
    return content;
  }

  void addObserver(Journal.Observer observer, int value) {
    if (observers.size() == observerValues.length) {
      observerValues = Arrays.copyOf(observerValues, 2 * observerValues.length);
    }
    observerValues[observers.size()] = value;
    observers.add(observer);
  }

  CompletableFuture<Void> addFuture() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    futures.add(future);
    return future;
  }

  /** Adds the header and the padding. */
  void close(long salt, long position, long sequence) {
    this.position = position;
    this.sequence = sequence;
    BatchHeader.write(content, salt, position, sequence);
    int usedBytes = content.writerIndex();
    content.writeZero(BatchHeader.getPaddedBytes(usedBytes - BatchHeader.BYTES) - usedBytes);
  }

  long getEndPosition() {
    return position + content.writerIndex();
  }

  long getSequence() {
    return sequence;
  }

  /** Runs on the journal thread. */
  void writeTo(DiskFile file, long journalBytes) throws IOException {
    int length = content.writerIndex();
    long offset = position % journalBytes;
    int bytesBeforeWrap = (int) Math.min(length, journalBytes - offset);
    file.write(offset, memory.slice(0, bytesBeforeWrap));
    if (bytesBeforeWrap < length) {
      file.write(0, memory.slice(bytesBeforeWrap, length - bytesBeforeWrap));
    }
  }

  /** Notifies the callers and empties the batch. */
  void complete() {
    for (int index = 0; index < observers.size(); index++) {
      observers.get(index).onDurable(observerValues[index]);
    }
    futures.forEach(future -> future.complete(null));
    observers.clear();
    futures.clear();
    content.writerIndex(BatchHeader.BYTES);
  }

  void fail(ChainFsException cause) {
    futures.forEach(future -> future.completeExceptionally(cause));
  }
}
