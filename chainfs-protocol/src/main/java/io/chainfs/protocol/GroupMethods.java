package io.chainfs.protocol;

import io.chainfs.protocol.message.BackupManifest;
import io.chainfs.protocol.message.CreateBackupRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.ReadBackupRequest;
import io.chainfs.protocol.message.ReadBackupResponse;
import io.chainfs.protocol.message.ReleaseBackupRequest;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.protocol.message.UpgradeStatus;

/** Calls that concern the metadata group itself. IDs 450 to 499 are used between members. */
public final class GroupMethods {
  public static final RpcMethod<Empty, MemberStatus> GET_MEMBER_STATUS =
      new RpcMethod<>(400, "GetMemberStatus", Role.USER, Empty.parser(), MemberStatus.parser());
  public static final RpcMethod<ReplaceMemberRequest, Empty> REPLACE_MEMBER =
      new RpcMethod<>(
          401, "ReplaceMember", Role.ADMIN, ReplaceMemberRequest.parser(), Empty.parser());
  public static final RpcMethod<CreateBackupRequest, BackupManifest> CREATE_BACKUP =
      new RpcMethod<>(
          402, "CreateBackup", Role.ADMIN, CreateBackupRequest.parser(), BackupManifest.parser());
  public static final RpcMethod<ReadBackupRequest, ReadBackupResponse> READ_BACKUP =
      new RpcMethod<>(
          403, "ReadBackup", Role.ADMIN, ReadBackupRequest.parser(), ReadBackupResponse.parser());
  public static final RpcMethod<ReleaseBackupRequest, Empty> RELEASE_BACKUP =
      new RpcMethod<>(
          404, "ReleaseBackup", Role.ADMIN, ReleaseBackupRequest.parser(), Empty.parser());

  public static final RpcMethod<UpgradeRequest, UpgradeStatus> UPGRADE =
      new RpcMethod<>(410, "Upgrade", Role.ADMIN, UpgradeRequest.parser(), UpgradeStatus.parser());

  private GroupMethods() {}
}
