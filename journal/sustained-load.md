# The tail under sustained load

## Problem

After the rewrite of the engine, runs of 16 to 26 s gave a p99 of 40 ms alone and 58 ms beside 1 GiB streams, which looked
like a met target. The longer runs in [performance.md](../docs/performance.md) gave 115 to 161 ms over 120 s, and 1.6 to
4.3 s over 45 s beside 2 GiB streams. Short windows misled once more: they end before, or just after, the first log rolls.

## One diagnostic run

The code of d2a16e7, 12 nodes on 32 cores, the main job beside two 2 GiB writers and two readers, 15 s of warm-up. Its p99 was
1.3 s. Logs start to roll at second 15 of the measurement.

| Second | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|---|---|
| Median writer, mean of the 100 ms maxima, ms | 40 | 28 | 30 | 35 | 489 | 156 | 157 | 410 | 30 |
| Highest value of the p99 writer, ms | 279 | 114 | 94 | 164 | 2,212 | 1,049 | 1,565 | 2,073 | 59 |

- Garbage collection does not explain it. The longest pauses were 50 ms in the one storage node that was logged, and 21 ms in the driver.
- CPU time does not either: 7 to 9 cores were idle before the stalls, and 12 to 19 as they began.
- The device wrote 870 to 940 MB/s at 0.3 to 0.4 ms per write, and then 505 MB/s at 3.9 ms. It read almost nothing until then.
  The samples end at about second 25.
- Over the whole run it read 0.24 bytes per replica byte, so later reads missed the caches.

So the disk slows down, and the logs then wait. The untested guess is that twelve nodes each schedule their own queue on
a device that they share, and together leave too much of it to bulk writes. Next: record each class's bytes and wait time
during a stall, repeat with the streams on another disk, and find which reads reach the device.

## Restart time

One of 12 nodes was killed after 22 s of 2,000 asynchronous writers and started 0.5 s later, while the load continued for
about 5 s. The versions alternated. The time runs from `cluster start-node` until `/ready` answers.

| | Seconds |
|---|---|
| e5083e0 | 8.7, 4.5, 4.1 |
| d2a16e7 | 4.2, 3.5, 5.1 |

## 1,000 nodes on one host

One start with the code of d2a16e7 was ready in 54 s. The idle nodes had a mean of 45 MiB PSS and 17 threads.
