# The figures of 0.6.0

8ce9f3bd (old) and df6ebda8 (new) ran alternately, old first, on a fresh 32-core host (AMD EPYC, 128 GiB), without a warm-up run.
All 12 storage nodes share one disk. Every run is listed in its order. Latencies are in ms, from a record's due time to the return of its flush.
Steal is in cores: the mean and the highest of the 5 s intervals, warm-up included.

Both commits were built with `mvn -q -T8 package -DskipTests -Dquick -pl chainfs-cli -am`, and both used the programs of df6ebda8.

## Light, `put` and Dense

Each run consists of these commands, each on a new cluster whose data is deleted afterwards:

```sh
export INTERVAL_SECONDS=5
journal/programs/profile-logs CHAINFS_HOME NEW_DIRECTORY --writers 60 --prefill staggered --block-size 128MiB \
  --roll-interval 0s --warmup 25s --duration 24s --fault kill@2s --fault freeze@21s
journal/programs/measure-release CHAINFS_HOME tree
journal/programs/profile-logs CHAINFS_HOME NEW_DIRECTORY --writers 2000 --warmup 15s --duration 40s --stream-writers 2 \
  --busy-writers 20 --busy-factor 10 --fault kill@10s --fault freeze@28s
```

No run failed, and every `bench wal` reported 0 errors. **Old 1, and the Light part of new 1, had high steal time** and are not comparable with the other runs.

### Light

| Run | p50 | p99 | p99.9 | Highest after the kill | After the freeze | Flushes/s | Chain changes | Blamed without a fault | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 12.2 | 124 | 860 | 1,180 | 651 | 7,350 | 29 | 2 | 12.66, 15.3 |
| New 1 | 1.84 | 6.2 | 12.7 | 48 | 37 | 11,981 | 29 | 0 | 2.58, 8.6 |
| Old 2 | 1.63 | 7.2 | 64.8 | 222 | 36 | 11,938 | 54 | 5 | 0.00, 0.0 |
| New 2 | 1.60 | 9.2 | 40.2 | 63 | 40 | 11,907 | 29 | 0 | 0.00, 0.0 |
| Old 3 | 1.59 | 6.0 | 18.9 | 180 | 33 | 11,971 | 29 | 0 | 0.00, 0.0 |
| New 3 | 1.70 | 8.4 | 30.8 | 42 | 47 | 11,934 | 35 | 0 | 0.02, 0.2 |

No new run exceeded 100 ms. In the two pairs without steal, the new p99 and the highest latency after the freeze were worse. BookKeeper was not run.

### Dense

| Run | p50 | p99 | p99.9 | Highest after the kill | After the freeze | Flushes/s | Stream MB/s | Chain changes | Blamed without a fault | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 795 | 17,302 | 22,938 | 24,379 | 19,005 | 20,309 | 29.4 | 1,063 | 4 | 8.15, 9.7 |
| New 1 | 60 | 2,007 | 3,047 | 2,621 | 4,489 | 57,093 | 30.5 | 1,061 | 1 | 0.02, 0.1 |
| Old 2 | 38 | 4,358 | 6,390 | 7,209 | 7,209 | 92,687 | 37.7 | 1,082 | 7 | 0.00, 0.0 |
| New 2 | 91 | 2,245 | 3,113 | 4,719 | 1,425 | 43,599 | 25.1 | 1,039 | 3 | 0.08, 0.2 |
| Old 3 | 58 | 5,833 | 8,651 | 1,589 | 9,306 | 74,217 | 47.3 | 1,077 | 5 | 0.00, 0.0 |
| New 3 | 101 | 3,834 | 6,390 | 4,325 | 8,061 | 45,319 | 38.3 | 1,065 | 2 | 0.03, 0.1 |

**T4 (a median of 1 s, and no run above 2 s) is missed:** the new medians are 4.3 s after the kill and 4.5 s after the freeze.
Every new run has a lower p99 than old 2 and old 3, but a higher p50 and fewer flushes/s.
New 2 and new 3 reached 2.8 and 3.4 s before the first fault, while the device's mean write time was 7 to 8 ms.
Old 2 has one stall in both fault columns: it begins at the freeze, and the highest latency from 10 to 26 s was 1,540 ms.

The highest latency in each 2 s after the warm-up:

```text
old 1  5668 4816 2801 1277 7372 7634 6356 4358 2359 483 24379 24379 22806 20840 18874 16908 14811 12779 10813 8781
new 1  475 200 122 91 2473 2621 2457 1925 1011 228 212 217 1769 1499 4489 3620 2572 2129 1949 301
old 2  155 118 133 131 419 413 1540 540 610 444 360 157 220 7208 7110 5111 3293 1286 130 143
new 2  2801 2801 2588 1925 4489 4718 3112 2818 2736 2949 2146 313 264 831 856 356 117 440 356 1425
old 3  684 139 94 72 450 942 178 638 536 1499 1589 712 232 3244 9306 7503 6356 4358 2342 397
new 3  3375 2473 1941 1490 2883 4325 3194 1859 432 125 132 133 761 3031 8060 7700 6029 4554 3162 2310
```

The device's written MB/s and mean write time in ms for each 5 s, warm-up included:

```text
old 1  343/1.0 554/1.0 710/1.1 420/3.3 641/1.3 611/0.9 735/1.0 423/2.6 344/4.6 354/4.6 358/3.9
new 1  444/0.2 604/0.3 716/0.3 425/4.3 439/1.8 481/6.1 642/0.8 1385/0.8 468/3.4 461/6.4 451/3.8 149/1.3
old 2  472/0.2 663/0.3 610/0.3 611/0.3 755/0.3 682/0.8 439/2.9 439/3.2 439/3.3 489/2.4 1354/0.6
new 2  420/0.2 643/0.3 711/0.5 391/8.3 422/6.3 453/7.0 417/6.4 658/1.0 1286/0.9 431/2.9 412/3.7 162/2.3
old 3  503/0.2 640/0.3 615/0.3 692/0.4 1200/0.5 484/2.2 425/3.7 439/3.4 438/4.4 460/4.3 939/0.9 354/2.7
new 3  460/0.3 668/0.3 726/0.9 410/7.4 432/3.9 451/6.6 843/0.7 1327/0.9 444/4.7 459/6.8 449/6.5 176/2.5
```

### 20,000 files of 1 KiB, in seconds

| Run | `put` | `ls -R` | `fsck` | `chmod -R` | Mean steal |
|---|---|---|---|---|---|
| Old 1 | 15.10 | 1.47 | 1.37 | 2.87 | 3.29 |
| New 1 | 10.34 | 1.46 | 1.23 | 2.47 | 0.01 |
| Old 2 | 9.72 | 1.41 | 1.05 | 2.02 | 0.01 |
| New 2 | 9.39 | 1.34 | 1.10 | 2.25 | 0.01 |
| Old 3 | 9.21 | 1.41 | 1.06 | 2.23 | 0.01 |
| New 3 | 9.85 | 1.49 | 1.16 | 2.46 | 0.02 |

## Light with skew and other fault times, and 2,000 writers without faults

These ran on another fresh 32-core host. No run failed, and every run reported 0 errors.

```sh
export INTERVAL_SECONDS=5
journal/programs/profile-logs CHAINFS_HOME NEW_DIRECTORY --writers 60 --prefill staggered --block-size 128MiB \
  --roll-interval 0s --warmup 25s --busy-writers 3 --busy-factor 10 --duration 30s --fault freeze@4s --fault kill@24s
journal/programs/profile-logs CHAINFS_HOME NEW_DIRECTORY --writers 2000 --warmup 15s --duration 20s
```

### Light, with the freeze first

| Run | p50 | p99 | p99.9 | Highest after the kill | After the freeze | Flushes/s | Chain changes | Blamed without a fault | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 5.06 | 18.0 | 40.7 | 52 | 86 | 11,580 | 31 | 1 | 4.38, 8.4 |
| New 1 | 2.01 | 6.5 | 13.0 | 43 | 46 | 13,083 | 34 | 0 | 0.28, 1.2 |
| Old 2 | 1.94 | 7.5 | 21.8 | 41 | 561 | 13,117 | 29 | 0 | 0.03, 0.1 |
| New 2 | 2.02 | 6.8 | 42.0 | 58 | 69 | 13,059 | 33 | 0 | 0.07, 0.1 |
| Old 3 | 2.34 | 200 | 1,720 | 52 | 2,359 | 11,973 | 37 | 0 | 0.11, 0.4 |
| New 3 | 1.84 | 5.9 | 10.2 | 42 | 51 | 13,263 | 30 | 0 | 0.00, 0.0 |

No new run exceeded 100 ms. In both fault orders, the long stalls of the old runs without steal followed the first fault.

### 2,000 writers without faults

For lack of time, this followed only the first pair of Light runs. **One run each, with unequal steal, does not establish a difference.** Neither run changed a chain.

| Run | p50 | p99 | p99.9 | Highest | Flushes/s | Steal | Device's MB/s and write time in ms for each 5 s |
|---|---|---|---|---|---|---|---|
| Old 1 | 29.4 | 350 | 438 | 586 | 100,339 | 1.77, 5.3 | 384/0.7 451/0.6 651/0.4 451/0.7 386/1.6 395/1.7 388/1.9 |
| New 1 | 29.2 | 118 | 210 | 498 | 110,921 | 0.39, 1.7 | 412/0.5 562/0.2 552/0.2 455/0.7 385/2.8 416/0.9 797/0.4 |

## Not measured

The Large shape (1,000 nodes) was not part of these runs.
