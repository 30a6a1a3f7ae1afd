# Purging an empty quarantine did not end a restore

**Found by** an independent model tester. After a restore from the most recent member, `quarantine --purge` exited 0, but later
deletions still freed no space.

**Cause.** Only the purge of a replica ended the period in which a restore can be undone.

**Fix.** The last batch of a purge commits `finish_restore`. That command needs feature level 4, so before finalization such a purge
[purges a placeholder](purge-before-finalization.md). A purge that had to keep replicas exits 1.

**Test.** `RestoreScenarioTest.purgeOfAnEmptyQuarantineEndsTheRestore` failed before. No other command ends that period.

**Cost.** One new command.
