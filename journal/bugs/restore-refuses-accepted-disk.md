# After a restore, a disk that had been accepted before was refused

- **Found by** a model tester. Since the backup, a disk was replaced and a file was deleted. `accept-directories` found no replica of that file, and the restored group waited for the node. Only `--accept-data-loss` went on, without checking any other block.
- **Cause.** `LastReplicaVerifier` checks the backup's blocks, and took the deleted ones for blocks that only the old disk holds.
- **Fix.** A journal forgets a volume only after an acceptance. If a node that the restore awaits lacks nothing that its current journal records, a block is skipped when all its holders answer that they lack it. A silent holder still causes a refusal.
- **Tests.** `RestoreSourceScenarioTest.diskThatWasReplacedAfterTheBackupIsAcceptedDespiteALaterDeletion`, and `diskThatIsMissingSinceTheRestoreIsRefused` for the guard.
