# Checks of the fixes for 0.6.0

All runs shared a 32-core host at a load average of 30 to 160, so none is a measurement of speed. No fix's cost was timed, apart from one inconclusive attempt on the mount.

## Model testers

| Part | Code | Finds |
|---|---|---|
| Core, with recorded histories: 352 faults and 437,000 flushes. The checker found 24 of 24 planted violations. | 8ce9f3bd | 2, and no lost or wrong byte |
| Clients and connectors | 8ce9f3bd | 12 |
| Operators' tools | 8ce9f3bd | 11 |
| The fixes of Raft and the commands | d0728bf0 | 6 |
| The fixes of the mount and the gateway | aa8098af | 9 |
| The fixes of storage, restores and the quota credit | 29029f1f | 2 |
| The fixes of the mirror and of TLS | bce8bce1 | 6 |

The first three worked for about 48 minutes, and the others for 23 to 30. [Open bugs](open-bugs.md) and the README have the finds that remain.

No tester has tried the fixes of the last four rows' finds, the directory follower's fixes, the slewed clock, another user's token, the revalidation after a disk's hang,
`maintenance --wait`, the operators' reports or the change of `LoopDelayMeter`. The new tests of storage and restores, and many of Python and sync, were not seen to fail without their fixes.

## Changed tests

The testers rejected several changes as looser. `OverloadSilenceScenarioTest` has its pauses back, because the fault was in `LoopDelayMeter`. `RecordedLogReplayTest`, `WatchedTree`, `Liveness` and `DiskOperator` were tightened.

- `Liveness` trusts the product's `isKeptUntilPurge`, so it would not notice a replica that is kept without need.
- `MetadataServiceTest` accepts tokens with and without a user. Only `AuthorizationIT` checks the binding.
- A tester found four of the mount's tests and one case of `ObjectTest` looser. Nobody has checked them again.

### A second check of four files

A model that wrote none of these changes read them from 8ce9f3bd to 3e688dd7.

| File | Verdict | Action |
|---|---|---|
| `StoreFaultTest` | Looser. A zeroed page replaced the flipped bit, so no test flipped a bit in the record of an open replica that has a file, and restarted twice. | `flippedBitOfLoggedBytesDamagesOnlyItsOpenReplica` has the old fault and checks, but requires that the journal is not lost. |
| `SnapshotScenarioTest` | Slightly looser. Any error of the write now passed too. No flush can succeed, as before. | The error must be `LEASE_LOST`. |
| `RestoreScenarioTest` | Stricter about the witnesses. But its new operator accepted a loss without showing that one was needed. | The node must wait for the operator, and only the restored case for the accepted loss. |
| `DiskOperator` | Looser, and not restored. | See below. |

The old operator never overrode a refusal, so each needless one failed `Liveness`. A refusal for a quarantined replica is new and intended, so that operator cannot return.
The new one purges the whole quarantine, which can hide a replica that would never expire. It also overrides a refusal that outlasts a purge, which can hide a needless refusal.
The checks of durability are unaffected. How often each override occurs was not counted.

## Runs

| Check | Code | Result |
|---|---|---|
| `demo` | 40d729cd | Every byte verified |
| `bench wal` with 2,000 writers beside two streams, a kill and a freeze | 40d729cd | 7.9 GB verified, and no error. The longest stall was 16 s. |
| Scripts of earlier releases' fixed bugs | 40d729cd | The first 57 of 123 hold. The others did not run. |
| Scripts of the losses and leaks | 40d729cd | 36 hold, and the run ended early. `syncfs` still shows its bug. Hadoop's overwrite needs its [adapted script](programs/hadoop-shell-overwrite.patch). |
| The other scripts of losses, leaks and wrong answers | Each after its own fix | They hold, [two of them adapted](programs/upgrade-and-restore-scripts.patch). Only one race ran five times. |
| 2,000 simulator seeds | 40d729cd | Two [failed](bugs/lost-response-stops-quarantine-expiry.md). All pass after that fix. |

## Tests that the speed work changed

A model that wrote none of them read every changed test from 3e688dd7 to df6ebda8, and ran none. Nobody has checked the actions.

| Test | Verdict | Action |
|---|---|---|
| `ChainLinkTest` | Looser. Its peer now acks with each pong. A pause of a peer that sends only pongs is found after 520 ms instead of 25. | That is the cost of the pings' backoff, and in the changelog. `peerThatAnswersPingsIsNeverSilent` has its old peer again. Whether the backoff can exceed the promised 600 ms is unchecked. |
| `FairQueueTest`, a crowded slow device | Looser. Background work may take 20% instead of 12%, because its slots come sooner. | The ceiling is 16.8%; the test measures 16.3%. |
| `Redundancy.checkFsck` | Looser. It skipped `fsck` while no node was ready, after seed 29 of `RepairRunTest` had met a new leader that no node had confirmed. | It always calls `fsck`, and accepts only a timeout in that state. |
| `StandbyScenarioTest`, the rate of a copy | 32 MiB/s instead of 8 to 16, as intended | |
| `KnownChainStallsTest`, a planned move | Easier: maintenance instead of a drain, whose node exits and leaves no possible chain | Open: no twin covers the drain. |
| `RestoreScenarioTest`, a recovery without a seal | It needs `--longest`, as intended, and still requires every byte. | |
| Real-process tests | [Smaller caches, and clusters sized for two cores](ci-on-eight-cores.md) | Run them once with the default `it.core.count` before a release. |
| All others | As strict, or stricter | |

After the last change to elections, the tests of `metadata.log` and `metadata.server`, the changed tests, the static checks of their modules and the Python tests passed. No full run followed.
The scripts of HANG-21 held on df6ebda8, and those of HANG-23 and 24 after that change. Those of HANG-20 were stopped after 330 s, without a result.

## Testers of the changed mechanisms

All shared 8 cores at load averages of 35 to 100, so none measured speed.

| Part | Code | Minutes | Finds |
|---|---|---|---|
| Core, with recorded histories: TLS, power losses, partitions, disk faults, membership changes, the upgrade and its finalization | d8666993 | 60 | 1 loss |
| Clients and connectors | d8666993 | 50 | 1 leak, 3 wrong answers |
| Operators' tools | d8666993 | 60 | 2 losses, 1 leak |
| The fixes of Raft and the state | ffd8b8c7 | 24 | 1 regression |
| The fixes of storage and chains, with two recorded histories | ffd8b8c7 | 22 | 1 incomplete fix |
| The fixes of the connectors and the mirror | ffd8b8c7 | 17 | 1 regression, 2 incomplete fixes, 1 older bug |

Only the first tester's core checker was tested with planted violations; it found 26 of 26. The violations of W3 on df6ebda8 came from the earlier checker, which lacked two documented rules.
One history gave 7 with it, and none with the [adapted one](programs/core-history-checker.patch).

The last three found no loosened test up to ffd8b8c7, but did not read the changed tests of 9fdceea1 and e0b1d0f8. No tester has tried a later commit.
That includes the revocations by heartbeat, `put` with inotify, the operators' reports, the lost hosts of a restore, the smaller deletion steps and the repairs of these testers' finds.
The check of the level for private ACLs has a script but no test. The tests of the stored revocations, of `admin status` and of the memory budget were not seen to fail without their fixes.

The scripts of HANG-22, 27 and 30 held once each after their fixes: one with 8,000 chains instead of its default, and one with a doubled time limit. Those of HANG-20, 26, 28 and 29 were not rerun.

`.ci/run` took 46 minutes on 5ae2f584, and continued after failures. Its only one was `MethodPoliciesTest`, which 853220f6 fixes. The other later change of the product opens a new standby's links at once.
The whole simulator passed with that change. On 853220f6, so did the unit tests of storage, transport and the method policies, `PromisesIT`, `ChaosCommandIT`, `MountDurabilityIT` and `MountMoveIT`. No full run followed.
