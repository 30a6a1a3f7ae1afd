# Reading logs whose bytes are scattered

## Problem

With 500 logs per node, two consecutive records of one log are 160 KB apart. A log of one minute has 12,000 of them.

## Options

The commit "Add three alternatives to the log cache for comparison" has the first three, behind a system property.

| Design | Reads come from |
|---|---|
| Index | The log, one read per record |
| Page cache | The same, but the log is written without `O_DIRECT` |
| One file | A file that one of three replicas extends every 256 KiB. The benchmark always reads that replica, which a real client could not ensure. |
| Cache (chosen) | Pages of each replica in bounded memory, and the index after a restart or eviction |

## Counts

`benchmark-store WORKLOAD 2 500 18 6 storage.rewrite.delay=1s`, one run each on a busy machine, so only counts are
given. A third of the replicas are read, and every byte is verified. Each cell has device bytes written and read per
replica byte, and thousands of read calls on the log for 3.6 million records.

| Design | Tailed | Read once and deleted | Kept | Replayed after a restart |
|---|---|---|---|---|
| Index | 1.24, 1.16, 242 | 1.27, 1.29, 1,019 | 2.00, 1.15, 2,892 | 1.26, 1.23, 1,282 |
| Page cache | ?, 0, 252 | ?, 0, 1,020 | ?, 0, 2,913 | ?, 0, 1,297 |
| One file | 1.48, 0, 0 | 1.48, 0.18, 0 | 2.06, 1.15, 1,946 | 1.54, 0.56, 219 |
| Cache | 1.28, 0, 0 | 1.28, 0, 0 | 2.04, 0, 0 | 1.25, 1.23, 1,285 |

A quarter of the kept bytes were still in open logs at the end, so that column's limit is about 2.25.

- Reading a third of the replicas through the index reads the whole log, because every page has a record of one of them.
  Total device traffic is then higher than in version 1.
- One file per block misses the goal of 1.4, and does not help kept logs.
- The page cache would survive a restart and need no setting, but costs a system call per record and read. Its written bytes
  are unknown: `/proc/self/io` reported 74 to 183, presumably because this kernel charges a whole large folio for
  each small write. On a whole cluster the same counter gave 1.1 to 3.0, so `/proc/diskstats` is the better source.
- The index is small in every design: a checkpoint had 0.9 to 1.2 MB for 540 MB of live bytes, at 21 bytes per
  extent, of which memory holds 12.

The price of the cache is memory, about 1.1 GB per node for the main job. When it is nearly full, the store rewrites
from memory instead of evicting, because the first row shows that eviction costs a read of the log in addition.

## Evicting under overload

Rewriting from memory is right until the rewrite takes the core or disk for which flushes wait. A shard whose credit reports overload, and for 5 s afterward, now only evicts.
The journal's limit still forces rewrites, so an overload that never ends defers them and does not avoid them.

Four nodes on one core of a busy machine, with caches of 128 MiB and 160 MB/s offered by 400 writers. Each cell has three phases of 6 s of one run, and runs alternated.

```sh
run-flow-control . DIRECTORY 4 400 blocking 0 '20:20:0:taskset -acp 0-2 $PPID' '3:2000:0:$PIN 3' 6:2000:0 6:2000:0 6:2000:0
```

| | MB/s | Least share of a writer |
|---|---|---|
| Rewriting | 33, 44, 51; 34, 45, 55; 35, 46, 54 | 0.60 to 0.87 |
| Evicting | 48, 52, 58; 65, 64, 65; 47, 50, 61 | **0.20 to 0.43** |

No chain changed. Goodput rose by 28%, but **the least share fell below one half,** for [a reason in the idle windows](credits.md#one-head-took-the-others-share). The guess that heads differ in their base latency was wrong: without that term in `CreditBudget`
it was 0.31 to 0.46. With 60 writers of 2.4 MB/s each, two runs that evicted stored 41 MB/s and one that rewrote 29. In the last phase one writer then had no share, against 0.32.
Those streams are fast enough to count as bulk, and probably waited for a background share at its minimum. That minimum has since been raised to its old value, without a new run.

## What an evicted log costs to read

`benchmark-store REPLAYED 1 LOGS SECONDS 60`, on a disk that answers a random read in about 60 µs. Each record costs one read call, where the cache needs none.

| Rule | 500 logs: the first log; a third of all, s | 150 logs | 60 logs |
|---|---|---|---|
| Load a segment after eight extents | 0.25, 0.12; 0.7, 0.6 (10 s of records). 0.08, 0.07, 0.11; 0.4 (7 s) | 0.13, 0.14; 0.3, 0.2 | 0.03, 0.04, 0.04; 0.1 |
| Also load the span of records that are at most 256 KiB apart | 0.49, 0.36; 1.2, 0.9 (10 s) | 0.19, 0.21; 0.3, 0.3 | |
| **At most 32 KiB apart, or what 250 MB/s transfers during the last record's read** | 0.08, 0.08, 0.08; 0.4 (7 s) | | 0.04, 0.06, 0.05; 0.1 |

**That sequential is always faster was a wrong guess.** One log among 500 is 0.2% of the bytes that its span has, and this disk seeks quickly. The chosen rule gains nothing here either.
It is for a hard disk or a saturated one, where a read takes milliseconds. I had none to time; in `JournalSpaceTest`, it reduces 640 device reads to at most 80.
