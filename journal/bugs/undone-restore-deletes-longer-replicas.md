# Undoing a restore deleted the replicas that it had sealed longer

**Found by** a review of the code, and reproduced in the simulator.

**Effect.** A continuation ended a block at 1,000 bytes while its replicas held 1,500 and were still open. The restore of an older backup sealed all three at 1,500.
After the undo they counted as damaged. That alone lost nothing: the file stayed readable, and repair copied the first 1,000 bytes, also with only three running nodes.
But repair then deleted the longer replicas. If the operator returned to the other history, its block had no replica left.

**Cause.** An invalid replica of a sealed block was deleted outright, although it may be intact in the history that a restore has discarded.

**Fix.** From feature level 4, such a replica enters the quarantine if it predates the restore, until the first purge. At a lower level the state still queues the deletion,
but a leader of 0.4.0 does not send it (`ReplicaUpdateSender.omitRestoredReplicas`). Without that method, which 0.3.0 lacks, the test's four cases at level 3 fail.

**Test.** `UndoneRestoreScenarioTest` failed at its last restore before.

**Cost.** After a restore, replacing a damaged replica frees no space until the purge.
