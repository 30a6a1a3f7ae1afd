# Before finalization, an empty purge did not end a restore

**Found by** an independent model tester. At feature level 3, `admin quarantine --purge` of an empty quarantine exited 1 and advised
finalization, which would prevent a rollback. Later deletions freed no space.

**Cause.** `finish_restore` [needs level 4](empty-purge-keeps-restore.md). Members of 0.3.0 end a restore only when a replica is purged.

**Fix.** Below level 4 the leader quarantines and purges a placeholder replica, with commands that 0.3.0 knows. Its ID is the restore floor,
which no history issues.

**Test.** `RestoreScenarioTest.purgeOfAnEmptyQuarantineEndsTheRestoreBeforeFinalization` failed before.

**Cost.** Two log entries and one deletion without an effect. One storage node must be reachable.
