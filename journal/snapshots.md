# Snapshots

Three replicas did not protect against a truncate, an overwrite or a delete. The target was a snapshot of a million files and 2,000 open logs in a second,
with every flushed byte, at a cost to mutations of at most 10%. Blocks are immutable, so only metadata rows and the freeing of blocks change.

## Versions of rows

The sketch saved a row's old value, or its absence, at the first change after a snapshot. An earlier implementation of it cost mutations 6 to 39%;
its code is lost, so the cause is a guess: each change must look up whether its row is saved already, and each creation writes an absence.

Now a row has an *epoch*, the ID of the cluster's last snapshot when it was written, as a block has a birth time in ZFS. A row of the current epoch is never saved,
and a new row saves nothing. A saved row is an *item* of the newest snapshot that contains it. Deleting that snapshot passes the item to its predecessor or frees it, 256 per step.
Blocks work alike, by their IDs. So nothing has a reference count, and repair is unchanged. The totals of directories are versioned too, so `du` in a snapshot is one lookup.

The price is that nothing may leave a root, because its later changes would not be saved. Allowing it needs several roots per row, and reference counts.

## Counter-examples to the sketch

| Sketch | Counter-example | Instead |
|---|---|---|
| A freed block goes to the newest snapshot | A file stays in the trash for 24 hourly snapshots, and the last one would keep it for another day | The trash link and the reclaim task record the newest snapshot at the deletion |
| Store a file's length, and check its lease epoch | The length alone does not name the blocks after a later truncate or concat | Store block IDs with lengths. A proven length is permanent, so no epoch matters. |
| The entry fails if a length is missing, and the leader repeats it | The retry cache would keep that failure | The check precedes the retry cache |
| A deletion recovers the lease, as the trash does | If all members are lost, that recovery never ends | The inode is freed once no snapshot needs it, or its members are declared lost |
| A reader sends a snapshot ID with the file ID | Every caller that keeps only the ID, such as the mount or a client of 0.4.0, would read the live file | Each snapshot reserves a range of IDs above 2^52. It omits the 2^43 or more IDs that each restore skips, so the IDs stay below 2^53. |

Restores by earlier releases recorded no such gap. A model tester found that after one, the IDs exceeded 2^53 from the third snapshot on; by calculation they would overflow after about 5,000.
The first snapshot now derives the gaps from the existing inodes (`FileIdGaps`).

A restore also rolled back the count of reserved IDs, so `open(fileId)` of a discarded snapshot's file returned a file of the next snapshot. Ranges now start above 2^52 plus the restore's floor,
which exceeds the previous floor by 2^40 or more. A snapshot whose IDs would reach 2^53 is refused (`SnapshotFileIdTest`).

A mount first answered a rename out of a directory with snapshots with `EXDEV`. The same tester showed that `mv` of a log that was being written then lost synced bytes, in four of four runs:
it copies, and deletes the original. The answer is now `EPERM` (`MountSnapshotsIT`).

`shutil.move` copies and deletes after any error, and lost 2,000 to 2,700 synced bytes in three of three runs.

| Option | Result |
|---|---|
| Refuse to delete any file that has a writer | Rejected: `rm` of an open log is normal, and a writer can close between the copy and the deletion |
| Refuse every deletion after a refused rename | Rejected: moves of closed files would fail too |
| The refused thread deletes a file only if it is closed and unchanged since that thread opened it | Chosen (`RefusedRenames`). It is a precondition of the commit, and covers the files of a moved directory. A deletion by another thread or process is not recognized. |

Hadoop's `rename` returned false for every invalid argument, so `fs -mv` printed only "Input/output error". It now throws the cause, except for a move into the source (`SnapshotIT`).

## Open files

A length must cover every earlier flush and survive every recovery. The head's answer usually proves both; otherwise all three members must hold the shortest certain length.
Files under lease recovery are awaited. The command then stores each open inode with those extents, creates the snapshot, and stores the inode without them.
That saves the version and its ancestors' totals through the ordinary path, so open files need no table of their own.

## Listings

A page merges live and saved rows, and skips those of other times in steps of at most 1,024 rows each per task. It reads the saved rows first and bounds the live scan by them,
because each page of a deleted directory would otherwise skip all its remaining tombstones.

## Measurements

All are from four cores of a busy host (load 45 to 95), shared by one metadata member, three storage nodes and the clients, with real syncs. The tree had a million empty files.

| Per second; median and range of five alternating runs of 15,000 | Without snapshots | With 24 |
|---|---|---|
| Create and close | 8,500 (6,934-9,176) | 7,958 (7,084-9,055) |
| Set mode | 26,398 (22,518-36,805) | 26,712 (24,181-30,818) |
| Rename | 15,766 (14,592-16,910) | 15,385 (15,078-18,003) |
| Delete | 23,626 (22,186-25,127) | 22,791 (18,689-25,056) |

Each change of an existing file was its first since the snapshots, which is the worst case. The differences, at most 6%, are within the noise.

Each run below took 24 snapshots beside 2,000 logs with 2,000 flushes per second in all. No file was shorter than its last flush.

| Length queries | Creation, ms | Flush p99 during creations, ms | Between them |
|---|---|---|---|
| Batches of 256, two runs | 32-397 | 36, 21 | 14, 5 |
| A window of 32, three runs | 37-454 | 28, 17, 13 | 7, 11, 7 |

The first creation of a process is the slowest. No flush waits for a snapshot, but the queries compete for the cores. The runs did not alternate, so the window's gain is unproven;
it was kept because one silent node no longer holds up a whole batch.

Listing 300,000 entries took 0.97 s live, 0.85 s in a snapshot, and 0.97 s there after their deletion. One entry behind 300,000 newer ones took 0.22 s. Each is one run.

## Checks

`SnapshotModel` copies the tree before each snapshot. `SnapshotPropertyTest` compares random commands with it, and `ImmutableSnapshots` the simulator's logs.
The simulator found one bug, in two of 1,200 seeds: after a restore, the length of a deleted file that a snapshot needed could be undecided, and no path let an operator decide it.
`recover-lease --longest` now accepts the path that `admin recoveries` shows.

## Bug: files near the path limits could not be read in a snapshot

**How it showed.** A model tester could not restore a file at depth 256 with `cp -p`. A path near 8,192 bytes failed too.

**Cause.** `/.snapshot/NAME` counted toward both limits.

**Fix.** Queries of snapshots allow two more components and 266 more bytes. Live paths and log entries keep their limits. `fsck` of such a path also asked the trash, whose refusal it now takes for no entries.

**Test.** `SnapshotCommandsTest.pathLimitsLeaveRoom…` and `SnapshotCommandsIT.fileAtBothPathLimitsIsRestored` failed without the fix.
