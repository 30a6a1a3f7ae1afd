package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last bytes of a replica, in memory. Appended bytes never change, so other threads may read
 * retained ranges.
 */
final class ReplicaBuffer {
  private static final int MIN_PAGE_BYTES = 1024;

  /** {@code start} is the block offset of index 0. */
  private record Page(ByteBuf bytes, int start, boolean pooled) {
    int getEnd() {
      return start + bytes.writerIndex();
    }
  }

  private final ByteBufAllocator allocator;
  private final ArrayDeque<Page> pages = new ArrayDeque<>(2);
  private @Nullable PagePool pool;

  /** The last page, unless that is a retained slice of a caller's buffer. */
  private @Nullable ByteBuf writablePage;

  private int start;
  private int end;

  ReplicaBuffer(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** From now on, the buffer is confined to the pool's event loop. */
  void attachPool(PagePool newPool) {
    pool = newPool;
  }

  /** Returns the block offset of the first byte in memory. */
  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  void appendCopy(ByteBuf data, int index, int byteCount) {
    for (int copiedBytes = 0; copiedBytes < byteCount; ) {
      int remainingBytes = byteCount - copiedBytes;
      if (writablePage == null || !writablePage.isWritable()) {
        writablePage = addPage(remainingBytes);
      }
      int stepBytes = Math.min(remainingBytes, writablePage.writableBytes());
      writablePage.writeBytes(data, index + copiedBytes, stepBytes);
      copiedBytes += stepBytes;
      end += stepBytes;
    }
  }

  /** Pages grow with the buffer, which keeps the unused fraction small. */
  private ByteBuf addPage(int requiredBytes) {
    int pageBytes = Math.max(2 * requiredBytes - 1, end - start);
    pageBytes =
        Integer.highestOneBit(Math.max(MIN_PAGE_BYTES, Math.min(PagePool.PAGE_BYTES, pageBytes)));
    ByteBuf pooled = pageBytes == PagePool.PAGE_BYTES && pool != null ? pool.takePage() : null;
    ByteBuf bytes = pooled == null ? allocator.buffer(pageBytes, pageBytes) : pooled;
    pages.add(new Page(bytes, end, pooled != null));
    return bytes;
  }

  /** Retains the range, unless it is too short to justify keeping all of {@code data} alive. */
  void appendRetained(ByteBuf data, int index, int byteCount) {
    if (byteCount <= PagePool.PAGE_BYTES) {
      appendCopy(data, index, byteCount);
      return;
    }
    pages.add(new Page(data.retainedSlice(index, byteCount), end, false));
    writablePage = null;
    end += byteCount;
  }

  /** Takes ownership of the bytes that precede {@link #getStart}. */
  void prependBytes(ByteBuf bytes) {
    start -= bytes.writerIndex();
    pages.addFirst(new Page(bytes, start, false));
  }

  /** Retains the buffered bytes between two block offsets, which may lie outside the buffer. */
  RetainedRange retainRange(int rangeStart, int rangeEnd) {
    int firstOffset = Math.max(rangeStart, start);
    List<ByteBuf> slices = new ArrayList<>();
    // Followers read the end, so the search starts there.
    for (Iterator<Page> iterator = pages.descendingIterator(); iterator.hasNext(); ) {
      Page page = iterator.next();
      if (page.start < rangeEnd) {
        int from = Math.max(firstOffset, page.start);
        int to = Math.min(rangeEnd, page.getEnd());
        if (from >= to) {
          break;
        }
        slices.add(page.bytes.retainedSlice(from - page.start, to - from));
      }
    }
    Collections.reverse(slices);
    return new RetainedRange(firstOffset, slices);
  }

  /** Drops the bytes before {@code newStart}, which may exceed the end. */
  void discardBefore(int newStart) {
    if (newStart <= start) {
      return;
    }
    start = newStart;
    end = Math.max(end, newStart);
    if (end - start < CHUNK_BYTES) {
      // A partial chunk may stay indefinitely, so it must not keep a large page alive.
      RetainedRange tail = retainRange(start, end);
      reset(start);
      tail.getSlices().forEach(slice -> appendCopy(slice, 0, slice.readableBytes()));
      tail.release();
    } else {
      while (pages.element().getEnd() <= start) {
        releasePage(pages.remove());
      }
    }
  }

  /** Drops all bytes, and continues at block offset {@code offset}. */
  void reset(int offset) {
    pages.forEach(this::releasePage);
    pages.clear();
    writablePage = null;
    start = offset;
    end = offset;
  }

  private void releasePage(Page page) {
    if (page.pooled) {
      Objects.requireNonNull(pool).returnPage(page.bytes);
    } else {
      page.bytes.release();
    }
  }
}
