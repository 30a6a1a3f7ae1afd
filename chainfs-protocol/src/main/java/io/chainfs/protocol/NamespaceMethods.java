package io.chainfs.protocol;

import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.AwaitRecoveryRequest;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.ConcatRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.FindConcatTargetsRequest;
import io.chainfs.protocol.message.FindConcatTargetsResponse;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListTrashResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.PurgeTrashRequest;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RecoverLeaseResponse;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.RenewLeasesResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReportCorruptReplicaRequest;
import io.chainfs.protocol.message.RestoreTrashRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetQuotaRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.StateVersion;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.TruncateRequest;
import io.chainfs.protocol.message.UsageInfo;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;

/** Calls from clients to the metadata leader. */
public final class NamespaceMethods {
  public static final RpcMethod<CreateRequest, OpenWriterResponse> CREATE =
      new RpcMethod<>(
          100, "Create", Role.USER, CreateRequest.parser(), OpenWriterResponse.parser());

  /** Creates a file that has no name until {@link #PUBLISH}. */
  public static final RpcMethod<CreateRequest, OpenWriterResponse> CREATE_STAGED =
      new RpcMethod<>(
          140, "CreateStaged", Role.USER, CreateRequest.parser(), OpenWriterResponse.parser());

  /**
   * Creates a staged file that {@link #PUBLISH} moves to the end of a closed file. That file
   * accepts no other writer meanwhile. Needs feature level 5.
   */
  public static final RpcMethod<AppendRequest, OpenWriterResponse> APPEND_STAGED =
      new RpcMethod<>(
          145, "AppendStaged", Role.USER, AppendRequest.parser(), OpenWriterResponse.parser());

  public static final RpcMethod<Empty, StateVersion> GET_STATE_VERSION =
      new RpcMethod<>(146, "GetStateVersion", Role.USER, Empty.parser(), StateVersion.parser());

  public static final RpcMethod<PublishRequest, Empty> PUBLISH =
      new RpcMethod<>(141, "Publish", Role.USER, PublishRequest.parser(), Empty.parser());
  public static final RpcMethod<DiscardRequest, Empty> DISCARD =
      new RpcMethod<>(142, "Discard", Role.USER, DiscardRequest.parser(), Empty.parser());
  public static final RpcMethod<AppendRequest, OpenWriterResponse> APPEND =
      new RpcMethod<>(
          101, "Append", Role.USER, AppendRequest.parser(), OpenWriterResponse.parser());

  /**
   * An append that fails with {@code LEASE_LOST} unless {@code writer_id} names the file's last
   * writer, and only its own resumes have recovered the lease.
   */
  public static final RpcMethod<AppendRequest, OpenWriterResponse> RESUME =
      new RpcMethod<>(
          143, "Resume", Role.USER, AppendRequest.parser(), OpenWriterResponse.parser());

  public static final RpcMethod<AllocatePipelineRequest, Pipeline> ALLOCATE_PIPELINE =
      new RpcMethod<>(
          102, "AllocatePipeline", Role.USER, AllocatePipelineRequest.parser(), Pipeline.parser());
  public static final RpcMethod<CommitRequest, Empty> COMMIT =
      new RpcMethod<>(103, "Commit", Role.USER, CommitRequest.parser(), Empty.parser());
  public static final RpcMethod<RenewLeasesRequest, RenewLeasesResponse> RENEW_LEASES =
      new RpcMethod<>(
          104, "RenewLeases", Role.USER, RenewLeasesRequest.parser(), RenewLeasesResponse.parser());
  public static final RpcMethod<RecoverLeaseRequest, RecoverLeaseResponse> RECOVER_LEASE =
      new RpcMethod<>(
          105,
          "RecoverLease",
          Role.USER,
          RecoverLeaseRequest.parser(),
          RecoverLeaseResponse.parser());
  public static final RpcMethod<AwaitRecoveryRequest, RecoverLeaseResponse> AWAIT_RECOVERY =
      new RpcMethod<>(
          106,
          "AwaitRecovery",
          Role.USER,
          AwaitRecoveryRequest.parser(),
          RecoverLeaseResponse.parser());
  public static final RpcMethod<CreateDirectoriesRequest, Empty> CREATE_DIRECTORIES =
      new RpcMethod<>(
          107, "CreateDirectories", Role.USER, CreateDirectoriesRequest.parser(), Empty.parser());
  public static final RpcMethod<RenameRequest, Empty> RENAME =
      new RpcMethod<>(108, "Rename", Role.USER, RenameRequest.parser(), Empty.parser());
  public static final RpcMethod<DeleteRequest, Empty> DELETE =
      new RpcMethod<>(109, "Delete", Role.USER, DeleteRequest.parser(), Empty.parser());
  public static final RpcMethod<SetAttributesRequest, Empty> SET_ATTRIBUTES =
      new RpcMethod<>(
          110, "SetAttributes", Role.USER, SetAttributesRequest.parser(), Empty.parser());
  public static final RpcMethod<TruncateRequest, Empty> TRUNCATE =
      new RpcMethod<>(120, "Truncate", Role.USER, TruncateRequest.parser(), Empty.parser());
  public static final RpcMethod<ConcatRequest, Empty> CONCAT =
      new RpcMethod<>(121, "Concat", Role.USER, ConcatRequest.parser(), Empty.parser());

  /** Knows the concats since feature level 6. */
  public static final RpcMethod<FindConcatTargetsRequest, FindConcatTargetsResponse>
      FIND_CONCAT_TARGETS =
          new RpcMethod<>(
              128,
              "FindConcatTargets",
              Role.USER,
              FindConcatTargetsRequest.parser(),
              FindConcatTargetsResponse.parser());

  public static final RpcMethod<GetUsageRequest, UsageInfo> GET_USAGE =
      new RpcMethod<>(122, "GetUsage", Role.USER, GetUsageRequest.parser(), UsageInfo.parser());
  public static final RpcMethod<SetQuotaRequest, Empty> SET_QUOTA =
      new RpcMethod<>(123, "SetQuota", Role.ADMIN, SetQuotaRequest.parser(), Empty.parser());
  public static final RpcMethod<SetRetentionRequest, Empty> SET_RETENTION =
      new RpcMethod<>(
          124, "SetRetention", Role.ADMIN, SetRetentionRequest.parser(), Empty.parser());
  public static final RpcMethod<TrashSelection, ListTrashResponse> LIST_TRASH =
      new RpcMethod<>(
          125, "ListTrash", Role.USER, TrashSelection.parser(), ListTrashResponse.parser());
  public static final RpcMethod<RestoreTrashRequest, Empty> RESTORE_TRASH =
      new RpcMethod<>(126, "RestoreTrash", Role.USER, RestoreTrashRequest.parser(), Empty.parser());
  public static final RpcMethod<PurgeTrashRequest, PurgeTrashResponse> PURGE_TRASH =
      new RpcMethod<>(
          127, "PurgeTrash", Role.USER, PurgeTrashRequest.parser(), PurgeTrashResponse.parser());

  /** Omits other users' entries even for an administrator. */
  public static final RpcMethod<PurgeTrashRequest, PurgeTrashResponse> PURGE_OWN_TRASH =
      new RpcMethod<>(
          144, "PurgeOwnTrash", Role.USER, PurgeTrashRequest.parser(), PurgeTrashResponse.parser());

  public static final RpcMethod<PathRequest, FileInfo> GET_STATUS =
      new RpcMethod<>(111, "GetStatus", Role.USER, PathRequest.parser(), FileInfo.parser());
  public static final RpcMethod<ListDirectoryRequest, ListDirectoryResponse> LIST_DIRECTORY =
      new RpcMethod<>(
          112,
          "ListDirectory",
          Role.USER,
          ListDirectoryRequest.parser(),
          ListDirectoryResponse.parser());
  public static final RpcMethod<LocateBlocksRequest, LocateBlocksResponse> LOCATE_BLOCKS =
      new RpcMethod<>(
          113,
          "LocateBlocks",
          Role.USER,
          LocateBlocksRequest.parser(),
          LocateBlocksResponse.parser());
  public static final RpcMethod<ReportCorruptReplicaRequest, Empty> REPORT_CORRUPT_REPLICA =
      new RpcMethod<>(
          114,
          "ReportCorruptReplica",
          Role.USER,
          ReportCorruptReplicaRequest.parser(),
          Empty.parser());

  public static final RpcMethod<RecordVisibleLengthRequest, Empty> RECORD_VISIBLE_LENGTH =
      new RpcMethod<>(
          160,
          "RecordVisibleLength",
          Role.USER,
          RecordVisibleLengthRequest.parser(),
          Empty.parser());

  /**
   * Like {@link #RECORD_VISIBLE_LENGTH} for an uncertain member's answer, which the leader first
   * checks against the other members. Fails with {@code BLOCK_UNAVAILABLE} while one is awaited.
   */
  public static final RpcMethod<RecordVisibleLengthRequest, Empty> CONFIRM_LENGTH =
      new RpcMethod<>(
          165, "ConfirmLength", Role.USER, RecordVisibleLengthRequest.parser(), Empty.parser());

  /**
   * Returns the prefix of a member's signed answer that the leader can prove to be on three
   * machines, possibly 0. Changes nothing. A leader of release 0.5.0 lacks this method.
   */
  public static final RpcMethod<RecordVisibleLengthRequest, ReplicaLength> GET_REPLICATED_LENGTH =
      new RpcMethod<>(
          166,
          "GetReplicatedLength",
          Role.USER,
          RecordVisibleLengthRequest.parser(),
          ReplicaLength.parser());

  /** A long poll for the events after a cursor. Needs feature level 5. */
  public static final RpcMethod<WatchRequest, WatchResponse> WATCH =
      new RpcMethod<>(170, "Watch", Role.USER, WatchRequest.parser(), WatchResponse.parser());

  private NamespaceMethods() {}
}
