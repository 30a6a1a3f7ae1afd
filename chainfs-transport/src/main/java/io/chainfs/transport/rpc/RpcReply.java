package io.chainfs.transport.rpc;

import io.netty.buffer.ByteBuf;

/** A response with raw bytes. Whoever receives the reply releases {@code attachment}. */
public record RpcReply<R>(R message, ByteBuf attachment) {}
