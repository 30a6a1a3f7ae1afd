# One fair queue per device

## Problem

Version 1 shared a disk with three lanes, a pacer, two yield timers and a deletion delay
([disk-scheduling.md](disk-scheduling.md)). Its budget and index were node-wide, so one blocked disk paused all bulk writes.

## Design

Start-time fair queuing over task durations. The log is a class that never waits, and whose virtual time is the elapsed time
while flushes are frequent. Bytes were rejected as the unit: twelve processes share the benchmark's disk, and
each one learns that the disk is busy only from its own tasks' durations.

## Measurements

2,000 blocking writers on 12 nodes, 32 cores, one disk, Java 17. **One run per row**, and other parts of the system changed too.
The first three rows are from one machine, the others from a second.

| Commit and case | Seconds | Steal, cores | 1,000 flushes/s | p50 / p99 / p99.9, ms | Bulk written / read, MB/s |
|---|---|---|---|---|---|
| e5083e0 | 45 | About 7 | 75 | 68 / 2,130 / 2,638 | |
| e9da989 | 100 | 8.2 | 82 | 44 / 436 / 774 | |
| e9da989, two stream writers and readers | 45 | 0.3 | 55 | 102 / 2,933 / 4,014 | 65 / 3,211 |
| 83f6125 | 25 | 1.7 | 153 | 20 / 87 / 150 | |
| 83f6125, the same streams with 512 MiB files | 25 | 1.0 | 113 | 27 / 175 / 256 | 86 / 1,360 |
| 83f6125, another program writes 620 MB/s for 15 s | 30 | 0.1 | 174 | 18 / 77 / 206 | |

The device wrote 1.07 bytes per replica byte in the second row and 1.13 in the fourth. Its mean write took 0.3 to 0.7 ms, so
the disk explains little of these latencies.

Charging only durations was a wrong guess for reads. A hit in the page cache is cheap for the device, so readers took
3.2 GB/s, and sending that occupied the loops that also carry flushes. Since 83f6125 a large read has the bulk weight and counts as
1 GB/s at most. Its gain was not measured alone.

Bulk writes get far less than half of the remaining bandwidth at the local launcher's weight of 33. Higher weights were not measured.

Without logs, from e5083e0 to e9da989, one stream wrote 551 and 470 MB/s, and four wrote 498 and 503.

The cache's first touch of memory took 1.0 to 1.2 cores on this hypervisor while it grew, on I/O threads. The JVM cannot
reach a safepoint while it zeroes a direct buffer, so the slabs were reduced from 32 to 2 MiB. Waits for a safepoint still reached 26 ms.
