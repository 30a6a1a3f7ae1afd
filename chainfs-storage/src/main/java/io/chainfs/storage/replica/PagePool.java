package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one shard's cache, which is allocated ahead on an I/O thread and never returned.
 * The first touch of new memory would otherwise stall the event loop for milliseconds.
 */
final class PagePool {
  static final int PAGE_BYTES = 32 << 10;

  private static final int MAX_SLAB_BYTES = 32 << 20;
  private static final int MIN_SLAB_COUNT = 16;

  private final EventLoop loop;
  private final Disk disk;
  private final int slabPageCount;

  /** The pool owns one reference to each page, so a page with no other reference is unused. */
  private final ArrayDeque<ByteBuf> returnedPages = new ArrayDeque<>();

  private long unallocatedPageCount;
  private boolean allocating;

  PagePool(EventLoop loop, Disk disk, long capacityBytes) {
    this.loop = loop;
    this.disk = disk;
    slabPageCount =
        (int) (Math.min(MAX_SLAB_BYTES, capacityBytes / MIN_SLAB_COUNT) / PAGE_BYTES) + 1;
    unallocatedPageCount = capacityBytes / PAGE_BYTES;
  }

  /** Returns an empty page, or null if none is ready. */
  @Nullable ByteBuf takePage() {
    if (returnedPages.size() <= slabPageCount / 2) {
      allocateSlab();
    }
    ByteBuf page = returnedPages.poll();
    if (page != null && page.refCnt() > 1) {
      returnedPages.add(page);
      return null;
    }
    return page == null ? null : page.clear();
  }

  /** Slices of the page may still be in use. */
  void returnPage(ByteBuf page) {
    returnedPages.add(page);
  }

  private void allocateSlab() {
    int pageCount = (int) Math.min(slabPageCount, unallocatedPageCount);
    if (allocating || pageCount == 0) {
      return;
    }
    allocating = true;
    unallocatedPageCount -= pageCount;
    disk.call(
            loop, Disk.Queue.READ, directory -> disk.allocateAlignedBuffer(pageCount * PAGE_BYTES))
        .thenAccept(
            slab -> {
              allocating = false;
              for (int index = 0; index < pageCount; index++) {
                returnedPages.add(
                    Unpooled.wrappedBuffer(slab.slice(index * PAGE_BYTES, PAGE_BYTES)));
              }
            });
  }
}
