package io.chainfs.storage.replica;

import io.netty.buffer.ByteBuf;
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

  List<ByteBuf> getSlices() {
    return slices;
  }

  void release() {
    slices.forEach(ByteBuf::release);
  }
}
