# An export right after a restore missed blocks

**Found by** a review of the code and an independent model tester. `quarantine --export` exited 0 with 250 of 1,000 blocks, and the purge then freed all.

**Cause.** Inventory comparisons fill the quarantine, and only a purge waited for them.

**Fix.** While a restore is reversible, a listing waits for the comparisons of all reachable nodes too.

**Test.** `RestoreScenarioTest.quarantineListingAfterARestoreWaitsForTheInventories` failed before.

**Also checked.** A log that was open in the backup and deleted since stays in recovery, because no replica can give its length. That is intended, and it
can be deleted: `openFileThatWasDeletedAfterTheBackupGetsNoLengthAndCanBeDeleted`.

**Cost.** In that period a listing also waits after a leader change or a node's restart, and fails at the client's timeout if the comparisons take longer.
