# Bulk streams, alone and beside log writers

Two 32-core virtual machines with one virtual disk each: A, and B, whose disk is faster. Unless stated
otherwise, there are 12 storage nodes and 8 MiB blocks, on JDK 17. Lists of three figures are alternating
runs on B; single figures are single runs on A.

## The disk

`fio` on A, 1.5 s each, beside a writer of 16 KiB with `O_DIRECT | O_DSYNC` that stands for the journal:

| Bulk writers | MB/s | Journal p50 / p99, ms |
|---|---|---|
| 1, a sync per 512 KiB | 459 | 0.3 / 0.7 |
| 2, the same | 637 | 0.6 / 1.3 |
| 6, a sync per 2 MiB | 1,342, 1,220 | 0.9 / 9.5 |
| 12, a sync per 8 MiB | 1,500 | 0.5 / 67 |
| 1, `O_DIRECT` writes of 256 KiB, a sync per 2 MiB | 740 | 0.4 / 0.9 |
| 6, `O_DIRECT` writes of 2 MiB with a sync | 993 | 10 / 20 |

Journal latency follows the bulk bytes in the device queue. One node bounds those with its sync step, but
12 nodes on one disk do not. `O_DIRECT` was not built: it gains only at low concurrency, and needs aligned
copies of the packets.

The file system is mounted with `discard`. From `iostat`, a deletion costs about 0.13 ms per extent plus
0.13 ms per MB, so the disk is saturated for seconds after each benchmark.

## Cost per streamed MiB

Counts are from the code, for all three replicas of a write.

| | Write | Least possible | Read | Least possible |
|---|---|---|---|---|
| Copies | 10 | 9 with plain sockets and the page cache | 4 | 1 |
| CRC32C passes | 7 | 4 | 2 | 1 |
| Socket calls, at least | 12 | | 4 | |
| File syncs, and as many journal syncs | 1.5 | 0.4 | | |
| Disk bytes | 3 MiB | 3 MiB | 1 MiB if uncached | 1 MiB |
| CPU time of client + servers, at first | 3.7 + 29 ms per MB | | 3.2 + 3.2 ms per MB | |

Writes were already at the disk's limit: 416 MB/s for one stream and 498 for four, of 1,500 ÷ 3. A third of the
CPU time is JIT compilation, because each of 12 nodes sees only 1,000 packets of a 2 GiB file. Copies and checksums
are about 10% of a node's samples, so `sendfile` was not built; it would also put disk waits on socket threads.

## Attempts

| Change | By itself | Decision |
|---|---|---|
| Cache large buffers. Netty frees empty chunks, and creating and freeing them took 11% of a reader's samples. | Cached read: 2,872, 3,041, 3,127 → 3,484, 3,527, 3,499 MB/s | Kept |
| Sync step of 8 instead of 2 MiB | Write with 128 MiB blocks: 551, 517, 483 → 564, 561, 595 MB/s. With 8 MiB blocks: 371, 596, 566 → 599, 584, 595. | Dropped: on a busy hard disk, acks would be further apart than the ack timeout |
| Read ranges of 4 instead of 1 MiB, with 16 MiB stripes | Cold JVMs: 2,202, 2,760, 2,618 → 1,391, 1,736, 1,826 MB/s, for 20% less CPU time | Dropped |

An uncached read of 2.1 GB read 3.7 GB from the disk. These kernels read 8 MiB ahead, beyond the end of the
4 MiB stripe that each replica serves. Medians of three runs with a warm reader that does not verify content:

| Stripe / window, MiB | Cached, MB/s | Uncached, MB/s | Disk bytes per byte | The last two with 128 MiB blocks |
|---|---|---|---|---|
| 4 / 32 | 3,499 | 2,050 | 1.43 | 2,090; 1.59 |
| 16 / 32 | 2,953 | 2,250 | 1.00 | 1,977; 1.33 |
| 4 / 64 | 4,892 | 2,312 | 1.44 | 1,991; 1.63 |
| 16 / 64 (chosen) | 4,104 | 2,675 | 1.00 | 2,170; 1.35 |

Disk bytes are the scarcer resource in production. The window exceeds 32 MiB only after 128 MiB of sequential
reading, so a reader of one split discards no more than before.

## Beside log writers

Two bulk writers and two readers of 512 MiB files beside 2,000 blocking writers, on new clusters:

| `storage.bulk.disk.percent` | 1,000 flushes/s | p99, ms | Bulk writes, MB/s |
|---|---|---|---|
| No bulk load | 135, 186, 191; on A 124 | 73, 38, 37; on A 76 | |
| 100 | 44 | 1,630 | 155 |
| 35 | 90 | 103 | 71 |
| 25 | 106, 90, 123 | 74, 1,704, 220 | 38, 61, 55 |
| 10 | 130, 140, 154 | 62, 63, 74 | 26, 28, 30 |

Two bulk writers beside 60 log writers. B's host was overloaded during the first pair.

| Percent | p50 / p99 alone, ms | p50 / p99 beside bulk, ms | Bulk writes, MB/s |
|---|---|---|---|
| 100 | 5.2 / 15, 5.6 / 13, 3.0 / 7.3 | 24 / 59, 15 / 28, 12 / 24 | 264, 316, 385 |
| 33 | 5.5 / 14, 1.6 / 4.4, 1.9 / 5.3 | 11 / 24, 2.6 / 9.0, 2.4 / 7.0 | 108, 166, 170 |

The local launcher sets 400 ÷ nodes, between 25 and 70, which leaves bulk writers about half of their unpaced rate.
A node with its own device is not paced: by the first table its bulk writes add about 1 ms, and a duty cycle would
make that less frequent without lowering the p99.

The first version suspended pacing while the buffer for direct appends was full, so that recovery copies could
enter it. Two streams fill that buffer permanently, so a recovery copy now suspends pacing explicitly.

In one run on machine A, 11 nodes repaired 1,099 MB in about 4 s beside 2,000 writers. The highest latency of the p99
writer per 100 ms averaged 82, 55, 41 and 37 ms in those seconds. In the other 15 it had a median of 42 ms and a
maximum of 102 ms. The whole run had 201,000 flushes/s, a p99 of 79 ms, and 14 pipeline recoveries.

### Collapse under steal time

While B's host was overloaded, 2,000 writers beside both kinds of stream, directly after a run of the writers alone,
had a p99 of 5.5, 14 and 0.6 s before these changes, and 6.9, 3.8 and 12 s after them. Alone they had 54 to 81 ms.
The first guesses, a full write-back buffer and a full journal, were not confirmed: in a later run that reached 2.8 s,
the sampled node buffered 71 to 90 of 134 MB and its journal never stalled. Steal time was 11 to 14 cores, and the
disk wrote 650 to 760 MB/s, where the logs alone need 720. The two other runs of that series had a p99 of 67 and 68 ms.

New JVMs also use 89% of the cores in user mode for about 6 s. One run had 72 pipeline recoveries without a fault, whose
sampled causes were unanswered probes. Measurements need a warm-up of at least 15 s.

Runs that included the deletion of a bulk file had a p99 of 108, 119 and 371 ms, at 1,300 to 2,600 discards/s.
A duty cycle did not prevent that, and a fixed rate could fall behind log rolling. Paced deletion now removes a tenth
of its backlog per second. Its gain was not measured.

## Command line

`put` of 2,000 files of 1 KiB took 8.7 s on A with 8 concurrent files, and 2.8, 3.1 and 2.8 s on B with 64.
Start-up was left unchanged: of 350 ms for `ls --help`, the script takes 35, the JVM 100, and the option parser most of
the rest. Mapping the class archive without relocation saved 25 ms.

## A regression that was a cold cluster

One stream of 0.5.0 wrote 208 MB/s, where 0.4.0 had written 525. The first figure was from a new cluster, and the comparison was wrong: **both releases are that slow on their first stream.**
`bench stream` on 12 nodes and 32 cores, with clusters in alternation:

| MB/s | be5656da | 9a6d3f5d |
|---|---|---|
| First stream of a cluster | 154, 198 | 185, 209 |
| Second stream, one run | 508 | 532 |
| Its read from the page cache | 2,127 | 2,770 |
| CPU time of the compiler threads during the first; the second, s | 124, 111; 22 | 135, 115; 18 |

The suspected commit 90108e25 cannot act here: no task of a stream ran beside a busy log. The guess that new pages of the page cache are slow was wrong too, since a first stream with `O_DIRECT` wrote 224 MB/s.
Twelve JVMs compile at once, and the servers take 50 to 74 instead of 17 ms of CPU time per MB. Whether that is the rest of the warm-up's queue or the bulk path, which the warm-up omits, is not known.

A warm stream is at the disk's burst limit of 1,500 MB/s for three copies. In single runs, steps of 8 MiB gave 493 MB/s, and no poll pacing 499. Four streams directly after those wrote 292 MB/s, probably
because the disk's [burst had ended](background-throttle.md#fourth-pass-a-target-that-follows-the-tail). Five times HDFS would need about 700 MB/s, which this disk cannot give.

## Open

On machine B, a write directly after the command line cases reached only 122 to 143 MB/s, three times. The cause is
unknown; slow first use of memory for the page cache would explain it ([disk-scheduling.md](disk-scheduling.md)). The same sequence with 1 GiB on machine A reached 395 MB/s.
