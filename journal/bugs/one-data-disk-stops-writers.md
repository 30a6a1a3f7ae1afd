# One full or hung data disk stopped writers on three nodes

**Found by** an independent model tester. One of a node's two data disks was full or frozen. Bulk streams with a file there failed at
`client.write.timeout`, their lease recoveries stayed pending, and the node counted as healthy.

**Cause.** A bulk stream always rebuilt its block after a failure. Without a fourth host the rebuild kept the member and its replica, which cannot
change its volume. A sync that waited for a blocked disk never failed, and a blocked disk never counted as failed.

**Fix.**

- After a repeated failure with `NO_SPACE` or `DISK_FAILED`, a bulk stream asks for a continuation, whose replica gets another volume.
  All three members must confirm the old block. Prepared blocks of bulk streams therefore [reserve IDs](export-block-order.md) too.
- A blocked volume fails the syncs that wait for it. A replica that waits without a durable byte becomes unavailable, and is replaced.
- After 30 s it leaves service. Its replicas are replaced, which lets lease recovery finish.

**Rejected.** Invalidating the replica at the first refusal would give up an intact copy, and all three if the disks fill together.

**Test.** All five cases of `UnwritableDataDiskScenarioTest` failed without the fix.

**Second fix.** A continuation needs an acked byte in the block and a client of this release. Without those, a full disk still stalled the writer.
The node now copies such a file to another volume (`FileMove`), and the writer's next attempt succeeds. A start uses the longer of two files, so
the copy is extended beyond a source that ends with a failed write. `blockWithoutAckedBytesMovesToTheOtherDisk` and
`writerOfThePreviousReleaseMovesToTheOtherDisk` failed without it. The second emulates 0.3.0 by removing the request for a continuation.
`FileMoveTest` interrupts the move with crashes, disk failures and deletions.

**Cost.** A bulk stream's prepared block uses 65 IDs. Each such move ends a block early. A file is copied even if its writer leaves the node.
After a crash during the copy, a second file can remain until a start after the replica's finalization.
