# A rebuild kept a slow target

**Found by** an independent model tester.

**Symptom.** A flush took 58 s while 120 MB were copied to a disk that wrote 2 MiB/s, although two healthy spares were idle.

**Cause.** The writer had no timeout for a copy that made any progress.

**Fix.** `ChainMonitor.findSlowCopy` blames the targets after 5 s plus the copy's size at 40 MB/s, whether the disk or the network is slow.
It applies at most three times per chain change, so a rebuild finishes if every copy is slow.

**Tests.** `SlowRebuildScenarioTest.slowTargetIsReplaced` failed without the fix. `rebuildFinishesIfEveryCopyIsSlow` covers the limit.

**Cost.** If every copy is slow, up to three are abandoned, which takes seven times the first timeout. A fourth slow target is kept.

**Lease recovery** had the same gap, also found by an independent model tester: a target that received 6 MB/s held it for 60 s. `RecoveryAttempt` applies the same timeouts per recovery and leader,
and that case takes 9 s. `slowTargetOfALeaseRecoveryIsReplaced` failed without it.

**A second slow target** was kept at first. Once copy reads had inactivity timeouts, an independent model tester saw one at 0.3 MB/s fail a write after 300 s.
The timeout now doubles with each abandoned copy, and abandoned targets stay suspects. That case takes 24 s. Both cases of `secondSlowTargetIsReplaced` failed without the fix.

**The only target** kept its copy even after the lost member had returned with its replica, so an independent model tester's write failed after 300 s. A repeated choice counted as lasting proof that no other node exists.
A lease recovery now checks for another node every 500 ms. A writer asks at least once per second with `tried_storage_ids`, which the leader declines, without a new stamp, until there is one.
Both cases of `returnedMemberReplacesTheOnlyTarget` failed without the fix. A leader of 0.3.0 never declines, so the writer abandons three copies there and keeps the fourth.
A node that has itself stalled during the chain change does not count as another node.

**A slow shared link.** The simulator found that a lease recovery took 101 s to copy 20 MiB to its only target over one FIFO link of 0.8 MB/s, which needs 26 s for them.
A trace showed that redundant responses filled the link:

1. At 1.1 s, `ReplicaCopy` hedges all eight reads, because the first 1 MiB response takes longer than the read timeout of 1 s. That queues 16 MiB.
2. At 5.8 s, `RecoveryAttempt` has abandoned the copy and restarts it on the same target, behind that queue. The first abandonment needed no alternative target.
3. Reads time out behind other connections' responses, and their hedges and retries lengthen the queue. At 66.5 s one range has no attempt left, and the copy fails.
4. A third copy starts at offset 0 and takes 34 s.

The simulated link also carries the backlog of closed connections; see the limit in [copies-collapse-on-slow-network.md](copies-collapse-on-slow-network.md). The case was not run on real processes.

The first copy is now abandoned only if another target exists or a shorter length is safe. `leaseRecoveryFinishesOverASlowSharedLink`, which allows 90 s, failed without that.
The hedges of step 1 remain. A copy to the only target that hangs is no longer restarted after 5 s, but when it fails or its call times out.
