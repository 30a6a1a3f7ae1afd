# Replicas that awaited verification counted as lost

An independent model tester found it. A log flushed 3,001,000 bytes, and one member then lost its last write. The other two
started on declared, older copies of their data directories, with identical replica files and current journals. A pending lease
recovery closed the file at 3,000,000 bytes as soon as they registered. They verified their replicas as intact 2 s later.
In the simulator a reader got the short length too.

## Cause

`ShardStore.isReplicaMissing` was true for every replica that was unavailable since the start. `Reconciler` has three reasons for
that state: a missing file, a missing log segment, and a data directory that is older than recorded. The third shows nothing about
the replica. The node answered the leader's loss check with `lost` and no length, so the uncertain member decided.

## Fix

`Reconciler` marks the first two cases as missing, and only they prove a loss at the start. A replica in an older directory is
awaited until its verification restores it, finds damage or misses its file. A short file is damaged at the start, as before.
Neither that nor a missing file depends on the registration or on a verification.

Cost: if only uncertain members have answered, a reader or lease recovery waits for that verification, which starts 2 s after the
registration. If it ends in read errors, they wait until the disk works or `admin declare-lost`, as for any other read error.

Tests: `ReturningDiskScenarioTest.rolledBackMemberDecidesNoLengthWhileTheOthersAwaitVerification` and
`UnregisteredStoreTest.replicaInARolledBackDataDirectoryIsLostOnlyWithProof` fail without the fix.
`missingFilesInRolledBackDataDirectoriesEndTheWait` and `missingLogSegmentProvesALossWithoutALeader` show that real losses still count.

## Other answers of "lost" or "absent"

These come from a review of the code. None needed a change.

| Source | Can the node still have the bytes? | Finding |
|---|---|---|
| `isLost`: available, but below the committed length or stamp | An older prefix | It has lost durable records, so it cannot cover the committed pipeline's flushes. |
| `isLost`: damaged, also by a wrong read or an older, short file that a later start verifies again | Yes | Every replica that can be verified again has a provable length. The answer carries it, and it outranks a shorter uncertain member. |
| `isLost`: the last read found no file | If someone moved the file | An unmounted or failed directory gives another error. The verifier repeats the read, and restores a file that returns. |
| `isLost`: read error, failed directory, or withheld after a registration | Yes | Not lost. The query fails, and the member is awaited. |
| `isReplicaMissing`: not in the index, or a file or segment missing at the start | On a disk that is not mounted | False while a directory is failed. An unreadable, replaced or older separate directory refuses the start without a declaration. After a wrong declaration the answer is `lost`, and uncertain members may decide. |
| `Reconciler`: log records lost, or no record of an open file | The file's part | The length is unknown, because the journal had it. The node registers with an old disk, and the files are kept. |
| `Reconciler`: an older directory has only the open file of a replica that was finalized since | Possibly all | The journal no longer has its length or last checksums, so it cannot be verified. It is absent, and the file is removed after the registration. |
| A loss check before the registration, or at another node with the same address | Yes | `checkServing` refuses the first, and the storage ID in the request excludes the second. |
| Registration and heartbeats: `damaged` is also set for an unavailable replica | Yes | The leader invalidates it, but keeps awaiting it. The node registers again after the verification, which revalidates it. |
| Fences and reads: `REPLICA_UNKNOWN` for a withheld replica | Yes | It stops the chain, but only a loss check ends the wait of uncertain members. |
| Inventories | Yes | They list unavailable replicas and those of failed directories as damaged, never as absent. Absent means not in the index. |
| `ContinuationGuard` takes `lost` as proof of damage | Yes | It had the same wrong answer, and the fix covers it. |
