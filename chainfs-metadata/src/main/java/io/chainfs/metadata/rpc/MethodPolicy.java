package io.chainfs.metadata.rpc;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;

/** What the service does around the handler of one method. */
public record MethodPolicy<Q extends MessageLite>(
    RpcMethod<Q, ?> method,
    Server server,
    Audit audit,
    int maxRequestBytes,
    ResponseScope<Q> scope) {

  /** Who runs the handler. */
  public enum Server {
    /** A handler that lives as long as the member. */
    MEMBER,
    /** A handler of the current leadership. Followers redirect or relay the call. */
    LEADER,
    /** The same, but only once a storage node has shown that the leader's log is no old copy. */
    CONFIRMED_LEADER
  }

  /** How a success enters the audit log. Denials do unless it is {@link #NEVER}. */
  public enum Audit {
    /** The method checks no permission. Its {@code PERMISSION_DENIED} makes a client ask again. */
    NEVER,
    NONE,
    /** The member that the client called records it. */
    CALL,
    /** Every member records it when it applies the command. */
    COMMAND
  }

  public void checkRequestSize(Q request) throws ChainFsException {
    if (maxRequestBytes < Integer.MAX_VALUE && request.getSerializedSize() > maxRequestBytes) {
      throw new ChainFsException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s request size is %d bytes, above the limit of %d"
              .formatted(method.name(), request.getSerializedSize(), maxRequestBytes));
    }
  }
}
