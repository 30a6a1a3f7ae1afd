# The promises in each interface

## Problem

With the three nodes of a flushed open file killed, Spark's `textFile` counted 0 lines without an error. The client's listing marks
such a length as a lower bound, and the Hadoop connector dropped the mark. The same loss of the mark was in Flink's listing, in
WebHDFS listings (no standard client reads our extra field), in Hadoop's content summary, and in `find --min-size` and `--max-size`,
which omitted the file silently. WebHDFS's content summary was short even on a healthy cluster, because it counted only sealed blocks.

A second source of lower bounds needed no fault: a user who may list a directory but not read an open file in it.

## Options for a status that cannot say "unknown"

| Option | Result |
|---|---|
| Fail the listing | One unavailable log would hide its directory from `rm`, `mv` and HBase's log splitting, which need only names. Chosen for WebHDFS alone, where the entry is JSON and has no code. |
| Report -1, or `null` in JSON | Hadoop's `FileInputFormat` makes no split of a negative length, and JavaScript adds `null` as 0. Silent again. |
| `getLen` always throws | The listing gives up after 500 ms, so a restart of the nodes would fail jobs that need not fail. |
| `getLen` asks again for `client.read.timeout`, then throws | Chosen for Hadoop and Flink. |

The Hadoop status keeps -1 in its inherited field and its client in a transient one, so a copy made by any serializer throws
instead of showing a number. It is a `LocatedFileStatus`, because that class's copy constructor would call `getLen` inside the listing.
`hadoop fs -ls` prints lengths, and therefore fails for such a directory.

Throwing for unreadable files would have broken `hadoop fs -ls` on every directory with another user's 0600 log. POSIX needs no read
permission for a length either. So `LocateBlocks` has `length_only`, whose tokens permit only the length query. Storage nodes of 0.2.0 refuse
them, so the leader issues them from feature level 3; below it, the interfaces above fail with `PERMISSION_DENIED`.

## Matrix

From reading each call. "Native" means that the call is one call of the Java client with nothing cached, so the simulator's and the
history checker's results apply to it. Entries in bold were wrong and are fixed.

| | Java | Hadoop | Flink | Command line |
|---|---|---|---|---|
| P1 | `flush`, `flushAsync`, `close` | `hflush`, `hsync` and `close` are native. `flush` promises nothing, as in HDFS. `FileSystem.close` closes the streams and throws their first error. | `flush`, `sync`, `persist` and `close` are native. `persist` reads the length before it flushes. | `put`, `cp` and `append` exit 0 only after `close`. |
| P2, reads | `open` resolves the length or fails | Native; vectored reads check against that length | Native | `cat`, `get`, `cp`, `tail` and `checksum` open each file and copy to EOF. Listed lengths only order the queue and size the progress bar. |
| P2, lengths | `lengthIsLowerBound`. **`getUsage` had no form with open blocks.** | `getFileStatus`, `getFileBlockLocations` and `getFileChecksum` fail. **Listings, globs, located listings, `FileContext`, copies and serialized statuses, content summaries.** | `getFileStatus` and `getFileBlockLocations` fail. **`listStatus`.** | `stat` fails; `ls` and `du` print `>=`. **`find`.** |
| P3 | `LEASE_HELD`; `recoverLease` fences | `create` with overwrite, `append` and an overwriting `rename` refuse a leased file. `recoverLease` is true only when closed. | A restore recovers the lease, truncates, appends, and checks the length again | `append` never recovers another writer's lease |
| P4 | A failed `write` aborts the stream | Native | Native | `append` copies its sources in order; `put` and `cp` publish only complete files |
| P5, P6 | Below the interfaces. None has a replication factor, a cache or a replica choice of its own. | `setReplication` is true only for 3 | | |
| P7 | Each call is one log entry. A listing is atomic per page. | **`rename` into a directory is two calls, and returned false if the directory vanished between them.** It now starts again. `create` with `CREATE` and `APPEND` can lose a race and fail without an effect. | Native. A commit is one rename that replaces nothing. | `mv`, `rm` and `mkdir` are one call per argument |

`UnknownLengthIT`, `FlinkFileSystemIT`, `NamespaceCommandsIT` and `AuthorizationIT` have the cases, which failed before the change.
`RenameRaceIT` has the race in `rename`.

## An interrupted WebHDFS append

It leaves a prefix of its body. HDFS 3.5.0 does the same (read in `HdfsWriter`: it writes each chunk, and closes the stream when the
channel ends). The request gets no success, and after a gateway's crash the file stays leased, so P4 covers it and nothing was changed.
Staging the body and concatenating it would make it atomic, but the request would hold no lease on the file, so P3 would not refuse a second writer.

## `hadoop fs -expunge`

Hadoop's policy lists each trash root, and deletes the children whose names are old dates; with `-immediate`, all that are dates.

| Option | Result |
|---|---|
| Purge when the roots are listed | Plain `-expunge`, often run by cron, would end the retention of fresh entries. |
| A virtual checkpoint whose deletion is `trash empty` | An administrator, and everyone on a cluster without TLS, would purge all users' entries. In HDFS it is only the caller's. |
| **A virtual checkpoint with a future date, and `PurgeOwnTrash`** | Chosen. A method of its own, because a leader of 0.2.0 would ignore a flag. |

Hadoop 3.3's `webhdfs://` client has no `GETTRASHROOTS`, so its `-expunge` reaches only `~/.Trash`.

## The tests of the defects, on a00744f

The test files were copied into an export of a00744f, and each was run once there. Methods that did not compile were removed.
*Ported* means that the waits for `/metrics` and `/ready` became sleeps, and that the options and assertions which only 0.3.0 knows were
removed, so that the test cannot fail merely for their absence. Ported tests had a timeout of 55 s, except `idleTransfers`.

| Defect | Test | On a00744f |
|---|---|---|
| A9 | `ReturningDiskIT.openFileReturnsAfterReadErrors…`, `flushWaitsForTheDisk…` | "No valid replica" for the journal (the data disk's case passes); writes to both bare mount points succeed |
| A10 | `ReturningDiskIT.openFileReturnsAfterAWrongDeclaration` | "No valid replica"; the node refuses the returned data disk |
| A11 | `NamespaceCommandsIT.removedDirectoryReturns…` | The flush after `rm` succeeds |
| A12 | `MetadataServiceTest.moveBelowARetentionRule…` (simulator) | The move succeeds |
| A13 | `FsShellIT.removeUsesTheTrashOfTheCluster` | Both cases fail |
| B12 | `UnknownLengthIT`, `FlinkFileSystemIT.listedLength…` | All four fail |
| B13 | `StreamEndpointIT.refusedResumeFencesNobody`, `refusesResumeWithoutWriterId` | The refused resume fences the writer; the old writer takes the successor's file |
| B14 | `RevocationIT`, four tests | All fail |
| B15 | `AtomicUploadIT`, `WebHdfsIT.refusesPartial…` | 11 of 12 cases fail. The killed gateway's case passes, probably because the previous case's leftover satisfies its wait. |
| B16 | `QuotaScenarioTest.parallelWriters…` (simulator), `NamespaceCommandsIT.trashUsesQuota…` | Both fail, the second already at its replacement (B15), before it reaches the trash |
| B17 | `WebHdfsIT.reportsUnavailability…` | Status 503 |
| B18 | `WebHdfsIT.terminationCompletesRunningAppend` | No response |
| B19 | `alerts-test.yml` (`PromtoolTest`, only with `-Ppromtool`) | `ChainFsNoLeader` and `ChainFsStorageNodeDown` do not fire |
| B20 | `DistributionIT` (new) | Both fail |
| C13 | `GatewayLimitsIT.idleTransfers…`, `requestsThatWait…`, ported | Both time out. With a sleep of 2 s instead of 6, the second passed. |
| C14 | `GatewayLimitsIT.stalledWriters…`, `incompleteHeaders…`, ported | Both time out. The first needs the node paused for 8 s. |
| C15 | `GatewayLimitsIT.servesNewUsers…`, ported | Status 503 |
| C16 | `StorageMemoryIT` | No end within 200 s. Its command, run by hand, ends a node with a direct-memory `OutOfMemoryError`. |
| C17 | `MetadataServerTest.newGroupAnswersClients…` | "Has no metadata yet" for 30 s |
| C18 | `JournalSpaceTest.journalOfSeveralShards…`, `manyOpenLogs…`, `SpaceScenarioTest.leaseRecoveryExtends…` (simulator) | All fail |
| C19 | `RevocationIT.gatewayServesAUserInManyGroups` | Fails |
| C20 | `AdminTest.maintenanceOfTheLastHolder…` (simulator) | Fails |
| C21 | `QuotaScenarioTest.streamThatExceeds…` (simulator); `GatewayLimitsIT.closesFileOfWriter…`, ported | `LEASE_HELD`; timeout |
| Rename race | `RenameRaceIT` (new) | Returns false in the second round |

Not run on a00744f: the other tests of the same defects, such as `OutsideProgramsIT` and `ReturningDiskScenarioTest`. Two new tests cover
regressions within 0.3.0: `DriverLauncherTest` (the peer driver's class path) and `FileCommandsIT.recoverLeaseReleases…`. Writing the latter showed that
`recover-lease` released an unfinished upload, and then failed because the path had no file.

With the changes above, each module of the profile `applications` passed once: `webhdfs` (135 requests), `spring-boot`, `distcp`, `flink`, `spark-3`,
`spark-4` and `hbase`. So did `OutsideProgramsIT`, and `alerts-test.yml` in promtool 2.42.

## Review of the test edits from a00744f to 28fe848

A model that had not written them read every removed or changed line of the gateway, Hadoop, Flink, HTTP, transport, security and metadata-state tests.

| Test | Had become looser | Now |
|---|---|---|
| Hadoop's `IdentityIT`, trash | Passed if the file was deleted permanently | Restores it as that user |
| `QuotaTest` | No exact second block, and no refused restore to the same directory | Both are checked at level 2, where they still apply |
| `WebHdfsIT`, ranges | A length just beyond the end was replaced by the largest one | Has both |
| `FileCommandsIT`, interrupted `put` | Did not look at the directory during the upload | Requires it to be empty |
| `ChainLinkTest.timeoutFollowsALongRoundTrip` | Two silences instead of one | Unchanged: the detector now needs two slow pings |
| `GatewayLog` | Resumes after `LEASE_LOST` in an open stream, and retries `UNAVAILABLE` | Unchanged: docs/gateway.md prescribes both, and a refused resume still ends the writer |
| `AdminCommandsIT`, maintenance | Checks the next byte's chain instead of the first block's | Unchanged: a continuation leaves the old block in place |
