# Review of changed tests

A model that had written none of these changes read each one and decided whether the test is as strict as before.
Its own edits, listed in the last column and under "Planted bugs", are not covered by that independence.

## Changes since 0.3.0 (e45dcf6)

| Change | Verdict and reason | Action |
|---|---|---|
| `SuspicionScenarioTest` is pinned to `next-block` | Weaker: seven tests that pass unchanged under the default no longer ran under it. | They run under both settings in `FailureDetectionScenarioTest`. So do two more, whose bounds grow by 600 ms for the default only. |
| `ContinuationScenarioTest` and `RestoredWriterIT` are pinned to `next-block` | As strict: the bounds are unchanged, and the default no longer continues after a loss. `fileSurvivesCrashesBeforeDuringAndAfterClose` is stricter without its wait. | Added the default's missing twins for two frozen members and for an earlier pause. |
| `DiskFaults.unmountAllDisks` declares every directory | Weaker: a declaration of the journal alone, which triggered the bug, was no longer injected. | A quarter of the seeds inject it again. |
| `StorageHost.wipe` and `ReturningDiskIT` declare every directory | As strict: the old procedure is now refused, and the assertions are unchanged. | |
| `NoStaleReplicas` ignores the answer `lost` | Weaker: it ignored any length beside the flag. | Only an answer with no other field is exempt. |
| `NoUnexplainedExits` and `Supervisor` accept a request for a second declaration | Allows one more exit, which the fix requires. It needs a declared storage ID on a host that has had another; `MountPointScenarioTest` demands that refusal. | |
| `Supervisor` declares nodes lost | As strict for data: only IDs that no remaining host has or may have behind an unmounted disk, and `Durability` excuses nothing. Liveness now includes this operator step, by design. | |
| `FaultBudget.allowsUnrecordedLoss` is removed | Stricter: rollbacks now meet long outages. | |
| `OpenFileLengthTest`, `LeaseRecoveryTest`: a restarted member no longer decides after 10 s | The old tests demanded the bug. The new ones require a failure, or an hour's wait and a recovery within 1 s of the declaration. | |
| `LeaseRecoveryTest`: a declaration in `membersThatReturnBeforeTheCommit...`, a witness in `absentReplicaIsNot...` | As strict: each replaces the removed timeout as the precondition. Times and assertions are unchanged. | |
| `SlowMemberScenarioTest.pauseOfAllMembersChangesNoChain` | Stricter than at a00744f, and under both settings. The version between demanded a flush from three paused members. | |
| `PipelineRecoveryScenarioTest`, `StaleReplicaScenarioTest`: three modes | Stricter: `REBUILD` is the old `copy`. Copying the whole `Authority` keeps the intended bypass of the history check. | |
| `LeaseTest`: a temporary file expires at level 2 only | As strict there. A new test requires that the current level keeps the file. | |
| `RetryCacheTest` sends a start time | As strict: calls without one now keep their client's record on purpose, and have their own test. | |
| `RegistrationScenarioTest` flushes twice; `StoreFaultTest` has a larger journal | As strict: each makes the fault hit the operation that the test is about. | |
| `MetadataServerTest` registers nodes; `TrashTest` advances the monotonic clock; `StagedFileTest` creates the parent | As strict: new preconditions, with unchanged assertions. | |
| `VolumeFaultTest` also expects the file `declared` | As strict: the list is still exact. | |
| `TestGroup.awaitLeader` skips a member that names another leader | As strict: it selects a member, and `assertNoLeaderIsElected` does not use the filter. | |
| `FileCommandsIT` creates the renamed root again during a walk | Adds a harder case, but dropped the plain rename. | Runs both. |
| `UpgradeIT`, `AdminTest`, `WebHdfsIT`, `ShellEnvironmentIT`, `SeededRun`, `alerts-test.yml` | Stricter: more cases, assertions or invariants. | |
| Other fixtures and helpers | As strict: moved code, new signatures, and hooks that are off by default. `chainfs-bench` changed only its version. | |

## Changes from a00744f to 0.3.0

| Change | Verdict and reason | Action |
|---|---|---|
| 162e9e1, slow link: half the lower bound | Weaker without need; the old bound passes. | Restored. |
| 162e9e1, slow disk: a quarter of the lower bound | The bound only shows that the fault acts. The old one demanded a flush above 200 ms, but the writer leaves after 149 ms. | Requires 100 to 200 ms. |
| 162e9e1, `ChainLinkTest.timeoutFollowsALongRoundTrip`: two silences | Still exact. One slow ping cannot tell a long round trip from a stall, so the old result contradicts `earlierStallDoesNotLengthenTheTimeout`. | `longRoundTripOfTheWriterChangesNoChain` shows that the silences change no chain. |
| c4e7116, `BlockRebuildScenarioTest`: any number of recoveries | Weaker. The old count of 1 is wrong, because two open blocks have the crashed member. | Requires exactly that member's blocks. |
| c4e7116, `SlowNodeTest`: the mean of five samples | Weaker: it sampled 10 to 30 s after the readmission. One sample is wrong too: over 40 seeds it ranged from 24 to 32, against a lower bound of 25. | Five clusters, each sampled at 10 s. |
| 3c1b69c, `CreditBudgetTest` | As strict: the same 5% around a constant that a2ebe2c lowered from 2 to 1.75. | |
| 83586ac, `OverloadScenarioTest`: capacity by the chains' layout | Weaker: an uneven layout lowered the bound. | Restored. Goodput is 80, 96 and 100% against bounds of 75, 90 and 90%. |
| 883aa9c, `ClusterRestartScenarioTest` ignores declined requests | Weaker: they were unbounded. They allocate nothing, so the old count is wrong. | At most one for each writer. |
| d905d61, the unsynced rewrite expects `NoUnprovenDamage` | Weaker: it no longer showed that a file becomes unrecoverable. | Also requires `Liveness` again. |
| `audit-upgrade` dropped every `P2_LENGTH_NEVER_DECREASES` | Weaker. | Exempts only lengths that 0.1.0 reported. One run from 0.3.0 with 20 writers had no violation; the script was not run from 0.1.0. |

## The last two changes of 0.3.0

- **6d6b92e is correct**, and its test fails without it. A probe that is already running is shared, so a member that fails just after answering
  counts again until `repair.delay`, like one that fails just after the continuation. The default needs three confirmations first.
- **1ca0a37 is correct.** The flag is cleared at every heartbeat and the queue delay decays, so the faster heartbeats end.
  The liveness deadline uses the interval before it is halved. `SlowNodeTest.excludesPausedNodeWithinHalfASecondAlthoughItsWritersHaveLeft` fails without it.

## Planted bugs

Any change to the product or the faults changes every seed's run, so a bug that few seeds expose can fail a build by chance.
Seeds that violate the expected invariant, counted from seed 1 at 77dd36e or 4619e1b. Most counts stop at the third, so the rates are rough.

| Bug | Seeds | Now |
|---|---|---|
| Ack before sync, `Durability` | 1 of 500 | 8 of 87 with only power losses and that invariant. Ordinary runs must violate `NoUnprovenDamage`: 21 of 500. |
| Unsynced rewrite, `Liveness` | Not required | 5 of 150 with only power losses |
| Unavailable taken for damaged | 2 of 700 | Scripted in `RarePlantedBugTest` |
| Continued block taken for a truncation | 0 of 120 | Scripted |
| Absent replica taken for empty | 1 of 240, with three selections of faults | Scripted. Readers refuse a length below the committed one, so it needs a prepared block. |
| Unrecorded length, `MonotonicLength` | 2 of 120 | Unchanged |
| The other 13 tests | 3 within the first 110 | Unchanged |

Each script passes without its bug and violates the same invariant as before with it. The build no longer shows that random faults find these three bugs.

`PolicyCheck` moved from `programs` into the tests of `chainfs-cli`. `PolicyCheckIT` runs each of its four checks on a real cluster, once
unchanged and once with a bug planted in a client call.

## Second review

Another model checked the replacements above. It found the scripted planted bugs, the restricted `AckBeforeSync` run and the shorter
readmission test weaker than their originals. The originals are restored beside them, and pass.

## Third review: changes since 7e9a5fb3

A third model, which had written none of these changes, read them. Its own edits, in the last column, have had no other reader.

| Change | Verdict and reason | Action |
|---|---|---|
| `CompactionTest`: the writer on a shared disk waits 20 ms for backpressure to end | Weaker. The old test passed by its seed: 12 of 80 seeds meet backpressure at 7e9a5fb3 and 19 of 80 after it, for at most 4.5 ms. Each time a latency outlier of the disk had filled the batch queue; the log was never over its limit. | No backpressure is allowed on a disk without outliers, where 200 of 200 seeds have none. The version with the wait also runs. |
| `WrongRestoreIT` allows replicas above the highest quarantined ID | Weaker: it also allowed replicas from after the undo. That highest ID can be the copy's own, so the race remained: it failed with two nodes down for 8 s after the restore. | Allows only IDs that the wrongly restored group issued. |
| `ReturningDiskIT` declares returning disks outside the root file system | Unchanged on the root file system. Elsewhere it follows the cost recorded in `bugs/undeclared-mount-point-returns.md`. | |
| `NamespaceCommandsIT`, `PromisesIT`, `FlinkFileSystemIT`: `client.read.timeout` is 2 s | As strict: they require the same error, and bound no duration. | |
| `InterruptedChangeTest`, `PartitionedNetwork` | Stricter: an election no longer leaves a row untested. Only the setup repeats, never an assertion. | |
| `DamagedDirectoryTest` accepts an entry in the snapshot | As strict: it requires one particular commit instead of any entry. | |
| `FullDiskTest` accepts `NO_SPACE`; `MountPointTest` mounts a disk; `UnrecordedDirectoriesTest` sends a heartbeat | These were expected failures, and keep their assertions. The last two show narrower cases than before; their bugs' journal files name the remainder. | |
| `FullDiskTest` has 12 more inodes for a reserve that grew by 12 | The restart test is as strict: it has as many usable inodes. The test of the growing journal was weaker, because its bound stayed at four. | The latter runs with both limits. |
| `GroupOperationsTest` registers nodes; `StagedFileTest` creates the parent; `WebHdfsIT` sends 24 MiB | As strict: new preconditions, with unchanged assertions. | |
| `LeaderFixture` and `RepairTest` set `confirm_members` to false | As strict: that is the current client's request. `ChainChangeScenarioTest` covers the absent field. | |
| `ReloadIT` revokes after the server's first answer | Stricter: the connection is known to be established. | |
| `HungMemberScenarioTest` starts no maintenance | As strict: an idle chain now leaves a hung member, so the old precondition is wrong. Every chain change since the fault must still be a rebuild. | |
| Other tests and fixtures | Stricter or unchanged: added cases and assertions, removed `@ExpectedFailure`, and new hooks. | |
| The first reviewer's bounds in `BlockRebuildScenarioTest` and `ClusterRestartScenarioTest` | Stricter: each implies the assertion that it replaces. | |
| Its edits to `HistoryChecker`, `audit-upgrade` and `PolicyCheck` | Stricter: the exemption is off by default and uses the recorder's clock, and two loops now also check the final state. | |
| New tests in `AbandonedRequestIT` | A race, from reading: `kill -s STOP` returns before the gateway has stopped. | `GatewayProcess` waits for that state. |

The author of the first `WrongRestoreIT` change read this reviewer's edits to that test, `CompactionTest` and `GatewayProcess`, and found them at least as strict.
A further model found the 2 s timeout of `UnknownLengthIT`, and the larger body of the interrupted `APPEND` in `WebHdfsIT`, as strict as before.

## Fourth review: changes from 8e5156f5 to 9d7bea76

The verdicts are model-labelled, by a model that had written none of these changes. Its own edits, in the last column, have had no other reader.

| Change | Verdict and reason | Action |
|---|---|---|
| `NoUnexplainedExits` accepts the refusal of a removed node whose address is taken | The refusal is right: the old disks would hide the new node's replicas. The exemption was too wide, because it also covered a return at the address of a declared replacement. | The refusal must name a node at that address that has no recorded predecessor. |
| `NoUnexplainedExits` accepts the refusal of any node that a rollback has brought back | Weaker. Both seeds end in the case above, after [a product bug](bugs/late-registration-stops-successor.md). | Removed, and the bug is fixed. At 3fab3645, the narrower checker passes 31006375, 31009247, 31014386, 31018587, 31021969, 31022211 and 31059823. |
| `Supervisor` declares the data disks after a lost journal | As strict: it follows the manual, and `NoUnexplainedExits` still judges the exit. | |
| `StoreCrashTest.crashAndVerify` declares on request | As strict: a refusal still fails it, because it requires an intact journal. | |
| `StoreCrashTest.damagedFileNeverYieldsShortOrWrongReplica` declares on request | Weaker: starts without the journal were refused, so no crash interrupted their recovery. | It also runs with the declarations in place. |
| `PlantedBugTest` searches for the absent replica only under disk rollbacks | Weaker: it no longer shows that the build's mix of faults finds the bug. | The original search runs beside it, and passes at e6999548. |
| `LargeRegistrationScenarioTest` has a 2 GiB cache | As strict: that is the default, and the replica count and assertions are unchanged. `CacheMemoryTest` covers the new limit. | |
| `DamagedOpenBlockScenarioTest` drops two members' answers at first | Stricter: the shortened member still decides nothing, and the recovery must then reach the full length. | |
| `RestoreScenarioTest` declares members lost; `GroupOperationsTest` decommissions a node | As strict: new operator steps, with the same final assertions. New assertions cover the state without those steps. | |
| Store tests, `ReturningDiskScenarioTest` and `ReturningDiskIT` declare data directories beside a lost journal | As strict: the assertions are unchanged, and `MountPointTest` requires the refusal without that step. | |
| `LengthDecisionScenarioTest` expects `PERMISSION_DENIED` for an undecided length | Weaker: its second refusal could now be the first one again. | It checks the second message too. |
| `MonitoringIT` waits for the log's name | As strict: one more precondition, and the same assertions. | |
| `TestMember` has a management loop and an optional sync delay | As strict: existing tests use neither. | |
| Other tests and fixtures | Stricter or unchanged: added cases and assertions, removed `@ExpectedFailure`, and new hooks. | |
| New tests with real threads or processes | No race found, from reading alone. `ReplacedFileIT.listingShowsNoHalfOfAConcat` needs its nodes to restart within the gateway's 60 s. | |
| `RecoverLeaseRequest.own_lease` had no test with another user | | `LeaseTest.ownLeaseIsRecoveredOnlyForItsUser` fails without the check of the user. |

95755e09 was read by a model that did not write it: `StoreFixture` and `LocalStoreTest` add the leader's acceptance, and `StoreFaultTest` the new declaration. No assertion changed.
A further model, which wrote none of them, read the test changes from there to 7157f803 and found them as strict as before. They include
`StatusScenarioTest`, `StoreFaultTest` and `SimulatedLogGroup.replaceDisks`.

## Fifth review: changes from 7157f803 to 924b4fcb

The verdicts are model-labelled, by a model that had written none of these changes. Its own edits, in the last column, have had no other reader.

| Change | Verdict and reason | Action |
|---|---|---|
| `LoopCallsTest` exhausts a heap instead of throwing a constructed error | Weaker: the fix detects only a full heap, so the original case still hangs. | The original runs beside it as an expected failure, with a known issue. |
| `WebHdfsIT` expects no byte of an incomplete `APPEND` | Stricter for that body, but no killed gateway left a prefix any more, so `TRUNCATE` removed nothing. | A second test kills the gateway once a complete body has begun to arrive in the file. |
| `MountPointScenarioTest` gives the copy and the original different devices, and waits 2 s | As strict: one device is a rollback in place, which must be accepted. The case without the wait remains an expected failure. | |
| `FakeStorageNode` sets `journal_lost` to false | As strict: that is the current node's answer. `RestoreScenarioTest` covers the absent field. | |
| `GrowingSourceIT` and `UnrecordedDirectoriesTest` | As strict: former expected failures keep their assertions, and new ones show the remainders. | |
| Other tests and fixtures | Stricter or unchanged: added cases, extracted helpers, new parameters and removed `@ExpectedFailure`. | |
| `FinalizationDuringJoinTest` | Two races, from reading: a 2 s query of the joiner can refuse the addition, and the catch-up ends after 5.6 s. | It repeats that setup, and the catch-up lasts 22 s. |
| The child JVM of `LoopCallsTest` | No race found. It passed five runs each on JDK 17 and 25, on one to four loaded cores. | |
| Other new tests with real threads or processes | No race found, from reading alone. `SlowVoterTest` and the slow voter of `InterruptedChangeTest` depend on real election timers, and were not run. | |

## Sixth review: c977aadd, and changes from 924b4fcb to 448b9eb6

The verdicts are model-labelled, from reading, by a model that had written none of these changes.

| Change | Verdict and reason | Action |
|---|---|---|
| `WebHdfsIT` expects a prefix again, of a larger body | As strict as at 7157f803, but no test required that an incomplete body within the spool stores nothing. | A new test does. |
| `AbandonedRequestIT` | Stricter, but the spool's bound was untested. | The passing case sends that size. |
| `FinalizationDuringJoinTest` repeats its setup | As strict. Under load, its second test can pass on a timeout of the query instead of the refusal. | None |
| Other tests and fixtures | Added cases and equivalent helpers. No checker changed. | |
