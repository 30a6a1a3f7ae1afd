# An idle stream timed out on a healthy cluster

Found by an independent model tester. A stream flushed 100 bytes, wrote 24 MiB and paused. After `client.write.timeout` it failed with "the write made no progress".

**Cause.** Full segments are sent without a request to sync, and members make a partial last chunk durable only on request. `BlockSequence.checkProgress` took those unacked bytes for a wait.

**Fix.** The timeout runs only while a flush, a close or a full buffer waits. `PipelineStream.isAwaitingAck`, which decides suspicions, already made that distinction.

**Test.** `WriteSessionScenarioTest.idleStreamWithUnflushedBytesDoesNotTimeOut` failed before.

**Cost.** In an outage, a stream's timeout starts only when a caller begins to wait.
