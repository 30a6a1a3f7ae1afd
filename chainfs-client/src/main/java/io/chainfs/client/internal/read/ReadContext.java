package io.chainfs.client.internal.read;

import io.chainfs.client.internal.CallTimeout;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;

/**
 * The dependencies and settings of one client's readers.
 *
 * @param callTimeout that of the application's call which waits for the work, if any
 */
record ReadContext(
    EventLoop loop,
    RpcClient rpc,
    MetadataChannel metadata,
    ReplicaSelector selector,
    ReplicaTransfers transfers,
    ReadAheadBudget readAheadBudget,
    Duration readTimeout,
    long maxReadAheadBytes,
    CallTimeout callTimeout) {
  ReadContext withCallTimeout(CallTimeout timeout) {
    return new ReadContext(
        loop,
        rpc,
        metadata,
        selector,
        transfers,
        readAheadBudget,
        readTimeout,
        maxReadAheadBytes,
        timeout);
  }

  /** Allows the call {@code stepTimeout} for a storage node, and then one metadata read. */
  void startStep(Duration stepTimeout) {
    callTimeout.extendTo(stepTimeout.plus(readTimeout));
  }
}
