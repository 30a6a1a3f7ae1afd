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

## Later changes

A second model review, again by no author of the changes, read the differences from 14274044 to fedc99c1, with the first review's edits,
and three invariants since be5656da. Its own three edits are not independently checked. With them, seeds 1 to 438 pass at fedc99c1,
and seeds 439 to 2,000 pass with the fix for decommissioned nodes. It ran five scenario classes, and not the whole suite.

| Change | Verdict | Action |
|---|---|---|
| `NoDiscardedFollowerBytes` skipped a store on mount points | Weaker: the node's real disks went unchecked meanwhile. | It checks the last store that had all its disks, without an exemption. |
| `NoServiceFromMountPoints` exempts a new node at an address whose disks have moved | Justified, but too wide: a refused copy counted as a move, for the rest of the run. | The exemption lasts from the copy's successful registration until the original's next. |
| Seeds 439 and 1221 failed that invariant | The system was fixed: a decommissioned node without its mounts waits. No test was relaxed. | |
| `NoUnrequestedDeletions` skips a registration without a mount | As strict: such a node did not register before, and the list is checked after the mount. | |
| Two tests of `ReturningDiskScenarioTest` gained an operator who accepts data loss | Weaker: the acceptance is now required, but the flag is not. | They pass without the flag. |
| `SimulatedRestore` adds the clock to the floor | Justified: the command does too. With a stopped clock, 78 of 79 restore and fork scenarios pass. | |
| `RepeatedRestoreScenarioTest`, for the first failure above | As strict for block IDs, which differ with a stopped clock too. A returning node then still stops the leader. | Open; see the [limits](restore.md#limits). |
| `OldImageScenarioTest`, for the second failure above | Seven of eight cases keep their bytes. In two, the returning disks are refused, and the file is read from the images. | The eighth is an expected failure and a known issue. |
| `rollbackNeedsAnAcceptanceOnlyBesideACurrentJournal`, `UnregisteredStoreTest` | Stricter: a rolled-back data directory must wait, as in 0.4.0. | |
| `MetadataServiceTest` compares the last block ID modulo 16 | As strict: leaderships skip multiples of 16, and its six retries cannot issue 16 IDs. | |
| `StagedAppendTest` expects the floor as the truncation count after a restore | As strict: it still compares the whole status. | |
| `ClusterCommandIT` exempts `crl.pem` from owner-only modes | Justified: a revocation list is public. | |
| `OutsideProgramsIT` expects the follower to exit after a rotation | Justified: the example follows one file. The twin rotates twice, and forbids further output. | |
| `audit-rolling-upgrade` waits for its recorders, and checks each process | Stricter: both loads run before the first fault and after the last. | |
| The first review's edits | Stricter. The limit of 20 rounds equals the original. | |
| `HostResolverTest`, `SourceLengthRuleTest`, the other fixtures | As strict: new cases and signatures. | |
