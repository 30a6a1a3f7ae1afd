package io.chainfs.storage.replica;

import io.chainfs.storage.journal.RecordHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Buffered bytes that the event loop retains and releases, and that an I/O thread may read. */
final class RetainedRange {
  private final int start;
  private final List<ByteBuf> slices;
  private final List<ByteBuffer> views = new ArrayList<>();
  private int length;

  RetainedRange(int start, List<ByteBuf> slices) {
    this.start = start;
    this.slices = slices;
    for (ByteBuf slice : slices) {
      Collections.addAll(views, slice.nioBuffers());
      length += slice.readableBytes();
    }
  }

  int getStart() {
    return start;
  }

  int getLength() {
    return length;
  }

  /** Callers must not change the positions of the views. */
  List<ByteBuffer> getViews() {
    return views;
  }

  void writeRecords(long instanceId, RecordHandler records) {
    int offset = start;
    for (ByteBuffer view : views) {
      records.appendBytes(instanceId, offset, Unpooled.wrappedBuffer(view), 0, view.remaining());
      offset += view.remaining();
    }
  }

  void release() {
    slices.forEach(ByteBuf::release);
  }
}
