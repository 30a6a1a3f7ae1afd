# Metadata on an old disk kept running and issued IDs again

Independent model testers found it. A sole member on an old image started before the storage nodes, and its log passed the index that they had
witnessed. New files then read as other files' bytes, with valid checksums. Under a supervisor it got there alone, because each refused start appended an entry.

## Cause

Every check compared only log indexes. Ratis elected a sole member during its witness check. A stream skips bytes that its replica already has.

## Fix

- From feature level 4, each leadership writes a random history ID into its entries, and the state keeps the last index of every past ID.
  Nodes witness the ID with the index. A leader that has another ID at that index stops, at a registration or heartbeat, or before it serves
  if a node answered at its start. Indexes up to the floor of a restore are exempt.
- A node deletes only for the witnessed history or its direct successor. Any other leader must first accept its heartbeat.
- At any level, no election starts before the witness check has passed, an election's own entries do not count toward the witnessed index,
  and a block's first pipeline refuses a replica that has bytes.

The ID travels in the upper half of the witnessed term, so the nodes' journal format is unchanged. Terms alone were rejected because they repeat after
a rollback, and state digests because members keep only the recent ones.

## Other places

`WitnessCheck`, `MembershipService.checkWitness`, `RatisLog.reportWitnessedIndex` and `AccessControl.checkHistory` had the mistake.
`VoteFloor` still compares index and term, but the member that it elects is checked before it serves.

## Tests

These failed before: `GroupOperationsTest.memberOnAnOldDiskStopsAlthoughItsLogHasPassedTheWitnessedIndex`,
`MemberRestartTest.soleMemberAppendsNothingWhileItWaitsForAWitness`, and both tests of `ForkedHistoryScenarioTest`.

## Cost and limits

Each log entry has up to 7 more bytes, and each leadership one row. After two elections between two heartbeats, a node's deletions wait for the next one.

## A group that reached no node

Such a group served its old namespace until the first node called. `HistoryCheck` now holds namespace calls until a node that the log knows has shown
its witnessed entry, once per process. `GroupOperationsTest.groupOnOldCopiesThatReachesNoStorageNodeServesNoOldNamespace` failed before.

A member's first leadership costs one round trip to a node, and serves no namespace while all nodes are down. `--restore` is the way out.

An independent model tester found that `admin backup` still saved the old namespace, because only clients' methods waited. Backups, file checks,
`declare-lost`, and the calls for open files and the quarantine now wait too, so they fail while no node is running after a member's start. Status and node listings still answer.
An empty node could also register, and it confirmed the old copy after the next restart. A node that the log does not know now registers only after the confirmation.
`unconfirmedGroupServesStatusButNoBackupOrNamespaceAdminCall` and `emptyNodeRegistersOnlyAfterAKnownNodeHasConfirmedTheLog` failed before.

## Gaps of the confirmation

Each test failed before its fix. The first three are in `GroupOperationsTest`, the others in `RestoreScenarioTest`.

| Found by | Effect | Fix | Test |
|---|---|---|---|
| A review of the code | An unconfirmed leader reported the leases that it did not know as lost, which ends live writers. | That answer waits. Known leases are still renewed. | `leaseIsReportedAsLostOnlyAfterANodeHasConfirmedTheLog` |
| A review of the code | A copy from between `--restore` and the first registration served without a confirmation. | A restored log needs one too, from any node of the cluster. | `groupOnCopiesFromBetweenARestoreAndItsFirstStartServesNoOldNamespace` |
| An independent model tester | `decommission --wait` approved a node that was empty only in the old copy. | Decommissions, maintenance and key rotation wait. | `unconfirmedGroupServesStatusButNoBackupOrNamespaceAdminCall` |
| An independent model tester | A node with a replaced journal confirmed an old copy with the outdated index of its volume marker. | It confirms only a restored log, and registers only after a confirmation. | `nodeWithoutItsJournalConfirmsOnlyARestoredLog` |
| An independent model tester | After a restore, only nodes that had registered before the election could confirm, so a healthy cluster served nothing. | Every known node can. | `nodesThatRegisterAfterTheElectionConfirmTheRestoredLog` |
| A review of the code | A node of 0.3.0 does not report its lost journal to the leader's query, so it still confirmed an old copy. | An answer without that field confirms only a restored log. | `nodeOfThePreviousReleaseWithoutItsJournalConfirmsNoOldLog` |

The second gap had been judged unfixable, because such a copy equals a restore with all nodes gone, which must serve. But `admin decommission` already
is the input that tells them apart. So a restored log accepts that command without a confirmation, and serves once it covers every node.

**Cost.** A restored group serves no namespace until one node runs, or all are decommissioned. If every node has lost its journal and the leader has restarted, the cluster needs a restore.
If all nodes run 0.3.0, a member's first leadership waits for the first heartbeat or registration instead of one round trip.

## A node that has been down since the copy

Such a node confirmed the copy, which then served the old namespace until another node called.

**Wrong guess.** This was judged impossible, by the argument under [Limits](#limits). It assumes that a copy equals its original, which is false for `cp`, `rsync` and `tar`: none can set a change time.

**Fix.** `CopyMarker` records the change time of the lock file. A log from a copy needs the answer of every node that is not decommissioned. Up to two silent hosts can be decommissioned meanwhile.
Release 0.4.0 ignores the new file and the new field of the Raft messages.

The first design had three counter-examples, found by reasoning:

| Design | Counter-example | Instead |
|---|---|---|
| Compare the time of one file that never changes | `rsync -a` onto the existing directory skips that file. | `acknowledged` must also have equal change and modification times, as the member's own writes leave it. |
| Only the leader's own directory counts | A copy elects an original that has been down since. | Each vote says whether it comes from a copy. The winner is a copy unless a majority of originals voted for it, and it waits one timeout for those. |
| A new, empty member is an original | Empty members replace the copies, and inherit their log. | A follower adopts its leader's state. It stops being a copy only once it has caught up. |

Doing the check before the member joins Raft would need none of these messages. It was rejected because the group would have no leader, so no `admin decommission`, no node at a new address and no error for clients.

**Tests.** `groupOnOldCopiesThatReachesOnlyAStaleStorageNodeServesNoOldNamespace` was an expected failure. `CopiedDirectoryTest` and `CopyMarkerTest` cover the counter-examples.

In a run on real processes with copies by `tar`, the client's error named only the timeout of its last attempt, which ends while the leader holds the call.
`MetadataChannel` now adds the last refusal, and `timeoutNamesTheRefusalThatTheLastAttemptDidNotAwait` failed without that.

**Cost.** `chown -R` and `chmod -R` also change the times, so the next start of a whole group needs all nodes once. Each start has two more syncs.

## A restore mixed two forks

An independent model tester let a member on a disk snapshot store a file on stale nodes, and then restored the current directory, as the manual says. A log got that other file's bytes.
Both forks had issued one block ID, and both the search for sources and the adoption of sealed replicas identify content by that ID.

| Option | Result |
|---|---|
| Distrust a node whose witnessed entry conflicts with the source | Rejected. A node that is ahead of the source, with an unknown history ID, may be on a longer fork or on the source's own continuation. A lost node that returns is not surveyed at all. |
| Never issue the ID twice | Chosen. Every fork starts with a leadership, which from level 5 skips 16 block IDs per unit of its random history ID, up to 2^35. |

Forks that issue n IDs overlap with a probability of about n / 2^35. Block IDs have their own restore floor, so that the skips do not outweigh the clock in the floor of the log index.
`ForkedHistoryScenarioTest.restoreAfterAForkTakesNoReplicaOfTheForkForItsOwn` failed before.

The reproduction also showed a fork that went undetected. Nodes stored the witnessed entry at intervals, so a crash could erase a whole leadership.
They now store each new history ID at once. `nodeRecordsEachLeadershipWithoutDelay` failed before.

The skip does not cover a fork from before the finalization, nor a block that was already open in the snapshot, whose stale member the fork may seal.

## Limits

These remain undetected. No documented procedure puts an old directory in place: the manual gives it to `--restore`, which asks every node.

- A disk snapshot, or an original that was set aside, of a majority, while only stale nodes run. The same holds for a copy that keeps no times, of a directory that only 0.4.0 has opened,
  and for `rsync --checksum` without `--times`. This equals a majority of disks that lose synced writes, which Raft does not tolerate.
- Mutations that no running node of the copy has witnessed: those of the last heartbeat interval, and all of them if the copy knows none of today's nodes.
  Every machine that the copy can ask then has the same bytes as in a run without those mutations, and that run must serve.

The argument for the first case follows, with "copy" meaning an exact one.

Take three nodes. In run 1, node A stops, the members' directories are copied, and a `mkdir` is acknowledged while B and C run. Then B and C stop, and A and the copies start.
In run 2, the members stop at the time of the copy, B and C are lost, and A and the members start. The running machines have equal disks and get equal messages.
Run 2 must serve, because data survives the loss of two machines (`ClusterRestartIT.openFilesSurviveRestartWithoutTwoStorageNodes`). So run 1 serves too.

In general, let W of N nodes record an entry before it is acknowledged, and R confirm a start. Detection needs R + W > N. Starting with two machines lost needs
R <= N - 2, so W >= 3. Today W is 0, because nodes learn entries from heartbeats, and then not even R = N is a proof. With W = 3, each mutation would wait for
syncs on three storage nodes, and no member could start serving while any three of 400 nodes are down. A larger R alone makes the trigger rarer but does not remove it,
and blocks ordinary starts, so it was rejected.

Refusing only the nodes that the log records as down does not help either: A can stop between the copy and the `mkdir`. Nor does a wait for more nodes, because run 2 must end it.
