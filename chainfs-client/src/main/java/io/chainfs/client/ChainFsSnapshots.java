package io.chainfs.client;

import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListSnapshotsResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.SetSnapshotScheduleRequest;
import io.chainfs.protocol.message.SnapshotRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Manages the snapshots of directory trees. Changes need the role {@code ADMIN} and feature level
 * 5. Thread-safe.
 */
public final class ChainFsSnapshots {
  /** Creates a snapshot in each {@code interval}, and keeps the last {@code keepCount} of those. */
  public record Schedule(Duration interval, int keepCount) {}

  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'s'uuuuMMdd-HHmmss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final AsyncClient client;

  ChainFsSnapshots(AsyncClient client) {
    this.client = client;
  }

  /** Returns the current time as a name, in the format of HDFS. */
  public static String generateName() {
    return NAME_FORMAT.format(Instant.now());
  }

  /** Returns the path at which a snapshot of {@code directory} is read. */
  public static String getPath(String directory, String name) {
    return (directory + "/" + SnapshotMethods.DIRECTORY_NAME + "/").replaceAll("/+", "/") + name;
  }

  /**
   * Creates a snapshot with every byte whose flush returned before this call, and returns its path.
   * It copies no data, and writers do not wait for it.
   *
   * @throws io.chainfs.client.error.UnavailableException with {@code BLOCK_UNAVAILABLE} if the
   *     storage nodes do not confirm the length of an open file
   */
  public String create(String directory, String name) throws IOException {
    changeSnapshot(SnapshotMethods.CREATE_SNAPSHOT, directory, name);
    return getPath(directory, name);
  }

  /** Deletes a snapshot. The blocks that nothing else needs are freed in the background. */
  public void delete(String directory, String name) throws IOException {
    changeSnapshot(SnapshotMethods.DELETE_SNAPSHOT, directory, name);
  }

  /** Lists the snapshots of a directory, oldest first. */
  public List<Snapshot> list(String directory) throws IOException {
    return fetchSnapshots(directory).getSnapshotsList().stream()
        .map(
            info ->
                new Snapshot(
                    info.getName(),
                    getPath(directory, info.getName()),
                    Instant.ofEpochMilli(info.getCreationTimeMillis()),
                    info.getScheduled(),
                    info.getLength(),
                    info.getFileCount(),
                    info.getRetainedBytes()))
        .toList();
  }

  /** Returns whether a path, which need not exist, leads into the snapshots of a directory. */
  public boolean containsPath(String path) throws IOException {
    PathArguments.checkEncoding(path);
    for (String prefix = path;
        prefix.contains("/" + SnapshotMethods.DIRECTORY_NAME);
        prefix = prefix.substring(0, prefix.lastIndexOf('/'))) {
      GetUsageRequest request = GetUsageRequest.newBuilder().setPath(prefix).build();
      try {
        return LoopCalls.callCancelable(
                client, scope -> scope.call(NamespaceMethods.GET_USAGE, request))
            .getInSnapshot();
      } catch (PathNotFoundException e) {
        // The deepest existing ancestor decides.
      }
    }
    return false;
  }

  public Optional<Schedule> getSchedule(String directory) throws IOException {
    return Optional.of(fetchSnapshots(directory))
        .filter(ListSnapshotsResponse::hasSchedule)
        .map(ListSnapshotsResponse::getSchedule)
        .map(
            schedule ->
                new Schedule(
                    Duration.ofMillis(schedule.getIntervalMillis()), schedule.getKeepCount()));
  }

  /** Replaces a directory's schedule. Null removes it, and keeps the snapshots. */
  public void setSchedule(String directory, @Nullable Schedule schedule) throws IOException {
    PathArguments.checkEncoding(directory);
    SetSnapshotScheduleRequest.Builder request =
        SetSnapshotScheduleRequest.newBuilder().setPath(directory);
    if (schedule != null) {
      request
          .getScheduleBuilder()
          .setIntervalMillis(schedule.interval().toMillis())
          .setKeepCount(schedule.keepCount());
    }
    LoopCalls.callCancelable(
        client,
        scope ->
            scope.mutate(
                SnapshotMethods.SET_SNAPSHOT_SCHEDULE, call -> request.setCall(call).build()));
  }

  private ListSnapshotsResponse fetchSnapshots(String directory) throws IOException {
    PathArguments.checkEncoding(directory);
    PathRequest request = PathRequest.newBuilder().setPath(directory).build();
    return LoopCalls.callCancelable(
        client, scope -> scope.call(SnapshotMethods.LIST_SNAPSHOTS, request));
  }

  private void changeSnapshot(
      RpcMethod<SnapshotRequest, Empty> method, String directory, String name) throws IOException {
    PathArguments.checkEncoding(getPath(directory, name));
    SnapshotRequest.Builder request = SnapshotRequest.newBuilder().setPath(directory).setName(name);
    LoopCalls.callCancelable(
        client, scope -> scope.mutate(method, call -> request.setCall(call).build()));
  }
}
