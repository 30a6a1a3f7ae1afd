package io.chainfs.client;

import io.chainfs.client.internal.async.AsyncClient;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ListTrashResponse;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Instant;

/**
 * Deletions that can be undone for the cluster's {@code trash.retention}. A user reaches only that
 * user's entries, and an administrator all. Thread-safe.
 */
public final class ChainFsTrash {
  /** Receives the entries of a listing. */
  public interface Visitor {
    void visitEntry(TrashEntry entry) throws IOException;
  }

  private final EventLoop loop;
  private final AsyncClient client;

  ChainFsTrash(EventLoop loop, AsyncClient client) {
    this.loop = loop;
    this.client = client;
  }

  /** Moves a path to the trash atomically. Writers below it continue until the entry is purged. */
  public void delete(String path, boolean recursive) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.call(loop, () -> client.moveToTrash(path, recursive));
  }

  /** Restores the newest entry that had {@code path}. */
  public void restore(String path) throws IOException {
    restore(path, 0, path);
  }

  /**
   * Restores an entry as {@code destination}, which must not exist. Creates missing parents.
   *
   * @param trashId 0 selects the newest entry that had {@code path}
   */
  public void restore(String path, long trashId, String destination) throws IOException {
    PathArguments.checkEncoding(path);
    PathArguments.checkEncoding(destination);
    LoopCalls.call(loop, () -> client.restoreFromTrash(path, trashId, destination));
  }

  /** Visits the entries that were at or below {@code path}, by path and then newest first. */
  public void visitEntries(String path, Visitor visitor) throws IOException {
    PathArguments.checkEncoding(path);
    TrashSelection.Builder selection = TrashSelection.newBuilder().setPath(path);
    do {
      TrashSelection request = selection.build();
      ListTrashResponse page =
          LoopCalls.call(loop, () -> client.call(NamespaceMethods.LIST_TRASH, request));
      for (TrashInfo info : page.getEntriesList()) {
        visitor.visitEntry(
            new TrashEntry(
                info.getTrashId(),
                info.getPath(),
                info.getUser(),
                Instant.ofEpochMilli(info.getDeletionTimeMillis()),
                info.getDirectory(),
                info.getSealedLength(),
                info.getExpired()));
      }
      selection.setPageToken(page.getNextPageToken());
    } while (!selection.getPageToken().isEmpty());
  }

  /**
   * Permanently deletes the entries that were at or below {@code path}, and returns their count.
   */
  public long purge(String path) throws IOException {
    PathArguments.checkEncoding(path);
    TrashSelection.Builder selection = TrashSelection.newBuilder().setPath(path);
    long entryCount = 0;
    do {
      TrashSelection request = selection.build();
      PurgeTrashResponse page = LoopCalls.call(loop, () -> client.purgeTrash(request));
      entryCount += page.getEntryCount();
      selection.setPageToken(page.getNextPageToken());
    } while (!selection.getPageToken().isEmpty());
    return entryCount;
  }
}
