# The journal at 15 logs per node

## Problems

| Observed on a00744f | Cause |
|---|---|
| Most bytes were rewritten before any seal | A batch is 8 to 12% full, and the log was limited to four times its live bytes |
| A synced write to a sparse segment took 1.6 times as long | It also commits an allocation |
| Several shards filled a disk with segments | Each compared the free space with its own part of `storage.journal.size` |
| 2,100 open logs tripled `storage.journal.max.size` | Each had an allowance of 32 KiB for relocations |
| A lease recovery stayed pending on full disks | The shorter member refused the bytes that it lacked |
| The cold read of a log took one disk read per flush | Its records are 50 KB apart |

`JournalSpaceTest` and `SpaceScenarioTest` reproduce them. `JournalBudget` replaces the amplification limit, the shortage flag and the
allowance with one quantity, the room, which shrinks continuously as the disk fills.

## Growing the log

`benchmark-store REPLAYED 12 15 45 60 storage.journal.size=64MiB`: 12 stores without a network on one disk of a quiet 32-core machine, three
alternating runs each. The small preallocation makes the log grow for 38 of the 45 s. The commit "Remove the switch that compared ways
to grow the journal" has the variants in its parent.

| | p50, ms | p99 | p99.9 | Device bytes per byte | Rewritten |
|---|---|---|---|---|---|
| a00744f, which does not grow | 1.2 | 2.0, 2.1, 2.1 | 3.1, 3.5, 3.6 | 10.1, 10.0, 10.0 | 95 to 97% |
| Sparse segments | 1.5 to 1.6 | 3.0, 2.7, 3.5 | 4.4, 3.7, 5.2 | 6.3, 6.6, 5.9 | 0 |
| **Zeroed segments** | 1.2 | 2.2, 2.1, 2.1 | 3.1, 3.1, 3.0 | 15.6, 16.0, 16.2 | 0 |

Sparse segments write least only because slower writes make larger batches. Latency decided. Zeroing happens once per segment, so a log
that has reached its size writes about 9 bytes per byte; that is a00744f's figure less its rewrites, and was not measured.

**Not rewriting gains no latency here, and costs space:** about 9 MB/s for as long as the oldest byte lives. It gains the data disks' writes and syncs.
A log whose batches exceed a page still grows into sparse segments. Zeros would double the dense load's 400 MB/s during its growth. That choice was not measured.

## The device bytes were not cut

Every flush needs a synced write of at least one page, and 15 logs rarely share one: 4,096 ÷ 300 is 13.7.

| Option | Why not |
|---|---|
| Writes of 512 bytes | The JDK aligns `O_DIRECT` to the file system's block, a 512e device would rewrite a page with acknowledged bytes, and 0.2.0 could not replay it |
| Wait for more records | 1 ms between syncs raised the p50 from 1.65 to 2.07 ms ([node-shards.md](node-shards.md)) |
| Alternate between two pages until one is full | Ten times less space, but the same device bytes, and a new format and torn-write rule |
| Pack old segments inside the journal | A rewrite under another name |
| Fewer shards | Done: 2 instead of 8 on 32 cores. Each further shard moves the ratio toward 13.7. Not measured. |

## Cold reads

Reading the span sequentially takes few calls, but 200 MB for a log of 1 MB. Parallel reads keep one read per record. The padding is written anyway,
so a batch that is half empty now repeats about 3 KiB of one log in a record that points past the nine it replaces. It is an ordinary
Append that overlaps, so 0.2.0 replays and reads it; I checked that with its jars on five logs of 600 KB.

| `REPLAYED 1 15 18 60`, one run each on a busy machine, so counts only | Read calls for six logs of 1.08 MB |
|---|---|
| a00744f | 21,732 |
| Merged records | 4,428, of which some of the gain is from reading to the end of the page at once |

In the runs above, the first log of 2.7 MB took 0.13 to 0.15 s, and replaying a third of the logs read 0.96 to 1.01 device bytes per stored byte. a00744f took 0.03 to 0.10 s there,
because it had rewritten 95% into files. A dense log has no padding, and still costs one read per record.

## Objects in the cache

A page of 32 KiB was four objects. It is now an index into arrays. With 500 logs for 28 s, a class histogram counted 209,000 live objects
and 13.2 MB before, and 137,000 and 10.6 MB after. The index already had only arrays. What remains grows with replicas, not bytes.
On the quiet machine, `TAILED 4 500 14 60` with `-Xmn192m` has one young collection per run. It took 7.0, 12.1 and 8.7 ms before, and 5.6, 6.4 and 5.3 ms after,
with 32 cores. Device bytes stayed at 1.22 to 1.23 per byte; 14 s is too short to judge that.

The rewrite exposed a bug of a00744f: after a partial eviction, bytes that were loaded for a relocation could overlap the first page, and
appeared twice in the relocated record. `ReplicaBufferTest` fails on the old class. No run of a whole store has shown it.

## Zeroing for larger batches, and larger segments

The limit of one page per batch was a guess. [segment-growth.c](programs/segment-growth.c) fills new segments with synced batches, and counts the zeros against the device's time.
Two alternating runs each, on a virtual disk that other programs also used, in MB/s of batches:

| Batch, KiB | 12 logs, sparse | Zeroed | 200 logs, sparse | Zeroed |
|---|---|---|---|---|
| 4 | 78, 76 | 178, 172 | 215, 180 | 202, 274 |
| 16 | 275, 295 | 448, 461 | 549, 511 | 503, 514 |
| 32 | 510, 600 | 555, 493 | 802, 792 | 613, 598 |
| 64 | 753, 746 | 642, 596 | 1,021, 1,018 | 719, 767 |

**Zeroing every segment would lose a quarter of a saturated disk**, so the limit is now 16 KiB. A saturated device makes larger batches, which turns the zeros off.
Recycled segments need neither. Preallocating the whole log was rejected by calculation: 400 nodes would write 38 GB before they are ready.

A segment's zeros used to be written at once, at half of the device's time and on all nodes together. They now follow the log at twice its rate. The gain of that alone was not resolved.

A segment was a sixteenth of `storage.journal.size`, which is 512 KiB on 400 local nodes, with a checkpoint for every 2 MiB. In a prototype, 4 MiB reduced the file threads that waited for the disk from 370 to at most 60.
The launcher now sets `storage.journal.min.segment.size`. Deriving it inside the node was rejected: the log needs 16 segments, and a node would exceed the space that its operator has allotted.
