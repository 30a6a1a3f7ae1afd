package io.chainfs.metadata.state.command;

import com.google.protobuf.Message;
import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.SnapshotRequest;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the audit log, the prefetcher and the subtree checks need to know about a command. A new
 * command does not compile without a case here.
 *
 * @param auditName empty if the command is no user's mutation
 * @param paths the paths that the command resolves in the live tree
 */
public record CommandPolicy(
    String auditName, Message auditArguments, TreeChange treeChange, List<String> paths) {

  /** How the command can put an entry that a user may not delete at or below its paths. */
  public enum TreeChange {
    NONE,
    /** It only adds entries that its caller owns. */
    ADDS_OWN_ENTRY,
    ANY
  }

  private static final CommandPolicy WITHOUT_PATH =
      describe("", Empty.getDefaultInstance(), TreeChange.NONE);

  public static CommandPolicy of(Command command) {
    return switch (command.getOperationCase()) {
      case CREATE -> describeCreation("Create", command.getCreate().getRequest());
      case CREATE_STAGED ->
          describeCreation("CreateStaged", command.getCreateStaged().getRequest());
      case CREATE_DIRECTORIES ->
          describe(
              "CreateDirectories",
              command.getCreateDirectories(),
              TreeChange.ADDS_OWN_ENTRY,
              command.getCreateDirectories().getPath());
      case PUBLISH -> describePath("Publish", TreeChange.ANY, command.getPublish().getPath());
      case APPEND ->
          command.getAppend().hasOwnLease()
              ? WITHOUT_PATH
              : describePath("Append", TreeChange.NONE, command.getAppend().getPath());
      case APPEND_STAGED ->
          describePath("AppendStaged", TreeChange.NONE, command.getAppendStaged().getPath());
      case RESUME -> describePath("Append", TreeChange.NONE, command.getResume().getPath());
      case RENAME ->
          describe(
              "Rename",
              command.getRename(),
              TreeChange.ANY,
              command.getRename().getSource(),
              command.getRename().getDestination());
      case DELETE ->
          describe("Delete", command.getDelete(), TreeChange.NONE, command.getDelete().getPath());
      case SET_ATTRIBUTES ->
          describe(
              "SetAttributes",
              command.getSetAttributes(),
              TreeChange.ANY,
              command.getSetAttributes().getPath());
      case TRUNCATE ->
          describe(
              "Truncate", command.getTruncate(), TreeChange.NONE, command.getTruncate().getPath());
      case CONCAT ->
          new CommandPolicy(
              "Concat",
              command.getConcat(),
              TreeChange.NONE,
              Stream.concat(
                      Stream.of(command.getConcat().getTarget()),
                      command.getConcat().getSourcesList().stream())
                  .toList());
      case SET_QUOTA ->
          describe(
              "SetQuota", command.getSetQuota(), TreeChange.NONE, command.getSetQuota().getPath());
      case SET_RETENTION ->
          describe(
              "SetRetention",
              command.getSetRetention(),
              TreeChange.NONE,
              command.getSetRetention().getPath());
      case CREATE_SNAPSHOT ->
          describe(
              "CreateSnapshot",
              SnapshotRequest.newBuilder()
                  .setPath(command.getCreateSnapshot().getPath())
                  .setName(command.getCreateSnapshot().getName())
                  .build(),
              TreeChange.NONE,
              command.getCreateSnapshot().getPath());
      case DELETE_SNAPSHOT ->
          describe(
              "DeleteSnapshot",
              command.getDeleteSnapshot(),
              TreeChange.NONE,
              command.getDeleteSnapshot().getPath());
      case SET_SNAPSHOT_SCHEDULE ->
          describe(
              "SetSnapshotSchedule",
              command.getSetSnapshotSchedule(),
              TreeChange.NONE,
              command.getSetSnapshotSchedule().getPath());
      case RESTORE_TRASH ->
          describe(
              "RestoreTrash",
              command.getRestoreTrash(),
              TreeChange.ANY,
              command.getRestoreTrash().getDestination());
      case CHANGE_OBJECT -> describeObjectChange(command.getChangeObject());
      case CREATE_ACCESS_KEY ->
          describe("CreateAccessKey", command.getCreateAccessKey(), TreeChange.NONE);
      case DELETE_ACCESS_KEY ->
          describe("DeleteAccessKey", command.getDeleteAccessKey(), TreeChange.NONE);
      case START_RECOVERY ->
          command.getStartRecovery().hasPath()
              ? describePath("RecoverLease", TreeChange.NONE, command.getStartRecovery().getPath())
              : WITHOUT_PATH;
      // These write an audit record for each entry that they remove.
      case PURGE_TRASH, EXPIRE_TRASH, EXPIRE_FILES, EXPIRE_UPLOADS -> WITHOUT_PATH;
      case ALLOCATE_PIPELINE,
          COMMIT,
          COUNT_USAGE,
          DISCARD,
          RECLAIM,
          ADD_RECOVERY_TARGETS,
          FINISH_RECOVERY,
          DECLARE_LOST,
          REGISTER_NODE,
          RECORD_SEQUENCES,
          SET_DECOMMISSIONING,
          FINISH_VERIFICATION,
          RECORD_DIRECTORIES,
          REMOVE_NODE,
          INVALIDATE_REPLICAS,
          UPDATE_BLOCKS,
          UPDATE_REPLICATION,
          ACKNOWLEDGE_DELETIONS,
          ANNOUNCE_TOKEN_KEY,
          ACTIVATE_TOKEN_KEY,
          RECORD_INVENTORY,
          RELEASE_QUARANTINE,
          RECORD_LIVENESS,
          SET_MAINTENANCE,
          DROP_PENDING_PIPELINE,
          RECORD_VISIBLE_LENGTH,
          FORBID_CONTINUATION,
          FINISH_DELETION,
          FINISH_RESTORE,
          EXPIRE_EVENTS,
          SET_STANDBY,
          RECORD_REVOCATIONS,
          OPERATION_NOT_SET ->
          WITHOUT_PATH;
    };
  }

  private static CommandPolicy describeCreation(String auditName, CreateRequest request) {
    return describe(auditName, request, TreeChange.ADDS_OWN_ENTRY, request.getPath());
  }

  private static CommandPolicy describeObjectChange(ChangeObjectRequest request) {
    String path = ObjectKeys.getPath(request.getName());
    return switch (request.getChange()) {
      case PUT_OBJECT -> describePath("PutObject", TreeChange.ANY, path);
      case PUT_DIRECTORY -> describePath("PutObject", TreeChange.ADDS_OWN_ENTRY, path);
      case DELETE_OBJECT -> describePath("DeleteObject", TreeChange.NONE, path);
      case START_UPLOAD -> describePath("CreateMultipartUpload", TreeChange.NONE, path);
      case PUT_PART -> describePath("UploadPart", TreeChange.NONE, path);
      case COMPLETE_UPLOAD -> describePath("CompleteMultipartUpload", TreeChange.ANY, path);
      case ABORT_UPLOAD -> describePath("AbortMultipartUpload", TreeChange.NONE, path);
      case CHANGE_UNSPECIFIED, UNRECOGNIZED -> WITHOUT_PATH;
    };
  }

  private static CommandPolicy describePath(String auditName, TreeChange change, String path) {
    return describe(auditName, PathRequest.newBuilder().setPath(path).build(), change, path);
  }

  private static CommandPolicy describe(
      String auditName, Message auditArguments, TreeChange change, String... paths) {
    return new CommandPolicy(auditName, auditArguments, change, List.of(paths));
  }
}
