package io.chainfs.client.internal.write;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What all writers of one client share.
 *
 * @param headerBuffer scratch space for one packet header
 */
record WriteContext(
    EventLoop loop,
    ByteBufAllocator allocator,
    RpcClient rpc,
    MetadataChannel metadata,
    ChainLinkPool links,
    SuspectList suspects,
    WriteBudget budget,
    ByteBuf headerBuffer,
    long windowBytes,
    Duration writeTimeout,
    Duration ackTimeout,
    Consumer<PipelineRecovery> recoveryListener) {}
