package io.chainfs.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A remote procedure with request type {@code Q} and response type {@code R}. */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    int id, String name, Role requiredRole, Parser<Q> requestParser, Parser<R> responseParser) {}
