package io.chainfs.metadata.rpc;

import static io.chainfs.metadata.rpc.MethodPolicy.Audit.CALL;
import static io.chainfs.metadata.rpc.MethodPolicy.Audit.COMMAND;
import static io.chainfs.metadata.rpc.MethodPolicy.Audit.NONE;
import static io.chainfs.metadata.rpc.ResponseScope.Success.CONFIRMS_DELETION;
import static io.chainfs.metadata.rpc.ResponseScope.Success.COVERS_DELETED_FILE;
import static io.chainfs.metadata.rpc.ResponseScope.forSubtree;
import static io.chainfs.metadata.rpc.ResponseScope.forSubtrees;
import static io.chainfs.metadata.rpc.ResponseScope.withoutPath;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.rpc.MethodPolicy.Audit;
import io.chainfs.metadata.rpc.MethodPolicy.Server;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.AwaitRecoveryRequest;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.FindConcatTargetsRequest;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.PurgeTrashRequest;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetQuotaRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.SetSnapshotScheduleRequest;
import io.chainfs.protocol.message.SnapshotRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.TruncateRequest;
import io.chainfs.protocol.message.WatchRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The one list of the methods on a member's client port. A new method needs an entry here. */
public final class MethodPolicies {
  /** Far above two paths of maximum length. It keeps oversized requests out of the log. */
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  private static final int MAX_CONCAT_REQUEST_BYTES = 2 << 20;

  private static final ResponseScope<PurgeTrashRequest> PURGE_SCOPE =
      forSubtree((PurgeTrashRequest request) -> request.getSelection().getPath())
          .withSuccess(CONFIRMS_DELETION);

  private static final List<MethodPolicy<?>> POLICIES =
      List.of(
          declareNamespaceMethod(
              NamespaceMethods.CREATE, COMMAND, forSubtree(CreateRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.CREATE_STAGED, COMMAND, forSubtree(CreateRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.PUBLISH, COMMAND, forSubtree(PublishRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.APPEND_STAGED, COMMAND, forSubtree(AppendRequest::getPath)),
          declareNamespaceMethod(NamespaceMethods.GET_STATE_VERSION, NONE, withoutPath()),
          declareNamespaceMethod(NamespaceMethods.DISCARD, NONE, withoutPath()),
          declareNamespaceMethod(
              NamespaceMethods.APPEND,
              COMMAND,
              forSubtrees(
                  (AppendRequest request) ->
                      request.getPath().isEmpty() ? List.of() : List.of(request.getPath()))),
          declareNamespaceMethod(
              NamespaceMethods.RESUME, COMMAND, forSubtree(AppendRequest::getPath)),
          declareNamespaceMethod(NamespaceMethods.ALLOCATE_PIPELINE, NONE, withoutPath()),
          declareNamespaceMethod(NamespaceMethods.COMMIT, NONE, withoutPath()),
          declareNamespaceMethod(
              NamespaceMethods.RECOVER_LEASE, COMMAND, forSubtree(RecoverLeaseRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.AWAIT_RECOVERY,
              NONE,
              ResponseScope.<AwaitRecoveryRequest>withoutPath()
                  .withFileId(request -> request.getRecovery().getFileId())
                  .withSuccess(COVERS_DELETED_FILE)),
          declareNamespaceMethod(
              NamespaceMethods.CREATE_DIRECTORIES,
              COMMAND,
              forSubtree(CreateDirectoriesRequest::getPath).withDepth(0)),
          declareNamespaceMethod(
              NamespaceMethods.RENAME,
              COMMAND,
              forSubtrees(request -> List.of(request.getSource(), request.getDestination()))),
          declareNamespaceMethod(
              NamespaceMethods.DELETE,
              COMMAND,
              forSubtree(DeleteRequest::getPath).withSuccess(CONFIRMS_DELETION)),
          declareNamespaceMethod(
              NamespaceMethods.SET_ATTRIBUTES, COMMAND, forSubtree(SetAttributesRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.TRUNCATE, COMMAND, forSubtree(TruncateRequest::getPath)),
          new MethodPolicy<>(
              NamespaceMethods.CONCAT,
              Server.CONFIRMED_LEADER,
              COMMAND,
              MAX_CONCAT_REQUEST_BYTES,
              forSubtrees(
                  request ->
                      Stream.concat(
                              Stream.of(request.getTarget()), request.getSourcesList().stream())
                          .toList())),
          declareNamespaceMethod(
              NamespaceMethods.FIND_CONCAT_TARGETS,
              NONE,
              forSubtree(FindConcatTargetsRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.SET_QUOTA, COMMAND, forSubtree(SetQuotaRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.SET_RETENTION, COMMAND, forSubtree(SetRetentionRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.GET_USAGE, NONE, forSubtree(GetUsageRequest::getPath)),
          declareNamespaceMethod(
              NamespaceMethods.GET_STATUS,
              NONE,
              forSubtrees(
                      (PathRequest request) ->
                          List.of(request.getPath(), request.getParent().getPath()))
                  .withDepth(0)),
          declareNamespaceMethod(
              NamespaceMethods.LIST_DIRECTORY,
              NONE,
              forSubtree(ListDirectoryRequest::getPath).withDepth(1)),
          declareNamespaceMethod(
              NamespaceMethods.LOCATE_BLOCKS,
              NONE,
              forSubtree(LocateBlocksRequest::getPath).withFileId(LocateBlocksRequest::getFileId)),
          declareNamespaceMethod(
              NamespaceMethods.WATCH,
              NONE,
              forSubtree(WatchRequest::getPath).withSuccess(CONFIRMS_DELETION)),
          declareNamespaceMethod(
              NamespaceMethods.LIST_TRASH,
              NONE,
              forSubtree(TrashSelection::getPath).withSuccess(CONFIRMS_DELETION)),
          declareNamespaceMethod(
              NamespaceMethods.RESTORE_TRASH,
              COMMAND,
              forSubtrees(request -> List.of(request.getPath(), request.getDestination()))),
          declareNamespaceMethod(
              SnapshotMethods.CREATE_SNAPSHOT, COMMAND, forSubtree(SnapshotRequest::getPath)),
          declareNamespaceMethod(
              SnapshotMethods.DELETE_SNAPSHOT,
              COMMAND,
              forSubtree(SnapshotRequest::getPath).withDepth(0)),
          declareNamespaceMethod(
              SnapshotMethods.LIST_SNAPSHOTS, NONE, forSubtree(PathRequest::getPath).withDepth(0)),
          declareNamespaceMethod(
              SnapshotMethods.SET_SNAPSHOT_SCHEDULE,
              COMMAND,
              forSubtree(SetSnapshotScheduleRequest::getPath).withDepth(0)),
          declareNamespaceMethod(NamespaceMethods.PURGE_TRASH, COMMAND, PURGE_SCOPE),
          declareNamespaceMethod(NamespaceMethods.PURGE_OWN_TRASH, COMMAND, PURGE_SCOPE),
          declareNamespaceMethod(
              ObjectMethods.GET_OBJECT_STATUS, NONE, forSubtree(ObjectKeys::getPath)),
          declareNamespaceMethod(
              ObjectMethods.LIST_OBJECTS, NONE, forSubtree(ObjectKeys::getListedDirectory)),
          new MethodPolicy<>(
              ObjectMethods.CHANGE_OBJECT,
              Server.CONFIRMED_LEADER,
              COMMAND,
              MAX_CONCAT_REQUEST_BYTES,
              forSubtree((ChangeObjectRequest request) -> ObjectKeys.getPath(request.getName()))),
          declareNamespaceMethod(ObjectMethods.LIST_UPLOADS, NONE, withoutPath()),
          declareNamespaceMethod(ObjectMethods.LIST_PARTS, NONE, withoutPath()),
          declareNamespaceMethod(ObjectMethods.CREATE_ACCESS_KEY, COMMAND, withoutPath()),
          declareNamespaceMethod(ObjectMethods.DELETE_ACCESS_KEY, COMMAND, withoutPath()),
          declareNamespaceMethod(ObjectMethods.LIST_ACCESS_KEYS, NONE, withoutPath()),
          declareNamespaceMethod(ObjectMethods.GET_ACCESS_KEY, NONE, withoutPath()),
          declareNamespaceMethod(
              AdminMethods.CHECK_FILE, NONE, forSubtree(CheckFileRequest::getPath)),
          declareNamespaceMethod(
              AdminMethods.LIST_OPEN_FILES, NONE, forSubtree(ListOpenFilesRequest::getPath)),
          declareNamespaceMethod(AdminMethods.DECLARE_LOST, CALL, withoutPath()),
          declareNamespaceMethod(AdminMethods.SET_MAINTENANCE, CALL, withoutPath()),
          declareNamespaceMethod(AdminMethods.ROTATE_TOKEN_KEY, CALL, withoutPath()),
          declareNamespaceMethod(AdminMethods.LIST_QUARANTINE, NONE, withoutPath()),
          declareNamespaceMethod(AdminMethods.PURGE_QUARANTINE, CALL, withoutPath()),
          // These must not wait for a confirmed history, because they provide it, keep
          // leases alive, or show an operator why it is missing.
          declareMethod(MembershipMethods.REGISTER_NODE, Server.LEADER, NONE),
          declareMethod(MembershipMethods.CHECK_DIRECTORIES, Server.LEADER, NONE),
          declareMethod(MembershipMethods.REPLACE_DIRECTORIES, Server.LEADER, NONE),
          declareMethod(AdminMethods.ACCEPT_DIRECTORIES, Server.LEADER, CALL),
          declareMethod(MembershipMethods.HEARTBEAT, Server.LEADER, NONE),
          declareMethod(NamespaceMethods.RENEW_LEASES, Server.LEADER, NONE),
          declareMethod(
              NamespaceMethods.RECORD_VISIBLE_LENGTH, Server.LEADER, MethodPolicy.Audit.NEVER),
          declareMethod(NamespaceMethods.CONFIRM_LENGTH, Server.LEADER, MethodPolicy.Audit.NEVER),
          declareMethod(
              NamespaceMethods.GET_REPLICATED_LENGTH, Server.LEADER, MethodPolicy.Audit.NEVER),
          declareMethod(NamespaceMethods.REPORT_CORRUPT_REPLICA, Server.LEADER, NONE),
          declareMethod(AdminMethods.GET_CLUSTER_SUMMARY, Server.LEADER, NONE),
          declareMethod(AdminMethods.LIST_NODES, Server.LEADER, NONE),
          declareMethod(AdminMethods.GET_STATUS_REPORT, Server.LEADER, NONE),
          declareMethod(AdminMethods.DECOMMISSION_NODE, Server.LEADER, CALL),
          declareMethod(GroupMethods.UPGRADE, Server.LEADER, CALL),
          declareMethod(AdminMethods.RELOAD, Server.MEMBER, CALL),
          declareMethod(GroupMethods.GET_MEMBER_STATUS, Server.MEMBER, NONE),
          declareMethod(GroupMethods.REPLACE_MEMBER, Server.MEMBER, CALL),
          declareMethod(GroupMethods.CREATE_BACKUP, Server.MEMBER, CALL),
          declareMethod(GroupMethods.READ_BACKUP, Server.MEMBER, NONE),
          declareMethod(GroupMethods.RELEASE_BACKUP, Server.MEMBER, NONE),
          declareMethod(ServiceMethods.RELAY_CALL, Server.MEMBER, NONE),
          declareMethod(ServiceMethods.PROBE_NODES, Server.MEMBER, NONE),
          declareMethod(ServiceMethods.GET_FEATURE_LEVEL, Server.MEMBER, NONE),
          declareMethod(ServiceMethods.RELAY_STORAGE_CALL, Server.MEMBER, NONE));

  private static final Map<Integer, MethodPolicy<?>> POLICIES_BY_ID =
      POLICIES.stream().collect(Collectors.toMap(policy -> policy.method().id(), policy -> policy));

  private MethodPolicies() {}

  /** Returns the methods for which each leadership registers a handler. */
  public static List<RpcMethod<?, ?>> listLeaderMethods() {
    return POLICIES.stream()
        .filter(policy -> policy.server() != Server.MEMBER)
        .<RpcMethod<?, ?>>map(MethodPolicy::method)
        .toList();
  }

  @SuppressWarnings("unchecked") // Each policy has the request type of its method.
  public static <Q extends MessageLite> MethodPolicy<Q> getPolicy(RpcMethod<Q, ?> method) {
    MethodPolicy<?> policy = POLICIES_BY_ID.get(method.id() & ~RpcMethod.RELAY_FLAG);
    if (policy == null) {
      throw new IllegalArgumentException("method=" + method.name() + " has no policy");
    }
    return (MethodPolicy<Q>) policy;
  }

  /** Declares a method that reads or changes what an old copy of the log would get wrong. */
  private static <Q extends MessageLite> MethodPolicy<Q> declareNamespaceMethod(
      RpcMethod<Q, ?> method, Audit audit, ResponseScope<Q> scope) {
    return new MethodPolicy<>(method, Server.CONFIRMED_LEADER, audit, MAX_REQUEST_BYTES, scope);
  }

  /** Declares a method that names no path, and whose size only the frame limits. */
  private static <Q extends MessageLite> MethodPolicy<Q> declareMethod(
      RpcMethod<Q, ?> method, Server server, Audit audit) {
    return new MethodPolicy<>(method, server, audit, Integer.MAX_VALUE, withoutPath());
  }
}
