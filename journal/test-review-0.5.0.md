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

## Standbys, and the removal of continuations

A third model review, by no author of the changes, read the differences of existing tests, checkers and faults from e98c2330 to 294bed1d.
Its own edits (b3c55c3d) are not independently checked. With them, the four edited scenario classes, the two new seeded planted bugs
and the 286 seeds up to 2,000 that can restore pass. It did not run the whole suite, or all of `PlantedBugTest`. All times below are simulated, from one run each.

### Restores in seeded runs

| Change | Verdict | Action |
|---|---|---|
| `RestoreFault` waited for a store with every applied entry (seeds 906 and 3818) | Weaker, but it hid no product bug. The harness copied only the store, while the command also replays the log. The wait skipped the case in which that replay matters. | The wait is gone. The fault replays the whole log of the member with the highest term and index, as the runbook says. On the commits where they failed (3609269e and 9a6c142a), both seeds fail without the replay and pass with it. |
| `FILE_TRUNCATED` during a restore is no result (seed 1515) | Justified: the runbook already documented this error, and the seed fails with exactly it. It applied to every operation. | It applies to reads only. |
| `SimulatedRestore` takes the median clock, and `nodeReturnsIfTheClockHasGoneBack` passes | Justified: it calls the command's own method. If all clocks go back, the node is refused until another restore, as a new test shows. | |

### Weaker twins whose strict version passes

| What the twin lacked | Now |
|---|---|
| A frozen member of a 20,000-byte block had 700 ms, where its continuation had 80 | 80 ms |
| A wrong suspicion or a drain could copy up to 19,999 bytes | 0 bytes |
| The survivors stay in the chain; an allocation without a cause | Both in `PromotionScenarioTest` |
| A flush had 15 ms after the release of its ack | 10 ms again |
| A returning stale member could keep a standby | It keeps no replica. |
| `NoUnexpectedErrors` lost its only seeded planted bug; an invisible block and truncated replicas during a change had no twin | `ChainChangeBugs`, and `replicasThatAreTruncatedToTheAckedLengthFailReaders` |

### Weaker twins whose strict version fails

None of these tests lost a byte. Each is a cost in latency or copying that continuations did not have. The first two have [since](chain-change-tail.md#tests) met their old limits.

| Scenario | The old test required | Measured at 4d8a96e4 |
|---|---|---|
| Two members freeze | 80 ms with `next-block` | 523 to 527 ms for up to 1 MB, and 627 to 632 ms for 6 MB. The twin allows 700 ms. |
| One member freezes before the standby is ready | 80 ms with `next-block`, 100 ms after the last flush | 526 and 527 ms for 300 KB and 1 MB, against 27 ms after 6 s. The twin waits those 6 s. A block of 20,000 bytes takes 30 ms. |
| Each new member pauses for 400 ms | No change, 1,300 ms | One change, 1,395 ms. The twin allows 1,700 ms. |
| A member of a small block pauses for 30 to 450 ms | No change and no copy | One change, which copies the 20,000 bytes; the flush takes 30 ms. The twin uses a large block, and checks for a copy only until the flush returns, because the standby then starts its own. |
| Ten pauses of 200 ms, a second apart | 4 changes | 10 changes; the budget is now 8, and one more for every 2 s. |

Two planted bugs still have no twin, because a rebuild has no offset and no new block: a continuation at its allocated offset, and one of an empty block.

### Other changes

| Tests | Verdict |
|---|---|
| `RestoreScenarioTest` (two tests) and one row of `SourceLengthRuleTest` now need `recover-lease --longest` | Less available, and justified: their evidence equals that of a fenced writer's bytes. They require the same final lengths. |
| `keepStandbysEmpty` in the scenarios of whole copies | As strict: it keeps their trigger. |
| `memberThatHasLostBytesConfirmsNothing` | As strict for the seal, the only confirmation that is left. |
| `LeaderFixture` sets `chain_ended` in every allocation | Narrower: its tests skip the check that a member answers. `pauseOfAllMembersChangesNoChain` has that scenario. |
| The metadata `WarmUpTest` requires a minimum count instead of an exact one, and `WarmUpWriterTest` is deleted | Weaker: a refused change now ends the warm-up with a warning instead of a retry. No data depends on it. |
| `Liveness.awaitReadyStandby` | A new check. Its wait precedes `verifyFiles`, so repairs get that much more time. New triggers and clients changed every seed's schedule. |
| `ThreeCopies`, `PromisesIT`, `RestoredWriterIT`, `MountPointScenarioTest`, `verifyReplicas`, the three former expected failures | Stricter |
| `ContinuedFileScenarioTest`, `UndoneRestoreScenarioTest`, the Python twins, `PreconditionTest`, `AttributeCommandIT`, the classes that lost their parameter, the other fixtures | As strict, by reading |

## Later changes that are looser

A model tester read the changed tests up to 882e7b70. These are looser than before, and not restored:

- The throttle's least share is 1.9% instead of 2.5%, a wait is bounded by 250 ms instead of 100, and two cases inject less delay ([background-throttle.md](background-throttle.md)).
- A mount's private mappings, executables, `transferTo` and Parquet's memory map are tested only with `--allow-page-cache`, and the `sendfile` tests accept a refusal ([mount.md](mount.md)). Two later twins open with `O_DIRECT` and accept none. The rest cannot be restored, because those calls need cached pages, which gave wrong bytes.
- `drainingMemberLeavesWithoutACopyOfTheBlock` allows a copy of the flushes during the move. The tester accepted this one.
