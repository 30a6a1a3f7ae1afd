# Review of the tests that changed for 0.5.0

A model that had written none of the changes read the differences from be5656da to 14274044. Its own edits, in the last
columns, are not covered by that independence. It ran the tests that it edited, and the simulator, but not the whole suite.

Of 1,827 test methods, 106 were deleted or renamed, and 124 changed their body. The fixtures were compared as well.

## Simulator and fault test

| Change | Verdict | Action |
|---|---|---|
| A node with changed directories waits instead of exiting, and the simulated operator accepts every change | Weaker: `NoUnexplainedExits` caught a needless refusal, and nothing caught a needless wait. | Added `NoUnexplainedWaits`. Seeds 1 to 300 pass, and it fails without its exemption for damaged stores. It exempts a host for the rest of the run, which is longer than the old check did. |
| `NoUnrequestedDeletions` skips a registration without a mount | As strict: it keeps its list, and checks it once the disk is back. | |
| `Liveness` does not await an undecided file in the trash | As strict: only the new restore fault causes one, and `verifyFiles` then recovers or purges it. | |
| `SingleWriter` lets a restore revoke a lease | As strict: only after the new restore fault. | |
| `NoUnexplainedExits`, `NoServiceFromMountPoints`, `RackSpread`, `DiskFaults`, `RepairRunTest` | Stricter: fewer exemptions, more faults and invariants. The declaration of a journal alone is gone with declarations. | |
| `SimulatedCluster.restoreMetadata` starts stopped hosts for the survey | Justified: the command refuses otherwise. They fail again before the group starts. | |
| Planted bugs, coverage thresholds, the workload and the checkers of `chaos` | Unchanged. `chaos` accepts directories only for a node that it has wiped or corrupted. | |

## Weaker tests whose strict version fails

| Old test | What the strict version shows at 14274044 |
|---|---|
| `restoreWithAClockThatIsBehindAndNoWitnessReissuesNoIdentifier` | Three nodes serve a first restore, and are `--lost` in a second of the same backup. Both histories issue the same block ID, and the member reports a forked history when those nodes return. |
| `rolledBackDataDirectoryIsRefusedBeforeTheJournalChanges` | All three holders start on an older image of one disk, at the same mount. They serve without an operator, and after the current disks return, a flushed file has no valid replica in 4 of 8 cases. Three of them, with a crash 200 ms after the write, also fail at be5656da. The fourth is new: an open file that was idle for 60 s, and images of the data disks. |

Both were shown in the simulator only.

## Weaker tests whose strict version passes

| What the twin lacked | Now |
|---|---|
| A stale journal while a data directory holds the current one; an older journal with an earlier volume; two disks replaced in a running node | Three tests in `MountPointScenarioTest` |
| Replicas that a wrong restore has sealed longer, as 0.4.0 does | `UndoneRestoreScenarioTest`, with `sealedLonger` |
| A listing's limit of 20 rounds had become 40, and its deleted file was no longer empty | 20 again, and `listingIsExactWhileEachListedEmptyFileIsDeleted` |
| Three tests of `GroupOperationsTest` no longer rolled back to a file copy | They run both ways. |

## Expected failures

None of the 28 remains. 23 keep their trigger and assertion, or have a twin as strict on the new mechanism.
Those of feature level 3 now run at level 4, because no leader serves below it. Five twins require less:

| Expected failure | Its twin requires | The rest |
|---|---|---|
| `listingHasNoLengthFromAfterItsNames` | No length from before the names | A length may be newer, as the Java API documents. |
| `writeFinishesWithAJournalSlowerThanTheLongestTimeout` | The write fails and loses nothing | A documented limit |
| `distCpCopiesAGrowingLogWithItsOwnListing` | The same misnamed copy as between local paths | The twin shows that the defect is DistCp's. |
| `errorInACallbackFailsTheCallAlthoughTheHeapIsNotFull` | The call fails at its timeout | It does not fail at once. |
| `restoreOfAnOlderBackupWithoutAWitnessSkipsTheDiscardedIdentifiers` | The restore is refused without a witness | `--lost` overrides the refusal; see the first failure above. |

## Tests that now accept less availability

They still require the same bytes and final lengths.

- After a restore, an open file is unreadable while one member is silent, or while fewer than three nodes run. It was readable
  (`recoveryWithoutASealWaitsUntilASilentMemberIsGivenUp`, `restoredLogIsReadableOnceThreeNodesHoldItsCopies`).
- An unfinished copy with the highest stamp needs `recover-lease --longest`. It needed no operator (`DamagedOpenBlockScenarioTest.unfinishedCopy*`).
- A file with flushed bytes that is deleted during every attempt of a listing has a flagged lower bound.

## Other changes

| Tests | Verdict |
|---|---|
| Declaration files, evidence in heartbeats, feature levels 2 and 3, clients of 0.3.0, the gateway's spool, `PendingAppendsTest`, `RestoreFenceTest` | The mechanism is deleted. Each fault that can still occur has a twin, or the caller is refused and a test shows it. |
| `AtomicAppendIT`, the wait for every node after a restore, `PermissionsTest`, `SlowLinkReadTest`, `MembersCommandTest`, `UpgradeIT` | Stricter |
| `listingShowsNoHalfOfAConcat` | As strict: it accepts the whole state before or after the concat. |
| `QuarantineTest`, `WrongRestoreIT`, `AtomicUploadIT`, `NamespaceCommandsIT` | Justified: replicas of dead nodes, sources of restored blocks and replaced files are now kept. `UnfinalizedRepairTest` keeps the first one's old assertion. |
| The rest | As strict: new signatures, required request fields, or an acceptance in place of a declaration. |
