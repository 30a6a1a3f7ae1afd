package io.chainfs.protocol;

import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ListSnapshotsResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.SetSnapshotScheduleRequest;
import io.chainfs.protocol.message.SnapshotRequest;

/** Calls to the metadata leader that manage snapshots. The mutations need feature level 5. */
public final class SnapshotMethods {
  /** The virtual directory that holds the snapshots of its parent. */
  public static final String DIRECTORY_NAME = ".snapshot";

  public static final RpcMethod<SnapshotRequest, Empty> CREATE_SNAPSHOT =
      new RpcMethod<>(180, "CreateSnapshot", Role.ADMIN, SnapshotRequest.parser(), Empty.parser());
  public static final RpcMethod<SnapshotRequest, Empty> DELETE_SNAPSHOT =
      new RpcMethod<>(181, "DeleteSnapshot", Role.ADMIN, SnapshotRequest.parser(), Empty.parser());
  public static final RpcMethod<PathRequest, ListSnapshotsResponse> LIST_SNAPSHOTS =
      new RpcMethod<>(
          182, "ListSnapshots", Role.USER, PathRequest.parser(), ListSnapshotsResponse.parser());
  public static final RpcMethod<SetSnapshotScheduleRequest, Empty> SET_SNAPSHOT_SCHEDULE =
      new RpcMethod<>(
          183,
          "SetSnapshotSchedule",
          Role.ADMIN,
          SetSnapshotScheduleRequest.parser(),
          Empty.parser());

  private SnapshotMethods() {}
}
