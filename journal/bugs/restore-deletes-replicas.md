# A restored group deleted replicas that the other history needed

**Found by** independent model testers, apart from the last two rows, which come from a review of the code. In each case the right
metadata could not bring the file back.

| Path | Cause | Fix | Test in `RestoreScenarioTest` |
|---|---|---|---|
| Deleting a file that was open in the backup | `DeletedBlockFencer` fenced by deleting | It raises the stamp of a restored block's replicas | `openFileThatWasDeleted…` |
| Deleting a file whose replicas had moved | `BlockTable.releaseReplica` tested the replica's ID | It tests the block's ID, from level 4 on | `fileThatWasMovedAndDeleted…` |
| The same before finalization | | The leader sends no deletion of an original replica, so it is quarantined | `movedAndDeletedFileAlsoReturns…` |
| A copy that ran during the backup and finished later | Repair abandoned the target, which could be the last replica | The restore drops copy targets without a deletion | `copyThatWasRunning…` |
| Recovering a block that an earlier wrong restore had sealed on a stale member | A sealed member outranked longer open ones, which were then truncated | A restored block takes its longest answer, and a shorter sealed member is replaced | `sealOfAnEarlierWrongRestore…` |
| The backup's deletion queues | They may name a replica that was adopted later | The restore empties them | `deletionsThatTheBackupHadQueued…` |
| The backup's own quarantine | It could expire at once | A restore restarts the retention | `restoreRestartsTheRetention…` |

Each test failed before its fix.

**Also checked.** Excess and invalid replicas are deleted only beside three confirmed ones, which the other history adopts. Dropped
members and blocks of a restored open file were quarantined already. Truncation changes no replica of a block that stays. Lease recovery could
choose a shorter length in a partition and so truncate a replica; for a restored block it now takes only the longest.

**Cost.** Before finalization, moving a replica frees no space until the quarantine is purged.

## The documented restore purged flushed bytes

A model tester followed the procedure, and its last step deleted the only copy of a log's end. The purge asked for a confirmation only above 1% of the
cluster, and the replicas would have expired anyway. Now every purge in a restored cluster needs the count, and nothing expires before the first.
`RestoreScenarioTest.purgeOfATinyQuarantineAfterARestoreNeedsAConfirmation` and `quarantineDoesNotExpireBeforeTheFirstPurge` failed before.
[restore.md](../restore.md) has the design that replaced the other fixes for open blocks.
