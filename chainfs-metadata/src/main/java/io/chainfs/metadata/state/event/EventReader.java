package io.chainfs.metadata.state.event;

import static io.chainfs.metadata.state.event.EventIndex.SEGMENT_RECORD_COUNT;
import static io.chainfs.protocol.message.ErrorCode.CURSOR_EXPIRED;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.EventRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Reads the events of a watch. A record can yield two events, so the <i>offset</i> before the
 * record at a position is twice that position. A cursor is an offset and a tag of the history that
 * wrote the record before it, both in fixed-width hexadecimal, so cursors sort in commit order.
 */
public record EventReader(EventLog log, Namespace namespace, Counters counters) {
  private static final int MAX_PAGE_COST = 2048;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final Pattern CURSOR = Pattern.compile("[0-3][0-9a-f]{31}");
  private static final HexFormat HEX = HexFormat.of();
  private static final long TAG_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /**
   * @param endOffset the offset of the response's cursor
   * @param cost the number of records read and of segments skipped
   */
  public record Page(WatchResponse response, long endOffset, int cost) {}

  public static long getOffset(long position) {
    return 2 * position;
  }

  public static WatchFilter createFilter(Caller caller, WatchRequest request)
      throws ChainFsException {
    FilePath path = FilePath.parse(request.getPath());
    // Without the address, the watches of one user share their pages.
    return new WatchFilter(
        caller.toBuilder().clearAddress().build(),
        path.toString(),
        path.getDepth(),
        request.getReportAppends(),
        request.getReportPermissions(),
        request.getReportDenials());
  }

  /** Each event has the permissions of its own time. This check adds those of the present. */
  public void checkAccess(WatchFilter filter, boolean mustExist) throws ChainFsException {
    if (!mustExist && !filter.caller().getRestricted()) {
      return;
    }
    ResolvedPath resolved = namespace.resolvePath(filter.caller(), filter.path());
    if ((mustExist || resolved.exists()) && resolved.requireEntry().isDirectory()) {
      Permissions.checkAccess(
          filter.caller(),
          resolved.getLastEntry().inode(),
          Permissions.READ | Permissions.EXECUTE,
          resolved.path());
    }
  }

  /** Returns the ID of the trash's entry for each file that is in one. */
  public Map<Long, Long> findTrashIds(List<Long> fileIds) throws ChainFsException {
    Arguments.checkLimit("the file count", fileIds.size(), Limits.MAX_TRASH_QUERY_FILES);
    Map<Long, Long> trashIds = new LinkedHashMap<>();
    for (long fileId : fileIds) {
      ResolvedPath resolved = namespace.findPath(fileId);
      if (resolved != null && resolved.isInTrash()) {
        // The entry's name is ".trash-ID".
        String name = resolved.entries().get(1).name();
        trashIds.put(fileId, Long.parseLong(name.substring(name.indexOf('-') + 1)));
      }
    }
    return trashIds;
  }

  public String getCurrentCursor() {
    return createCursor(getOffset(log.getBounds().getTail()));
  }

  /** Returns the offset of a cursor whose events are all stored. */
  public long parseCursor(String cursor) throws ChainFsException {
    if (!CURSOR.matcher(cursor).matches()) {
      throw new ChainFsException(
          INVALID_ARGUMENT, "the cursor is malformed: expected the 32 digits of an earlier watch");
    }
    long offset = HexFormat.fromHexDigitsToLong(cursor, 0, cursor.length() / 2);
    checkRetained(offset);
    if (offset > getOffset(log.getBounds().getTail()) || !createCursor(offset).equals(cursor)) {
      throw new ChainFsException(
          CURSOR_EXPIRED,
          "the cursor is from before a restore of the metadata, or from another cluster; list the directory again");
    }
    return offset;
  }

  public Page readPage(WatchFilter filter, long startOffset, EventIndex eventIndex)
      throws ChainFsException {
    checkRetained(startOffset);
    WatchResponse.Builder response = WatchResponse.newBuilder();
    long seed = getTagSeed();
    long tail = log.getBounds().getTail();
    long position = startOffset / 2;
    int[] watchKeys = EventIndex.computeWatchKeys(filter.path());
    int cost = 0;
    int byteCount = 0;
    while (position < tail && cost < MAX_PAGE_COST && !isFull(response, byteCount)) {
      long segment = position / SEGMENT_RECORD_COUNT;
      if (!eventIndex.mayMatch(segment, watchKeys)) {
        position = (segment + 1) * SEGMENT_RECORD_COUNT;
        cost++;
        continue;
      }
      for (EventRecord record : readToSegmentEnd(position, eventIndex)) {
        cost++;
        List<NamespaceEvent> events = filter.selectEvents(record);
        position++;
        for (int index = 0; index < events.size(); index++) {
          long offset = getOffset(position) - (events.size() - 1 - index);
          if (offset > startOffset) {
            NamespaceEvent event =
                events.get(index).toBuilder()
                    .setCursor(formatCursor(offset, seed, record.getHistoryId()))
                    .build();
            response.addEvents(event);
            byteCount += event.getSerializedSize();
          }
        }
        if (isFull(response, byteCount)) {
          break;
        }
      }
    }
    long endOffset = getOffset(position);
    return new Page(
        response.setCursor(createCursor(endOffset)).setHasMore(position < tail).build(),
        endOffset,
        cost);
  }

  /** Also indexes the segment of {@code position}, if all its records are stored. */
  private List<EventRecord> readToSegmentEnd(long position, EventIndex eventIndex) {
    long segment = position / SEGMENT_RECORD_COUNT;
    long segmentStart = segment * SEGMENT_RECORD_COUNT;
    long endPosition = Math.min(segmentStart + SEGMENT_RECORD_COUNT, log.getBounds().getTail());
    boolean indexing =
        endPosition - segmentStart == SEGMENT_RECORD_COUNT
            && segmentStart >= log.getBounds().getHead()
            && !eventIndex.containsSegment(segment);
    if (!indexing) {
      return log.listRecords(position, (int) (endPosition - position));
    }
    List<EventRecord> records = log.listRecords(segmentStart, SEGMENT_RECORD_COUNT);
    eventIndex.addSegment(segment, records);
    return records.subList((int) (position - segmentStart), SEGMENT_RECORD_COUNT);
  }

  private static boolean isFull(WatchResponse.Builder response, int byteCount) {
    return response.getEventsCount() + 2 > Limits.MAX_PAGE_ENTRIES || byteCount >= MAX_PAGE_BYTES;
  }

  private void checkRetained(long offset) throws ChainFsException {
    long head = log.getBounds().getHead();
    if (head > 0 && offset <= getOffset(head)) {
      throw new ChainFsException(
          CURSOR_EXPIRED,
          "the cursor has expired: its events exceeded watch.retention or watch.retention.size; list the directory again");
    }
  }

  private String createCursor(long offset) {
    int historyId = offset == 0 ? 0 : log.getRecord((offset - 1) / 2).getHistoryId();
    return formatCursor(offset, getTagSeed(), historyId);
  }

  /** A restore also invalidates the cursors of retained events, because it shortens open files. */
  private long getTagSeed() {
    StateSummary summary = counters.getSummary();
    return ClusterIdentity.getUuid(summary).hashCode() * TAG_MULTIPLIER + summary.getRestoreFloor();
  }

  private static String formatCursor(long offset, long seed, int historyId) {
    return HEX.toHexDigits(offset) + HEX.toHexDigits(seed * TAG_MULTIPLIER + historyId);
  }
}
