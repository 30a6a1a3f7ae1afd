package io.chainfs.protocol;

import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.MemberStatus;

/** Calls that concern the metadata group itself. */
public final class GroupMethods {
  public static final RpcMethod<Empty, MemberStatus> GET_MEMBER_STATUS =
      new RpcMethod<>(400, "GetMemberStatus", Role.USER, Empty.parser(), MemberStatus.parser());

  private GroupMethods() {}
}
