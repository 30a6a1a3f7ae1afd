# The figures of 0.5.0

**Problem.** [The performance page](../docs/performance.md) mixed seven commits, three older releases and single runs, so nobody could tell what the release does.
Its cases were measured again with [measure-release](programs/measure-release), on a virtual machine that ran nothing else: 32 AMD EPYC vCPUs, 128 GiB, one ext4 disk, Linux 6.18 and OpenJDK 17.0.15.
Its host had other tenants. 0.5.0 is ac1152e3, 0.4.0 is be5656da, and the older system ran first in each round. No run was discarded or had an error.

## 60 writers, a kill and a freeze

`measure-release HOME light-failures bookkeeper-failures`. 0.4.0 took part in the first three of five rounds. The page has the stalls.

| | 0.5.0 | 0.4.0 | BookKeeper |
|---|---|---|---|
| p50, ms | 1.70, 1.66, 1.55, 1.62, 1.57 | 1.66, 1.62, 1.60 | 5.92, 2.02, 1.86, 1.94, 1.95 |
| p99 through both faults | 5.2, 4.8, 4.8, 4.9, 4.4 | 289, 161, 276 | 5,800, 5,472, 4,620, 4,882, 5,210 |
| p99.9 | 10.6, 11.1, 11.1, 9.9, 10.0 | 979, 885, 934 | 10,945, 5,964, 5,800, 5,898, 5,931 |
| Chain changes | 30, 32, 33, 33, 40 | 30, 30, 32 | |
| Healthy nodes blamed | 1, 0, 1, 1, 1 | 0, 0, 0 | |
| Steal, cores | 0.03, 0.02, 0.01, 0.01, 0.01 | 0.01, 0.02, 0.02 | 3.99, 0.01, 0.01, 0.02, 0.02 |

BookKeeper's window is shorter and it has no prefilled ledgers, so compare only the stalls. The cause of the false blames was not examined.

The README's plot shows the run of each system with the median stall after the kill. [fault-latency.txt](programs/fault-latency.txt) has the data, and [draw-fault-latency](programs/draw-fault-latency) draws it.

## 2,000 writers

| `dense`: 120 s without faults | 0.5.0 | 0.4.0 |
|---|---|---|
| p99.9, ms | 205, 202, 135 | 8,159, 77, 91 |
| Highest latency | 750, 791, 418 | 9,765, 157, 260 |
| Worst writer's p99 | 191, 188, 111 | 8,520, 60, 63 |
| Chain changes | 0, 6, 0 | 0, 0, 0 |
| Device bytes per replica byte | 1.45, 1.50, 1.48 | 1.05, 1.16, 1.16 |

The device wrote about 540 MB/s for 0.5.0 and 420 for 0.4.0. In 0.5.0's first run it stayed near 400 for 50 s, and then caught up at 1,190. Its mean write time per 5 s was at most 0.6 ms under load in the
second and third runs of both releases, so slow phases of the disk do not explain the p99. 0.5.0 had more steal time in those two pairs, which the comparison does not correct.

| `dense-failures`: two streams, a kill and a freeze | 0.5.0 | 0.4.0 |
|---|---|---|
| 1,000 flushes/s | 84, 65, 69 | 88, 77, 53 |
| p50, ms | 39, 58, 54 | 35, 37, 116 |
| p99 | 831, 1,630, 3,277 | 1,180, 2,769, 4,719 |
| Streams, MB/s | 74, 66, 46 | 54, 58, 39 |
| Healthy nodes blamed | 4, 2, 1 | 2, 1, 0 |

The third run of each release met a slow phase: for 10 s, the device wrote 400 to 440 MB/s with a mean write time of 3 to 5 ms. The [earlier regression](#failures) of this case did not reappear, but the ranges overlap.

## 60 writers and streams

| `streams` | 0.5.0 | 0.4.0 |
|---|---|---|
| p50 alone, ms | 1.59, 1.87, 1.46 | 1.64, 1.73, 1.50 |
| p50 beside streams | 1.88, 2.16, 1.78 | 3.36, 5.47, 3.02 |
| p99.9 beside streams | 8.5, 10.2, 8.5 | 30, 20, 15 |
| Those streams' reads, MB/s | 593, 505, 456 | 1,833, 1,774, 2,052 |
| Steal beside streams, cores | 0.04, 0.60, 0.02 | 0.37, 3.54, 0.06 |
| Chain changes, alone; beside streams | 0, 3, 0; 1, 0, 0 | None |

The lower p99 costs two thirds of the streams' rate or more. The files had 512 MiB instead of the target's 2 GiB, and the windows of 15 s are too short to count as sustained load. Repair was not measured.

## Other interfaces

Here 0.5.0 is aeea0851. `new-stream tree interfaces` alternated with 0.4.0's `tree` and with `hdfs-stream`. The page has the main figures. The windows have 3 to 4 s, and the servers were still compiling.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| `put` of 20,000 files of 1 KiB, s | 10.4, 10.0, 11.4 | 14.3, 12.8, 13.5 |
| `ls -R` | 1.41, 1.46, 1.39 | 1.02, 1.32, 1.32 |
| `fsck` | 1.28, 1.10, 1.19 | 20.4, 21.3, 22.9 |
| `chmod -R` | 2.55, 2.22, 2.71 | 55.1, 63.9, 51.7 |
| Third `ls` without TLS | 0.46, 0.44, 0.44 | 0.50, 0.51, 0.44 |
| First `ls` on a new cluster of three nodes with TLS | 1.34, 1.27, 1.28 | 1.84, 1.74, 1.61 |
| The third, which the page has | 1.00, 0.99, 1.07 | 1.67, 1.97, 1.63 |
| Steal in `tree`, cores | 0.16, 0.01, 0.45 | 0.04, 0.01, 0.02 |

| 0.5.0 alone | |
|---|---|
| 200 Java writers: p50; p99, ms | 2.2, 2.1, 2.3; 19, 12, 14 |
| 2,000 gateway writers at 100 ms: p50; p99, ms | 2.7, 3.1, 2.7; 32, 22, 59 |
| The gateway's CPU per flush at that load, µs | 177, 188, 176 |
| S3 with 4 KiB and 64 callers: Put; Get per second | 1,916, 1,692, 1,926; 12,454, 7,739, 10,115 |
| `mkdir` p50 with 100 watchers; then none; then 100, ms | 3.2, 4.2, 3.5; 2.9, 3.5, 2.9; 2.7, 3.6, 2.9 |
| Delivery p99 in the last of those phases, ms | 0.3, 0.5, 0.3 |
| Steal in `interfaces`; `new-stream`; `hdfs-stream` | 0.07, 0.27, 0.14; 0.09, 0.04, 0.61; 0.14, 0.09, 0.01 |

The follower's logs had 10,000 flushes/s in all. Warm-up hides the watchers' cost, so its target of 5% is undecided. The stream on a new cluster has about half the write rate of the page's warm one; HDFS was only measured new.

**Not measured.** The mount did not start, because that machine lacked libfuse3, so T15 has only [figures from a busy host](mount.md#mount-python-and-watches-against-their-targets).
Neither were a slow or cut-off node, four streams, snapshots, `sync`, MinIO or large S3 listings.

## Earlier figures

These were on the page during development. Each names its commit, and "0.5.0" means that commit. Other entries have the [restart of 10,000 logs](cluster-restart.md#10000-logs),
[snapshots](snapshots.md#measurements) and [mirrors](mirroring.md#measurements).

### Failures

A virtual machine with 32 vCPUs and one virtual disk runs the driver, 12 storage nodes and 3 metadata members, with the local
launcher's defaults and real syncs. The commit is 882e7b70, and steal time was at most 0.3 cores. BookKeeper 4.18.2 has its default timeouts, and ran at another time.

```sh
bin/chainfs bench wal --storage-nodes 12 --writers 60 --prefill staggered --block-size 128MiB --roll-interval 0s \
    --warmup 25s --duration 25s --fault kill@2s --fault freeze@22s
chainfs-bench/peers/compare --nodes 12 --systems bookkeeper-own-clients --peer-set journalFlushWhenQueueEmpty=true \
    --workload 'wal --writers 60 --roll-interval 0s --warmup 20s --duration 17s' --fault kill@2s --fault freeze@4s
```

| Highest latency of 60 writers, ms | 0.5.0 | 0.4.0 | BookKeeper | Target |
|---|---|---|---|---|
| After a kill | 56, 49, 264 | 522, 717, 541 | 90, 97, 70 | None above 100, and a median of 50 and of half BookKeeper's: **missed** |
| After a freeze | 47, 38, 43 | 1,237, 1,212, 1,589 | 6,029, 5,145, 5,997 | The same |

In the run with 264 ms, a change copied for 227 ms. With 4 to 6.5 cores of steal time, 0e03c7d7 took 56, 358 and 1,090 ms after a kill, and 96, 167 and 109 after a freeze.
ChainFS restores the third copy of the open block before a flush returns, and BookKeeper does not. The [entry](chain-change-tail.md) has the phases and their floors.
A freeze during an election cost 0.7 to 0.8 s in three runs, two of them with faster standby copies than the release has. Three nodes that froze together cost 3.1 and 3.8 s, which **misses** the target of 2 s.
A node that paused for 200 of every 250 ms cost 53, 45 and 119 ms, in three runs of e175e129 alone.

The next runs saturate the machine's disk, with 500 chains per node. The commit is 0d09849e. The first pair of runs had 2 to 5 cores of steal time.

```sh
bin/chainfs bench wal --storage-nodes 12 --writers 2000 --warmup 15s --duration 18s --stream-writers 2 --fault kill@2s --fault freeze@10s
```

| 2,000 writers and two streams | 0.5.0 | 0.4.0 | Target |
|---|---|---|---|
| Highest latency after a kill, s | 9.5, 6.3, 4.4 | 6.5, 2.0, 1.1 | 0.5: **missed** |
| After a freeze, s | 8.8, 6.1, 0.8 | 2.8, 2.4, 9.6 | 0.5: **missed** |
| p50, ms | 138, 909, 68 | 72, 38, 46 | |
| 1,000 flushes/s | 34, 15, 69 | 49, 85, 72 | |
| Streams, MB/s | 11, 13, 37 | 50, 67, 47 | |
| Slow disk, of 18 s | 12, 15, 9 | 6, 6, 9 | |

The logs need 380 MB/s. Standbys and streams exceed what that disk sustains, so it falls to about 380 MB/s for [phases that decide the figures](standby-pacing.md).
Without streams and faults, standbys reduce 173,000, 200,000 and 222,000 flushes/s to 84,000, 142,000 and 146,000. The target of 5% is **missed**.

### One machine

The same cluster without faults, on Java 17. Both drivers have the [client's JVM options](../docs/use/java-api.md). The commits are 1ca0a37 and a00744f.

```sh
bin/chainfs bench wal --directory D --writers 2000 --warmup 15s --duration 120s
```

| Case | Figure | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|---|
| 2,000 writers for 120 s; logs roll and are verified and deleted | 1,000 flushes/s | No loss: **missed** | 144, 162, 90 | 173, 149, 213 |
| | p99, ms | 25: **missed** | 68, 194, 1,688 | 165, 344, 132 |
| | p99.9, ms | 50: **missed** | 139, 631, 3,785 | 260, 717, 295 |
| | Worst writer's p99, ms | | 80, 799, 3,834 | 221, 618, 194 |
| | Chain changes without a fault | | 0, 0, 0 | 0, 0, 0 |
| | Device bytes per replica byte | 1.25 | 1.14, 1.16, 1.09 | 1.15, 1.15, 1.18 |
| | Steal time, cores | | 0.5, 0.2, **8.5** | 0.2, 0.5, 0.0 |

### Streams

12 nodes share one disk of a 32-core virtual machine. The commit is db4beb04, and the [entry](background-throttle.md#fourth-pass-a-target-that-follows-the-tail) has the limits.

```sh
bin/chainfs bench wal --directory D --writers 60 --warmup 8s --duration 15s --stream-writers 2 --stream-readers 2 --stream-size 512MiB
```

| 60 logs | p99, ms | Written; read, MB/s | Steal, cores | Target |
|---|---|---|---|---|
| Alone | 6.2, 5.6, 4.3 | | 0.5, 0.1, 0 | |
| Beside two stream writers and two readers | 6.4, 5.7, 4.8 | 39, 33, 24; 564, 557, 504 | 0.2, 0.2, 0 | 1.5 times. 80% of the free bandwidth: **missed** |

On another machine, with up to 7.6 cores of steal time, the p99 was 6.6, 18.8 and 11.4 ms beside streams, and 5.7, 4.0 and 14.8 alone.

Without logs, `bench stream` wrote 185 and 209 MB/s on two new clusters, whose JVMs were still compiling. A second stream wrote 532 MB/s, and read 2,770 from the page cache. 0.4.0 had 154 and 198; 508 and 2,127.

The [mount, Python and watches](mount.md#mount-python-and-watches-against-their-targets) have figures only from a busy host.

### Overload and cold starts

These are **single runs** during the development of 0.5.0. The journal has the commands for [overload](credits.md#with-paced-polls),
[bulk writers](bugs/healthy-members-replaced.md#nobody-checked-a-final-silence), [large clusters](large-local-cluster.md#warm-nodes-huge-pages-and-paced-polls) and [cold starts](cold-start.md).

| Case | Machine | Result | Target |
|---|---|---|---|
| 1,500 writers offer 300 MB/s to four nodes on one core | 4 cores, tmpfs | 57 and then 59 MB/s; the least share is 0.83; no chain change | 90% of the peak of about 56; 0.5 |
| 400 writers overload the same nodes, whose [caches are full](credits.md#one-head-took-the-others-share) | 4 cores, one disk, three runs | 38 to 63 MB/s; the least share is 0.81 to 0.92 | 0.5 |
| 128 bulk writers saturate six nodes | 4 cores, tmpfs | No chain change | None |
| 60 logs beside a client that [offers 256 MB/s](credits.md#a-greedy-client-fills-a-shared-disk) | 32 cores, one disk | Their p99 rises from 3 to between 23 and 210 ms | Twice: **missed** |
| 2,000 writers on 400 nodes, without standbys or rolls | 32 cores, tmpfs | Ready in 62 s; p99 0.9 s; no chain change | 60 s: **missed**; 1 s |
| The same with standbys and rolls | 32 cores, one disk | 362,000 records/s; p99 18 s; 9 chain changes. The disk sustains 360 of the 550 MB/s that the job needs. | **Missed** |
| The same on 1,000 nodes | The same | Did not finish | **Missed** |
| 60 writers on a new cluster | The same | p99 9.9 ms in the first 24 s, against about 6 later | 1.2 times: **missed** |

With 0.3.0, [ten times a disk's capacity](credits.md) left 87 to 94% of its goodput, and a node's [longest JVM pause](garbage-collection.md) in 10 minutes was 4.5 to 9.2 ms.
[Sizing](../docs/operate/sizing.md) has the figures of the metadata service: failover, restart, bursts of rolls, lease recovery and small files.
