# A restore lost bytes that were older than its backup

**Found by** an independent model tester. After a rolling restart, a restore lost 6 of 6 open logs, whose replicas lay in the
quarantine. A closed file whose nodes had been retired never took its replicas back, and they expired.

**Cause.** Only sealed blocks adopted. Adoption and expiry counted the records of replicas on dead nodes, and a purge checked nothing.

**Fix.** All of it is in the leader and uses existing commands, because the backup before an upgrade has the old feature level.
- *Open blocks.* Once every member of a restored block has proved its loss or is declared lost, lease recovery fences the longest
  quarantined replicas at or above the block's stamp, and copies them to three new replicas. A rebuilt member has its stamp before its
  bytes, so a stamp proves no length. `QuarantineSearch` therefore needs the inventory of every node that an operator has not given up.
- *Sealed blocks.* `ReplicaAdopter` ignores holders that are dead, or unreachable and unverified, and records their replicas as absent first.
- *Expiry and purge.* `PurgeCheck` releases a replica of an existing block only after three hosts have confirmed theirs.
  After a restore a purge also waits for the comparisons. Before, it could pass the 1% check with a quarantine that was still filling.

**Rejected.** Trusting a sealed or certain quarantined replica at once. After an undo it may come from the wrong history, which
can have recovered the block from a stale member.

**Late deletions.** An adopted replica keeps its ID. The adopter now drains the node's deletion queue, makes the node witness the
current index, so that it refuses older requests, and lists the replica again. One test covers a replica that is gone by then. `delayedDeletionIsRefusedOnceItsReplicaIsAdopted`
builds a deletion with the authority of just before the adoption, and failed without the witness step.
The backup's own queue is in [restore-deletes-replicas.md](restore-deletes-replicas.md).

**Leads that need no fix.** A lagging snapshot can make `InventoryComparison` propose a new replica as unknown, but
`recordInventory` skips referenced replicas when it is applied. A relay can repeat a purge, which has no call ID; the repetition passes the same
checks, and no relay survives a restore.

**Tests.** In `RestoreScenarioTest`: `openBlockThatWasRebuilt…`, `recoveryFromTheQuarantine…`, `blockOfRetiredNodes…`, `purgeRightAfterARestore…` and
`nodeIsNotDecommissioned…`. In `QuarantineTest`: `neitherPurgeNorExpiry…` and `blockWhoseHoldersAreDead…`. All failed before.

**Cost.** Such a log is unreadable until all inventories are compared, and a node that is down delays it until it returns or is decommissioned.
