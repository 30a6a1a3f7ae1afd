# The restructuring of 0.5.0: what it did and did not achieve

The goal was one place for each decision, and less main code than in 0.4.0. The first was mostly reached: [method policies](method-policy.md), the [length rule](length-rule.md), `FeatureLevel`, `BlockAssessment`,
and packages without cycles, which `ArchitectureTest` checks. A planted cycle failed that test.

## Line counts

**The code did not shrink.** Without the files of the six new features it is 10,751 lines larger than at be5656da. These are all lines, with comments and blank ones, of `chainfs-*/src/main/**/*.java`
at 9e541112, from `git grep -c '' COMMIT -- 'chainfs-*/src/main/*.java'`.

| Module | be5656da | Now | Features' files | Without them | Change |
|---|--:|--:|--:|--:|--:|
| `chainfs-bench` | 12,675 | 14,031 | 881 | 13,150 | +475 |
| `chainfs-cli` | 8,629 | 12,269 | 2,588 | 9,681 | +1,052 |
| `chainfs-client` | 10,569 | 13,096 | 1,577 | 11,519 | +950 |
| `chainfs-config` | 605 | 635 | 0 | 635 | +30 |
| `chainfs-examples` | 75 | 75 | 0 | 75 | +0 |
| `chainfs-flink` | 879 | 879 | 0 | 879 | +0 |
| `chainfs-gateway` | 4,129 | 8,438 | 4,031 | 4,407 | +278 |
| `chainfs-hadoop` | 1,999 | 2,045 | 0 | 2,045 | +46 |
| `chainfs-http` | 363 | 363 | 0 | 363 | +0 |
| `chainfs-metadata` | 36,164 | 46,231 | 4,452 | 41,779 | +5,615 |
| `chainfs-mount` | 0 | 3,228 | 3,228 | 0 | +0 |
| `chainfs-protocol` | 1,205 | 1,763 | 160 | 1,603 | +398 |
| `chainfs-storage` | 18,854 | 20,841 | 704 | 20,137 | +1,283 |
| `chainfs-transport` | 7,164 | 7,788 | 0 | 7,788 | +624 |
| Total | 103,310 | 131,682 | 17,621 | 114,061 | +10,751 |

| Feature | Lines | Packages | New files elsewhere |
|---|--:|---|---|
| Mount | 3,767 | `mount` | `MountCommand`, `MountAccess`, `MountProcess` |
| S3 | 5,308 | `s3`, `object` | `Object*`, `AccessKey*`, `S3Router`, `ChainFsObjects`, `UploadCommands` |
| Snapshots | 2,067 | `snapshot` | `Snapshot*`, `ChainFsSnapshots` |
| Watches and followers of directories | 3,053 | `watch`, `event` | `*Watch*`, `DirectoryFollower` and its parts, `DirectorySocket`, `RotatingFileFollower` |
| Sync | 1,949 | `cli.sync` | |
| Standbys | 1,477 | `standby` | `Standby*` |

Only whole files count as a feature's. The remainder therefore includes the features' lines in shared files, smaller features such as staged appends and preconditions, and the bug fixes; these were not separated.
The restructuring missed the goal by itself: a count early in the release gave about 107,400 lines, with 39,200 in the metadata module.
The estimates had counted what each design deletes, but too little of what replaces it: the directory sets and the block assessment each added about 580 lines net.

## Packages and names

`leader.health` was not split into three packages as planned. Its monitors write package-private fields of `Node`, and a split would have made those public. Only the classes that do not were moved.

Older journal entries use the names on the left.

| Before | Now |
|---|---|
| `Leader`, `ClusterLeader`, `LeaderFactory` | `LeaderServices`, `DefaultLeaderServices`, `LeaderServicesFactory` |
| `LeadershipContext`, `ManagementContext` | `ServingLoopContext`, `ManagementLoopContext` |
| `HistoryCheck`, `LastReplicaCheck`, `MemberCheck`, `WitnessCheck` | `HistoryVerifier`, `LastReplicaVerifier`, `ChainMemberVerifier`, `RestartVerifier` |
| `SharedMachineCheck`, `PathLimitCheck`, `HostCheck` | `SharedMachineValidator`, `PathLimitValidator`, `HostHeaderValidator` |
| `SuspicionCheck`, `DivergenceCheck`, `SubtreeCheck` | `SuspicionProber`, `DivergenceMonitor`, `SubtreePermissionScan` |
| `TreeCheck`, `ReplicationCheck`, `RecoveryTimeline` | `FsckRun`, `IncrementalFsck`, `PipelineRecoveryTimeline` |
| `Leader.queryLength`, `queryStoredLength`, `mayBeTooYoung` | `confirmLength`, `confirmDurableLength`, `hasUnverifiedAge` |

`LeaderContext` and `LeaderRuntime` keep their names, because they pair with `JobContext` and `JobRuntime`, which they extend. So do protobuf fields, such as `format_version` for the feature level
and `survivors_suffice`, and the public `blamedAddress`. In the code, "witness" still means both the shared memory and a node that has seen a log entry.

## Large files, duplicates and dead code

| File | Lines before | Result |
|---|--:|---|
| `NamespaceReader` | 551 | 179. Block queries are in `FileBlockReader`, and totals in `UsageReader`. |
| `MetadataChannel` | 614 | 560. Call IDs are in `MutationSequencer`. Its calls and pings share the member selection and stay together. |
| `ChainFsClient` | 713 | Unchanged. It is the public API, and most methods are Javadoc and one delegation. |
| `BaseChainFileSystem` | 626 | Unchanged. It consists of the overrides that Hadoop requires in one class. |

A search for runs of six equal lines found mostly option declarations and delegating methods. One pair was real logic, the last command of an ordinary and of a restored lease recovery, which is now
`LeaderRuntime.proposeFinishRecovery`. Three tree deletions in different modules and two SplitMix64 functions, one of them part of a stored format, remain.
A search of the bytecode for methods without callers found two outside the public API, which are deleted. Most remaining code for 0.3.0 refuses its clients and servers, or reads its files and logs.
Two small fallbacks remain, in `QuarantineService.purgePages` and `HistoryVerifier.checkAnswer`.

`RecordedLogReplayTest` passes after the renames and splits, and seeds 1 to 400 give the same count of every fault and recovery path before and after them.

## Rolling upgrade

`audit-rolling-upgrade` from be5656da to 82f97e32 exited 0, with 10 writers per release for 660 s: upgrade, refused commands without a member, rollback, second upgrade, finalization, and a freeze and a kill of each node.
Both histories, of about 700,000 flushes each, had no violation. Earlier attempts on four shared cores ended because the load finished before the faults did.

## The main job on the fixed code

On b2bbf4a7, the demo verified its 693 MB, and an independent model tester's recorded fault check found no violation. Three runs, alternating with be5656da on an otherwise idle 32-core machine with 0.1 to 1.6 cores of steal time:

    bin/chainfs bench wal --storage-nodes 12 --writers 2000 --warmup 15s --duration 18s --stream-writers 2 --fault kill@2s --fault freeze@10s

| Highest latency, s | b2bbf4a7 | be5656da |
|---|---|---|
| Kill | 1.9, 1.4, 1.5 | 11.3, 7.4, 13.1 |
| Freeze | 2.2, 7.2, 2.3 | 11.2, 9.5, 10.0 |

All six runs verified every byte. No change aimed at speed, and be5656da was far slower here than in its own earlier runs, so the difference is unexplained and no claimed gain.
