# Recovery copies never finished on a slow network

**Found by** an independent model tester. At 11 MB/s per node, 13 of 15 logs did not flush within 300 s after a node's death. The nodes sent 8,603 MB to copy 120 MB.

**Cause.** A shard requests 32 MiB at once. Each read timed out 1 s, then 5 s, after its request, and was hedged after 100 ms, although its response was only queued.
Retries queued behind the discarded responses.

**Fix.** A read's timeout restarts with each response ahead of it on its connection (`RpcClient.callWithInactivityTimeout`). For a large recovery copy it is 5 s, and grows with
the connection's response interval and timeouts (`ResponseTiming`) to at most 20 s. A hedge needs a source that is much slower than the others, and no source is asked twice while a read of the range is pending.

**Test.** All cases of `SlowNetworkCopyScenarioTest` failed without the fix. The tester's case takes 4.3 s and sends 120 MB.

**Failed attempt.** With an inactivity timeout of 1 s, a source whose responses queued behind the other source's still timed out.

**Limit.** A simulated link of 1 MB/s or less with one unbounded FIFO queue for all connections, which also carries the backlog of closed ones, still exceeded three times the ideal duration. The test gives each source an equal share.

**Cost.** A large copy whose sources are all silent fails later. Not measured.
