# Defects that remain until an upgrade is finalized

**Found by** a review of the code: several rows of the table "Before finalization" in the upgrade guide of 0.4.0 had no test. Their fixes change how a command is applied.
Members of 0.3.0 must apply level 3 identically, so those fixes start at level 4.

| Row | Expected failure |
|---|---|
| An interrupted mutation | `RetryCacheTest.abandonedCallIsRefusedBeforeFinalization` |
| A duplicate that is over an hour late | `RetryCacheTest.expiredDuplicateWithoutAStartTimeIsRefusedBeforeFinalization` |
| `mkdir` without `-p`, and a refused resume | `UnfinalizedCommandsTest` |
| `quarantine --export` | `BlockIdOrderTest.continuationsPrecedeThePreparedBlocksBeforeFinalization` |

**Not reproduced.** Two scenarios were run on a backup that was set to level 3:

- `UndoneRestoreScenarioTest` passes, because [the leader withholds the deletion](undone-restore-deletes-longer-replicas.md).
- `DeletionScenarioTest.newLeaderFencesAWriterThatWasRenamedOutOfTheRestoredDirectory` failed before its assertion, because its restore did not find the directory in the trash. The cause was not investigated.

"Metadata on old disks" and the other rows were not tried.

**Cost.** None: only tests and documents changed.

## Fixed by never serving below level 4

**Cause.** A release served at every level that it could open, until an operator finalized.

**Fix.** [The first leader commits level 4](../feature-levels.md), so the table is gone.

**Test.** The expected failures above, and the two of `UpgradeIT`, now pass on a state that comes from an older level. `LevelMigrationTest` covers the service.
