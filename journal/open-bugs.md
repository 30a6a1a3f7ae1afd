# Open bugs and leads

The README's known issues list what users can meet. This page has the causes of those without a test, and what model testers only suspected.

## Shown, without a test

| Bug | Cause |
|---|---|
| After a restore, a node that was accepted with a new data disk no longer counts as a lost host | [Its registration](bugs/acceptances-after-restore.md) looks like that of a disk that the discarded history replaced. |
| Before Linux 6.18, a mount evicts no directory nodes | The kernel cannot drop only unused entries. |
| Before the finalization, several fixes are partial | A destroyed journal batch costs all open replicas of its node. A mount truncates in two mutations, S3 deletes open logs permanently, a connector's deletion is decided just before its commit, and a deletion can revive a revoked handle. Without a trash, connectors delete open files. A sync and `tail -F` miss that a public directory has become private, and an upload recreates such a directory as public. |

The fixes of the [first probes](first-probes.md#what-stands-in-the-way) and of the [placement's hot spots](bugs/failed-link-concentrates-logs.md) have not run on 400 machines.

The stalls that only the record of 0.5.0 admits are unexamined, apart from [an idle directory that stayed slow](bugs/background-starvation.md).
`TCP_USER_TIMEOUT` stays unset. The stall of 22 s that suggested it was behind a proxy, whose kernel acknowledges the segments, and chain links and calls have shorter timeouts of their own.

## Leads

- Once, on saturated cores, a group had no leader for 60 s after a move of a member and a kill of all. Ten repetitions recovered, and the logs were not kept.
- Once, a flush took 30 s during rolling kills on overloaded cores.
- Hung reads on one disk mark the whole node as hung. A lease recovery may wait for replicas on a disk that was replaced without a restart.
- A copy out of a private bucket gets no access limit. As with `cp`, only the file's own mode counts.
- `cp -p` of an open log keeps an old time, so retention may expire the copy at once. Exchanging two directories may make a mount return the wrong file.
- `RestoreGate.checkDecommission` may miss the same lost hosts as the [acceptances](bugs/acceptances-after-restore.md) did.
- A damaged record header hides the earlier records of its extent, up to 256 KiB. With one node down, `fsck` once listed two corrupt replicas 20 s after a verification began.
- A freeze during a stall, without a standby, may still take 1 s. The election backoff can reach 72 s with nine members. A leader change restarts a snapshot transfer.
- Ratis has logged an `IllegalStateException` at two step-downs, without a visible effect. One starved run with slow syncs reached term 11.
- A `decommission --wait` in a mixed cluster once stayed at one replica for 100 s, probably under a leader of 0.5.0.
- `FileDeletionQueue` has no bound of its own, and nobody has measured its backlog. A `concat` or an atomic append can still make a snapshot retain blocks that it never contained.
- A client that cannot store its revocations accepts a revoked server after a restart with an older list. The metric of missing blocks omits snapshots. Downtime of the whole group delays the expiry of files with explicit times.
- `OverloadScenarioTest.greedyClientGetsTheSpareCapacityAndKeepsQueuesShort` is near its limit: one more byte per journal outline gave 14.4 ms against 13.7.
- Two processes that share a TLS directory merge their stored revocations without a lock, so one can drop the other's. A restore advances the retention clock to the upper median, which is wrong if half of the clocks are fast.
