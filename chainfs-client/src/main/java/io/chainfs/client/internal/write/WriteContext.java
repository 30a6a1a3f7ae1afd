package io.chainfs.client.internal.write;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.MetadataChannel;
import io.netty.buffer.ByteBufAllocator;

/**
 * What the writers of one client share on one event loop.
 *
 * @param clientId the identity by which storage nodes divide their credit
 */
record WriteContext(
    EventLoop loop,
    ByteBufAllocator allocator,
    MetadataChannel metadata,
    ChainLinkPool links,
    SuspectList suspects,
    TypicalAckWait ackWait,
    WriteBudget budget,
    WriteStatistics statistics,
    WriteSettings.Options options,
    long clientId) {}
