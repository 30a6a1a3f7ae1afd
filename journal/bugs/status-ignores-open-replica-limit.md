# The status was Healthy while every node refused new replicas

- **Found by** an independent model tester. With 2,048 open logs on three nodes with a small cache, `put` failed, but the status page said Healthy and `admin status` counted three writable nodes.
- **Cause.** Heartbeats reported only free bytes, and not the limit of open replicas.
- **Fix.** `NodeLoad.open_replica_limit_reached` is set if any shard is at the limit. Such a node is listed as full, with that reason, and counts as writable neither on the status page nor in `admin status` and its gauge.
  Placement is unchanged: the node refuses, and the writer chooses another one.
- **Tests.** `AdminTest.nodeAtItsOpenReplicaLimitIsNotReportedAsWritable`, `NodeLoadsTest` and `CacheMemoryTest.openReplicasAreLimitedToThePagesOfTheCache` fail without the fix.
- **Cost.** One protocol field. The status can be Critical while blocks of other shards can still be written.

## A failed disk and a wrong clock left a node healthy

- **Found by** an independent model tester. A failed data disk had no metric or alert and did not show in `admin nodes`. A clock that was two hours off showed nowhere.
- **Fix.** The node exports both, and `NodeWarnings` adds them to its description. They are no new `NodeState`, because they can accompany any state and placement ignores them.
  The node measures its offset, as the distance of the leader's time from the interval of the heartbeat call. On the leader, a delayed heartbeat would look like an offset.
- **Tests.** The disk and clock cases of `NodeWarningScenarioTest` fail without the fix. `promtool` tests the alerts.
- **Limit.** A metadata follower's clock is compared only once it leads.

## The status page showed what it did not know

An independent model tester found these. `StatusPageTest` covers the first five, and failed without the fixes. `MonitoringIT` covers the last in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| "Find writer" denied a file that `put` was writing | It looked up the path, and a staged file has none yet | The leader lists open and staged files by path |
| "0.0/s, reported 2 s ago" before any report | Default values, and the lease's age | `OpenFileInfo.awaits_report` |
| Streams on a dead node | Its last heartbeat | An unreachable node has none |
| Repair waited for a decommissioned node | Every unreachable node counted | Only those with replicas that await `repair.delay` count |
| A raw RPC error without a leader | The search printed any error | A sentence for the three errors of an outage |
| Paused figures stayed "1 s old" | The server rendered the age | The script advances it, and dims the figures |

## The lag of a mirror read zero behind a frozen node

- **Found by** a model tester. `chainfs_sync_lag_seconds` read near zero while a log was 2.7 s behind.
- **Cause.** A log entered the lag when its bytes were found. A pending poll counted as proof that there were none, but a frozen or superseded member hides them for 3.2 s, and unreachable nodes did for 30 s.
- **Fix.** `Follower` records when it last confirmed the length: by an open replica's answer, and without growth also by a metadata read that shows the same chain. A log's lag counts from the last confirmation that its copy covers.
- **Cost.** The gauge is now an upper bound. With idle open logs it reads about 3 s, the length of their polls. Polls of 400 ms would cost 2,000 idle logs 5,000 metadata reads a second.
- **Limit.** Growth is confirmed without metadata. A superseded member's last bytes can therefore lower the gauge until the sync has copied those of the new chain.
- **Tests.** `SyncFaultsIT.lagIncludesTheSilenceOfFrozenSourceNodes` read 0.13 s after 4 s without the fix. The `lag…` cases of `FollowerTest` cover a frozen head, a new chain and a new block.
