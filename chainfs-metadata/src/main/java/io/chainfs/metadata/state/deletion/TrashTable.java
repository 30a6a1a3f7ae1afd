package io.chainfs.metadata.state.deletion;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.store.DurableQueue;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deleted entries that can be restored. Each is indexed by path twice, for its user and for
 * administrators, and queued for expiry.
 */
public final class TrashTable {
  /** A page of the longest paths fits into a frame. */
  public static final int PAGE_SIZE = 256;

  private static final String ALL_USERS = "";

  /** {@code nextPageToken} is empty after the last page. */
  public record Page(List<TrashRecord> entries, ByteString nextPageToken) {}

  private final RecordStore records;
  private final DurableQueue<TrashRecord> expiryQueue;

  public TrashTable(RecordStore records) {
    this.records = records;
    this.expiryQueue = new DurableQueue<>(records, Table.TRASH_QUEUE, 0);
  }

  public boolean hasQueuedEntries() {
    return expiryQueue.getSize() > 0;
  }

  public void addEntry(TrashRecord entry) {
    createKeys(entry).forEach(key -> records.put(Table.TRASH_INDEX, key, entry));
    expiryQueue.add(entry);
  }

  /** Leaves the queue's row to {@link #dequeueEntries}. */
  public void removeEntry(TrashRecord entry) {
    createKeys(entry).forEach(records::delete);
  }

  /** Dequeues up to a page of the entries that were deleted by {@code elapsedMillis}. */
  public List<TrashRecord> dequeueEntries(long elapsedMillis) {
    List<TrashRecord> entries = new ArrayList<>();
    for (TrashRecord entry : expiryQueue.listFirst(PAGE_SIZE)) {
      if (records.get(Table.TRASH_INDEX, createKeys(entry).get(0)) != null) {
        if (entry.getElapsedMillis() > elapsedMillis) {
          break;
        }
        entries.add(entry);
      }
      expiryQueue.removeFirst();
    }
    return entries;
  }

  /** Returns whether {@link #dequeueEntries} has more to do. */
  public boolean hasEntriesDeletedBy(long elapsedMillis) {
    TrashRecord first = expiryQueue.getFirst();
    return first != null && first.getElapsedMillis() <= elapsedMillis;
  }

  /** A {@code trashId} of 0 selects the newest entry. */
  public TrashRecord requireEntry(Caller caller, FilePath path, long trashId)
      throws ChainFsException {
    TrashRecord entry = findEntry(caller, path, trashId);
    if (entry != null) {
      return entry;
    }
    String message = "not in the trash: " + path + (trashId == 0 ? "" : " with trashId=" + trashId);
    for (int depth = path.getDepth() - 1; depth > 0; depth--) {
      FilePath ancestor = new FilePath(path.names().subList(0, depth));
      if (findEntry(caller, ancestor, 0) != null) {
        throw new ChainFsException(
            FILE_NOT_FOUND, message + "; its ancestor " + ancestor + " can be restored as a whole");
      }
    }
    throw new ChainFsException(FILE_NOT_FOUND, message);
  }

  public Page listEntries(Caller caller, TrashSelection selection) throws ChainFsException {
    FilePath path = FilePath.parse(selection.getPath());
    String text = path.getDepth() == 0 ? "" : path.toString();
    Key first = createPrefix(getScope(caller), text);
    Key end = first.append("/").getPrefixEnd();
    Key token = new Key(selection.getPageToken().toByteArray());
    List<RecordStore.Row<TrashRecord>> rows =
        records.scan(Table.TRASH_INDEX, token.compareTo(first) > 0 ? token : first, end, PAGE_SIZE);
    return new Page(
        rows.stream()
            .map(RecordStore.Row::value)
            .filter(entry -> (entry.getInfo().getPath() + "/").startsWith(text + "/"))
            .toList(),
        rows.size() < PAGE_SIZE
            ? ByteString.EMPTY
            : ByteString.copyFrom(rows.get(PAGE_SIZE - 1).key().getSuccessor().getBytes()));
  }

  public @Nullable TrashRecord findEntry(Caller caller, FilePath path, long trashId) {
    Key prefix = createPrefix(getScope(caller), path + "\0");
    if (trashId != 0) {
      return records.get(Table.TRASH_INDEX, appendTrashId(prefix, trashId));
    }
    List<RecordStore.Row<TrashRecord>> rows =
        records.scan(Table.TRASH_INDEX, prefix, prefix.getPrefixEnd(), 1);
    return rows.isEmpty() ? null : rows.get(0).value();
  }

  /** Lists up to {@code limit} entries of exactly {@code path} that follow {@code trashId}. */
  public List<TrashRecord> listLaterEntries(Caller caller, FilePath path, long trashId, int limit) {
    Key prefix = createPrefix(getScope(caller), path + "\0");
    return records.scan(Table.TRASH_INDEX, prefix, appendTrashId(prefix, trashId), limit).stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  private static String getScope(Caller caller) {
    return caller.getRestricted() ? caller.getUser() : ALL_USERS;
  }

  private static List<Key> createKeys(TrashRecord entry) {
    TrashInfo info = entry.getInfo();
    return Stream.of(ALL_USERS, info.getUser())
        .map(scope -> appendTrashId(createPrefix(scope, info.getPath() + "\0"), info.getTrashId()))
        .toList();
  }

  private static Key createPrefix(String scope, String path) {
    return Table.TRASH_INDEX.createKey(scope.length()).append(scope + path);
  }

  /** Sorts newer entries first. */
  private static Key appendTrashId(Key prefix, long trashId) {
    return prefix.append(Long.MAX_VALUE - trashId);
  }
}
