package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import java.util.List;

/**
 * The diagnosis of a failed stream.
 *
 * @param memberIndexes the members to replace; empty if none is known to be at fault
 */
record ChainFault(List<Integer> memberIndexes, ChainFsException error) {
  /** Blames one member, and names it in the error. */
  static ChainFault blameMember(Pipeline pipeline, int memberIndex, ErrorCode code, String reason) {
    String message =
        "storage node " + pipeline.getMembers(memberIndex).getAddress() + ": " + reason;
    return new ChainFault(List.of(memberIndex), new ChainFsException(code, message));
  }

  /** Returns whether the blamed member's upstream neighbor could equally be the cause. */
  boolean isLinkFault() {
    return error.getCode() == ErrorCode.UNAVAILABLE
        && memberIndexes.size() == 1
        && memberIndexes.get(0) > 0;
  }
}
