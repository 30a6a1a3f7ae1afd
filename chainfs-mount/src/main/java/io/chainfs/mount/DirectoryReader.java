package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.mount.fuse.Replies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** An open directory, with one page of its listing in memory. Thread-safe. */
final class DirectoryReader {
  /** Offsets 0 and 1 are those of "." and "..". */
  private static final int FIRST_ENTRY_OFFSET = 2;

  private final ChainFsClient client;
  private final PathResolver resolver;
  private final Node node;
  private DirectoryPage page = DirectoryPage.createCursor("");
  private long pageOffset = FIRST_ENTRY_OFFSET;

  DirectoryReader(ChainFsClient client, PathResolver resolver, Node node) {
    this.client = client;
    this.resolver = resolver;
    this.node = node;
  }

  /**
   * Adds entries from {@code offset} to {@code reply}. They come from one page, because the kernel
   * asks again for those that did not fit the program's buffer.
   */
  synchronized void readEntries(long offset, ByteBuffer reply) throws IOException {
    if (offset < pageOffset) {
      page = DirectoryPage.createCursor("");
      pageOffset = FIRST_ENTRY_OFFSET;
    }
    long entryOffset = Math.max(offset, FIRST_ENTRY_OFFSET);
    while (entryOffset >= pageOffset + page.entries().size() && page.hasMore()) {
      DirectoryPage next = resolver.runAtPath(node, this::listNextPage);
      pageOffset += page.entries().size();
      page = next;
    }
    if (offset < 1) {
      Replies.putDirectoryEntry(reply, ".", node.attributes.inodeNumber(), true, 1);
    }
    if (offset < 2) {
      Node.Location location = node.location;
      Node parent = location == null ? node : location.parent();
      Replies.putDirectoryEntry(reply, "..", parent.attributes.inodeNumber(), true, 2);
    }
    for (; entryOffset < pageOffset + page.entries().size(); entryOffset++) {
      FileStatus entry = page.entries().get((int) (entryOffset - pageOffset));
      if (!Replies.putDirectoryEntry(
          reply, entry.getName(), entry.fileId(), entry.directory(), entryOffset + 1)) {
        return;
      }
    }
  }

  private DirectoryPage listNextPage(FileStatus directory) throws IOException {
    long directoryId = page.directoryId() != 0 ? page.directoryId() : directory.fileId();
    DirectoryPage cursor = new DirectoryPage(List.of(), true, page.nextStartAfter(), directoryId);
    return client.listNextPage(directory.path(), cursor, LengthMode.SEALED);
  }
}
