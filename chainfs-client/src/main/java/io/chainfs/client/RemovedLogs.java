package io.chainfs.client;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The files that have left a followed tree, until their positions may be dropped. A file in the
 * trash keeps its position, because its restore would otherwise deliver it again. Confined to the
 * loop.
 */
final class RemovedLogs {
  /** Bounds the consumer's position, and stays well below a gateway's limit for it. */
  private static final int MAX_TRASHED_FILE_COUNT = 10_000;

  /** No event reports that the trash has deleted a file. */
  private static final long TRASH_CHECK_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

  private final AsyncClient client;
  private final Set<FollowedLog> unchecked = new LinkedHashSet<>();

  /** Each file's trash ID, if it was in the trash at {@link #checkCursor} or earlier. */
  private final Map<FollowedLog, OptionalLong> checked = new LinkedHashMap<>();

  /** With their trash IDs, which give the order of deletion also after a restart. */
  private final Map<FollowedLog, Long> trashed = new LinkedHashMap<>();

  private String checkCursor = "";
  private long lastCheckNanos;

  RemovedLogs(AsyncClient client) {
    this.client = client;
    lastCheckNanos = client.getEventLoop().nanoTime();
  }

  void addLog(FollowedLog log) {
    checked.remove(log);
    trashed.remove(log);
    unchecked.add(log);
  }

  /** Cursors from before a restore of the metadata do not compare with the new ones. */
  void clearChecks() {
    unchecked.addAll(checked.keySet());
    checked.clear();
    checkCursor = "";
  }

  /** A file that was not in the trash may have been restored by an event after {@code cursor}. */
  boolean needsEventsAfter(String cursor) {
    return cursor.compareTo(checkCursor) < 0;
  }

  boolean isCheckDue() {
    long nowNanos = client.getEventLoop().nanoTime();
    if (nowNanos - lastCheckNanos > TRASH_CHECK_INTERVAL_NANOS) {
      lastCheckNanos = nowNanos;
      trashed.keySet().removeIf(log -> !log.isRemoved());
      unchecked.addAll(trashed.keySet());
    }
    return !unchecked.isEmpty();
  }

  /** Asks for one page of files whether they are in the trash. */
  CompletableFuture<Void> checkTrash() {
    List<FollowedLog> logs = unchecked.stream().limit(Limits.MAX_TRASH_QUERY_FILES).toList();
    WatchRequest.Builder request = WatchRequest.newBuilder();
    logs.forEach(log -> request.addTrashQueryFileIds(log.getFileId()));
    return client.pollEvents(request.build()).thenAccept(response -> applyCheck(logs, response));
  }

  /** Call this once the consumer has {@code cursor}, and the tree's listings are complete. */
  void confirmRemovals(String cursor) {
    if (needsEventsAfter(cursor)) {
      return;
    }
    checked.forEach(
        (log, trashId) -> {
          if (trashId.isPresent() && log.isRemoved()) {
            trashed.put(log, trashId.getAsLong());
            log.confirmTrash();
          } else {
            trashed.remove(log);
            log.confirmRemoval();
          }
        });
    checked.clear();
    if (trashed.size() > MAX_TRASHED_FILE_COUNT) {
      trashed.keySet().removeIf(log -> !log.isRemoved());
      List<FollowedLog> logs = new ArrayList<>(trashed.keySet());
      logs.sort(Comparator.comparing(log -> requireNonNull(trashed.get(log))));
      for (FollowedLog log : logs.subList(0, Math.max(0, logs.size() - MAX_TRASHED_FILE_COUNT))) {
        trashed.remove(log);
        log.confirmRemoval();
      }
    }
  }

  private void applyCheck(List<FollowedLog> logs, WatchResponse response) {
    Set<Long> trashedIds = Set.copyOf(response.getTrashedFileIdsList());
    for (FollowedLog log : logs) {
      unchecked.remove(log);
      checked.put(
          log,
          trashedIds.contains(log.getFileId())
              ? OptionalLong.of(response.getTrashIdsByFileIdOrDefault(log.getFileId(), 0))
              : OptionalLong.empty());
    }
    checkCursor = response.getCursor();
  }
}
