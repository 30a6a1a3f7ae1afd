package io.chainfs.client.internal.read;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;

/** The dependencies and settings of one client's readers. */
record ReadContext(
    EventLoop loop,
    RpcClient rpc,
    MetadataChannel metadata,
    ReplicaSelector selector,
    ReplicaTransfers transfers,
    ReadAheadBudget readAheadBudget,
    Duration readTimeout,
    long maxReadAheadBytes) {}
