package io.chainfs.client;

import io.chainfs.client.error.PathExistsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ListTrashResponse;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;

/**
 * Deletions that can be undone for the cluster's {@code trash.retention}. A user reaches only that
 * user's entries, and an administrator all. Thread-safe.
 */
public final class ChainFsTrash {
  /** The trash directory that Hadoop and WebHDFS clients are given. It stores no entries. */
  public static final String ROOT_PATH = "/.chainfs-trash";

  private static final Pattern RESERVED_PREFIX =
      Pattern.compile("/+" + Pattern.quote(ROOT_PATH.substring(1)) + "(/|\\z)");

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

  /**
   * Returns the trash directory for {@code path}. Hadoop deletes a path permanently if that is a
   * prefix of its text.
   */
  public static String getRootPath(String path) {
    boolean similarName = path.startsWith(ROOT_PATH) && !isReservedPath(path);
    return ROOT_PATH + (similarName ? "/root" : "");
  }

  /** Returns whether {@code path} is at or below {@link #ROOT_PATH}, where nothing is created. */
  public static boolean isReservedPath(String path) {
    return RESERVED_PREFIX.matcher(path).lookingAt();
  }

  /** Returns {@code trash.retention}, rounded up. It is 0 if the trash is disabled. */
  public long getRetentionMinutes() throws IOException {
    ClusterSummary summary = new ChainFsAdmin(loop, client).getClusterSummary();
    Duration retention = Duration.ofMillis(summary.getTrashRetentionMillis());
    return retention.plusMinutes(1).minusMillis(1).toMinutes();
  }

  /** Moves a path to the trash atomically. Fences its writers, and keeps what they have flushed. */
  public void delete(String path, boolean recursive) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.callCancelable(client, scope -> scope.moveToTrash(path, recursive));
  }

  /**
   * Deletes permanently, unless the path is or contains a file whose writer is active, suspended or
   * appending at the commit. Then it acts like {@link #delete}.
   */
  public void deleteUnlessWritten(String path, boolean recursive) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.callCancelable(client, scope -> scope.deleteUnlessWritten(path, recursive));
  }

  /**
   * Like {@link ChainFsClient#createStaged} with overwrite, but the publication moves the replaced
   * file to the trash. The new file needs quota beside it.
   *
   * @throws PathExistsException if {@code path} exists and the feature level is below 5
   */
  public StagedFile createStaged(String path, CreateOptions options) throws IOException {
    PathArguments.checkNewPath(path);
    return LeasedStagedFile.create(
        loop, client, path, scope -> scope.createStagedWithTrash(path, options));
  }

  /**
   * Renames atomically, and moves a closed file or empty directory at {@code destination} to the
   * trash.
   *
   * @throws PathExistsException if {@code destination} exists and the feature level is below 5
   */
  public void rename(String source, String destination) throws IOException {
    PathArguments.checkEncoding(source);
    PathArguments.checkNewPath(destination);
    LoopCalls.callCancelable(client, scope -> scope.renameWithTrash(source, destination));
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
    PathArguments.checkNewPath(destination);
    LoopCalls.callCancelable(client, scope -> scope.restoreFromTrash(path, trashId, destination));
  }

  /** Visits the entries that were at or below {@code path}, by path and then newest first. */
  public void visitEntries(String path, Visitor visitor) throws IOException {
    PathArguments.checkEncoding(path);
    TrashSelection.Builder selection = TrashSelection.newBuilder().setPath(path);
    do {
      TrashSelection request = selection.build();
      ListTrashResponse page =
          LoopCalls.callCancelable(
              client, scope -> scope.call(NamespaceMethods.LIST_TRASH, request));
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
    return purge(path, /* ownOnly= */ false);
  }

  /**
   * Permanently deletes this user's entries, even for an administrator, and returns their count.
   */
  public long purgeOwnEntries() throws IOException {
    return purge("/", /* ownOnly= */ true);
  }

  private long purge(String path, boolean ownOnly) throws IOException {
    PathArguments.checkEncoding(path);
    TrashSelection.Builder selection = TrashSelection.newBuilder().setPath(path);
    long entryCount = 0;
    do {
      TrashSelection request = selection.build();
      PurgeTrashResponse page =
          LoopCalls.callCancelable(client, scope -> scope.purgeTrash(request, ownOnly));
      entryCount += page.getEntryCount();
      selection.setPageToken(page.getNextPageToken());
    } while (!selection.getPageToken().isEmpty());
    return entryCount;
  }
}
