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
Over one simulated FIFO link of 0.8 MB/s, a lease recovery did not copy 20 MiB to its only target within 90 s. The cause was not examined; see the limit in [bug-copies-collapse-on-slow-network.md](bug-copies-collapse-on-slow-network.md).
