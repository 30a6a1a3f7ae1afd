package io.chainfs.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A remote procedure with request type {@code Q} and response type {@code R}. */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    int id, String name, Role requiredRole, Parser<Q> requestParser, Parser<R> responseParser) {
  /** Set in the method ID of a request that a follower relays to the leader instead of refusing. */
  public static final int RELAY_FLAG = 0x8000;

  public RpcMethod<Q, R> withRelayFlag() {
    return new RpcMethod<>(id | RELAY_FLAG, name, requiredRole, requestParser, responseParser);
  }
}
