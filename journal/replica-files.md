# Replica files and the direct path

## Problem

Sealed replicas must survive the loss of the journal, 750,000 of them must load within 30 s, and bulk data
must be written once, without delaying flushes much.

## Layout

The rejected options were not built.

| Checksums | Assessment |
|---|---|
| In a second file | Twice the inodes and syncs |
| After each chunk | Chunks lose page alignment, so appends rewrite acknowledged pages and reads need scatter lists |
| All in a trailer | Each checkpoint carries up to 128 KiB per open 128 MiB block |
| One page after each 4 MiB (chosen) | Append-only and aligned; at most 4 KiB are pending |

A seal below the stored length does not truncate. Truncation would rewrite an acknowledged page, which needs
its own journal record and recovery step, to save at most one write window.

The file name holds everything the index needs, so there is no index file to compact or to disagree with the
directory. A store with 750,000 sealed names opened in 3.2 s, twice, and used 108 MB more heap than an empty
one. The files were empty and the directory was cached; a cold start was not measured. The index is a
`TreeMap`; primitive arrays would need 32 B per replica instead of 144 B.

## Sync step

Single runs of 2 to 4 s on one virtual disk, stores in one JVM without networking, with a throwaway driver.
Six stores each write one 8 MiB block at a time. Figures are per 1 s interval, without warm-up intervals.

| Step | Bulk alone | Bulk beside 600,000 appends/s on 12 stores | p50 of those appends | p99 |
|---|---|---|---|---|
| 512 KiB | 690 MB/s | 500–560 MB/s | 7–8 ms | 16–22 ms |
| 512 KiB, second run | | 350–500 MB/s | 7–11 ms | 31–33 ms |
| 2 MiB | 960 MB/s | 730–880 MB/s | 12–15 ms | 24–36 ms |
| 4 MiB | 890–910 MB/s | | | |
| 8 MiB | 1,110 MB/s | | | |

The step is 2 MiB, and 512 KiB while journaled appends arrive. Above 2 MiB the runs show no consistent gain,
and the gain of the short step is consistent only at p50. The same appends without bulk writes or write-back
have a p50 of 1.3 ms, so unthrottled bulk writes on the journal's device still multiply flush latency: the step
bounds each burst, but not the device's utilization. Pacing by observed journal latency, and `O_DIRECT` for bulk
data, are untried. Pacing needs to exempt recovery copies, which the store cannot identify yet.

## Other figures

- Verified 1 MiB reads from the page cache, one store, four read threads: 11 GB/s.
- Create, append 1 KiB and seal on 12 stores: 6,300 replicas/s at a p50 of 2.2 ms, limited by the driver's 48
  paced writers. After 3 s, 16,000 of 18,000 were finalized.
