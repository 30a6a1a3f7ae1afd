# Flushes after a restore were acknowledged and lost

**Found by** an independent model tester. The restore procedure stops only the metadata members. A log that had reached
another block since the backup went on for 1,325 flushes, while readers got a shorter file and `fsck` was clean.
A review of the code added that a restore revived a rotated token key.

**Cause.** The restored state kept every boot ID, lease epoch and key, so nodes and writers could not tell that anything had
happened. A working chain needs no metadata.

**Fix.** `RestorePreparation` changes the offline store, so it needs no feature level:
- It clears every boot ID. A node's next heartbeat is refused, on which it ends its streams and registers again.
- It starts the recovery of every lease, and sets a new token key, so that no earlier pipeline can be opened again.
- It records an unfenced deletion of the root. The deletion barrier then delays every response that names a path until
  `RestoreFence` finds fewer than three hosts that may still run an old stream. A node is accounted for if it has registered
  again, if it or its host refuses the probe, or if it is silent and decommissioned or replaced. A timeout proves nothing.

**Rejected.** A new flag and command for the wait would have needed level 4, but a backup from before an upgrade has a lower
level. Unfenced deletions exist at level 3. At level 2 each new leader repeats the check while a node has not registered.

**Failed attempt.** Recoveries first ran with the usual 250 ms of grace. In `WrongRestoreIT`, which restarts the whole cluster, they replaced
the node that started last and quarantined its replicas. They now give a silent member 30 s.

**Other places where two histories meet.** Identifiers: [restore-floor.md](restore-floor.md). Deletions:
[restore-deletes-replicas.md](restore-deletes-replicas.md). Commands to nodes:
[restored-copy-commands-nodes.md](restored-copy-commands-nodes.md). A cached result of `Create` names a revoked lease,
so it cannot commit a pipeline.

**What no fix can cover.** The leader cannot probe a node that joined after the backup. It waits 1 s for such nodes' heartbeats.
If the only members of a chain that the leader knows are among the two tolerated hosts, and all three and the writer are cut off from
it, that chain runs until one of them reaches the leader. Closing this needs a lease on every node, and then flushes would depend on the metadata service.
`RestoreScenarioTest.chainOfUnreachableNodesThatAreNewerThanTheBackupAcknowledgesNoFlush` shows the gap, as an expected failure.
Compare its run with one in which the newer nodes never existed. The backup, the older nodes' disks and every message to the restored group are equal,
and that group must answer in the second run, so it answers in both. For the chain, the run equals a metadata outage of any length, during which it must
acknowledge flushes. No message connects the two sides, so neither can change its behavior. Only an operator knows both.
More confirmations do not help: in that test every node of the backup answers. Nor would it suffice if old nodes recorded each new one before it may serve, because
all nodes of the backup can be replaced one at a time, and the restored group must answer once they are decommissioned.

**Tests.** The first five of `RestoreScenarioTest`, all of which failed before. `MetadataServerTest`'s fake nodes now register
before the first listing after a restore.

**Cost.** Every writer that is open during a restore gets `LEASE_LOST`, also if the source lacks nothing. The first answer comes
at least 1 s later. With three or more silent hosts, it waits for an operator. So does [a log with a member that is down](restore-shows-fenced-bytes.md), unless a sealed member answers.
