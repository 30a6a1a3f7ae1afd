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
