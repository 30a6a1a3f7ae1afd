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

  /**
   * One huge page, with the alignment and malloc's header. The JVM cannot reach a safepoint while
   * it zeroes a direct buffer, so a larger slab would prolong collections.
   */
  private static final int MAX_SLAB_BYTES = (2 << 20) - 2 * Disk.PAGE_BYTES;

  private static final int MAX_SPARE_PAGE_COUNT = 256;

  private final EventLoop loop;
  private final Disk disk;
  private final int slabBytes;
  private final long capacityBytes;

  /** The pool owns one reference to each page, so a page with no other reference is unused. */
  private final ArrayDeque<ByteBuf> returnedPages = new ArrayDeque<>();

  private long allocatedBytes;
  private boolean allocating;

  PagePool(EventLoop loop, Disk disk, long capacityBytes) {
    this.loop = loop;
    this.disk = disk;
    this.capacityBytes = capacityBytes;
    slabBytes = (int) Math.min(MAX_SLAB_BYTES, Math.max(PAGE_BYTES, capacityBytes / 16));
  }

  /** Returns an empty page, or null if none is ready. */
  @Nullable ByteBuf takePage() {
    allocateSparePages();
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

  private void allocateSparePages() {
    long spareCount = Math.min(MAX_SPARE_PAGE_COUNT, allocatedBytes / PAGE_BYTES / 4);
    if (allocating
        || returnedPages.size() > spareCount
        || allocatedBytes + slabBytes > capacityBytes) {
      return;
    }
    allocating = true;
    allocatedBytes += slabBytes;
    disk.call(loop, Disk.Queue.READ, directory -> disk.allocateAlignedBuffer(slabBytes))
        .thenAccept(
            slab -> {
              allocating = false;
              for (int index = 0; index < slabBytes / PAGE_BYTES; index++) {
                returnedPages.add(
                    Unpooled.wrappedBuffer(slab.slice(index * PAGE_BYTES, PAGE_BYTES)));
              }
              allocateSparePages();
            });
  }
}
