package io.chainfs.storage.cache;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Buffered bytes that the event loop retains and releases, and that an I/O thread may read. */
public final class RetainedRange {
  private final int start;
  private final List<ByteBuf> slices = new ArrayList<>(2);
  private final List<ByteBuffer> views = new ArrayList<>(2);
  private final List<Runnable> releaseActions = new ArrayList<>(2);
  private int length;

  public RetainedRange(int start) {
    this.start = start;
  }

  void addBytes(ByteBuf source, int index, int byteCount) {
    ByteBuf slice = source.retainedSlice(index, byteCount);
    addSlice(slice, slice::release);
  }

  void addPooledBytes(PagePool pool, int pageId, int index, int byteCount) {
    pool.retainPage(pageId);
    addSlice(
        pool.getSlab(pageId).slice(pool.getSlabIndex(pageId) + index, byteCount),
        () -> pool.releasePage(pageId));
  }

  private void addSlice(ByteBuf slice, Runnable releaseAction) {
    slices.add(slice);
    Collections.addAll(views, slice.nioBuffers());
    releaseActions.add(releaseAction);
    length += slice.readableBytes();
  }

  public int getStart() {
    return start;
  }

  public int getLength() {
    return length;
  }

  /** Callers must not change the positions of the views. */
  public List<ByteBuffer> getViews() {
    return views;
  }

  public List<ByteBuf> getSlices() {
    return slices;
  }

  public void release() {
    releaseActions.forEach(Runnable::run);
  }
}
