# The metadata of 10 PB

[sizing.md](../docs/operate/sizing.md) has the commands, and the last sections here the figures. The storage nodes were
simulated. The virtual machines were noisy: a nearly empty service answered between 5,053 and 16,409
stats per second within 80 minutes, so small differences below mean little.

## Loading

At 2,000 files per second, 50 million would take seven hours through Raft. Private state machines
write disjoint ranges of identifiers in parallel, and their rows become table files: 8 minutes on 8
cores. The price is a tree without the overlapping levels of an aged one.

## Queries

The event loop first read one record at a time, and stat ran at an eighth of its speed on an empty
state. Commit 8486040 added 32 threads that warmed RocksDB's cache, after which the loop repeated every
read. With a cold page cache, that still missed the target of one half.

Commit 1bc2637 runs the queries themselves on the pool while the loop waits, puts prefetched records
into the record cache, and lets workers start each other only while lookups remain. The three changes
were not measured separately.

| At 100 million blocks | Stat | Locate | Create, commit and close |
|---|---|---|---|
| Cold, share of the empty rate, before | 44% | 39% | 89% |
| The same after, one run | 52% | 53% | 88% |
| Warm, per second, before | 6,006, 7,713, 6,676 | 3,884, 4,607, 4,377 | 1,237, 1,385, 1,517 |
| Warm, after, alternating with those | 7,460, 7,824, 6,654 | 5,090, 4,590, 4,617 | 1,276, 1,088, 1,211 |

The gain is much smaller than expected: 12% and 5% at the median, and creates were 13% slower, all with
overlapping ranges. The better cold ratios come mostly from a slower empty run. The change stayed
because it reads each record once; a quiet machine should check the creates. Under stat load the loop
was only 36% busy, so round trips and its wait for each batch set the rate. Queries on a RocksDB
snapshot would remove that wait, but the in-memory lease table would need versions too. That was not built.

Wrong guess: that a freshly loaded state is cached. The leader had 2 GB of page cache after the first runs.

## Recursive delete

Reclaiming a million files ran at 2,300 per second. A step frees 85 files, which is one or two replicas
on each of 400 nodes. Every 100 ms, each node then cost a scan, a call and an acknowledgment command,
and the next step queued behind those, at 16 background commands per log entry.

Only 32 nodes per 100 ms now receive a partial batch. The same delete continued at 3,800 files per
second, and one on a freshly loaded state reached 5,950. Applying the entries is now most of the loop's
time. A deletion can wait 1.3 s longer on 400 nodes; nothing changes up to 32 nodes.

## Snapshot transfer

With one chunk of 1 MiB in flight, 14.7 GB took 492 s, during which the group tolerated no failure.
With seven, 14.6 GB took 129 s. These are single runs, and a delete ran beside the first 80 s of the
slow one. The receiver's single worker is now busy three quarters of the time.

## Repair

With instant copies, a dead node's blocks are queued at 14,500 per second, but copied at 2,100 in each of
two runs. Its 16 peers allow 64 copies at once, and each holds its slot for two commits. With 16 times
the slots, the leader completed 6,500 per second. The default stays: a real copy of 100 MB takes over a
second, so 64 slots complete about 43 per second, and the commits do not matter.

## At ten times the size

For 4,000 machines and a billion blocks, in the expected order of failure. None of this was measured.

| What fails | Why | Change |
|---|---|---|
| Inventory | One rate serves the whole cluster, and each replica costs the leader a random read. A pass takes 67 hours today, and would take 28 days. | Compare digests of replica ID ranges, and list only the ranges that differ. |
| Recovery latency | 146 GB no longer fit the page cache, and the loop waits for each batch of disk reads. Cold runs already delayed a recovery by 0.5 s. | More memory at first; then queries on snapshots and on followers, and prefetching before a command is proposed. |
| Slow-node detection and the rollback record | Heartbeats are capped at 2,000 per second, so each node would report every 2 s. | Aggregate them per rack. |
| Mutation rate | One loop applies everything. Deleting a tenth of the files would take over two hours. | Partition blocks and their indexes over several Raft groups by file ID. Directories stay in one, so renames stay atomic. |
| Replacing a member | The snapshot would take 22 minutes, and an interrupted transfer starts again. | Five members, and transfers that resume per file. |
| Repair | A machine still takes 5 hours or more, and ten times as many fail. | A larger fanout for sealed blocks than for open chains. |

## Measurements before e5083e0

Three real members on 8-core, 32 GiB AMD EPYC virtual machines with Java 25, an 8 GiB heap and a round
trip of about 2 ms. **The 400 storage nodes are simulated**: they hold no data and complete copies at
once. The state comes from the real state machine, but is bulk-loaded, so it starts fully compacted.

64 callers in a closed loop choose files uniformly. Each cell has operations per second, then p50 / p99
in ms. Rows with a range are the median of three alternating runs; the others are single runs.

| Blocks | Stat | Locate blocks | Create, commit and close |
|---|---|---|---|
| Under 60,000 | 7,595 (5,053–10,315); 7.6 / 18 | 6,116 (5,177–8,291); 9.4 / 21 | 1,415 (1,338–1,806); 43 / 78 |
| 1 million | 10,393; 5.8 / 9.0 | 6,347; 9.8 / 14 | 1,436; 46 / 55 |
| 10 million | 7,562; 7.9 / 14 | 5,337; 12 / 16 | 1,330; 49 / 58 |
| 100 million | 7,460 (6,654–7,824); 8.2 / 13 | 4,617 (4,590–5,090); 13 / 20 | 1,211 (1,088–1,276); 53 / 63 |
| Slowest at 100 million ÷ fastest nearly empty | 65% | 55% | 60% |
| 100 million ÷ nearly empty, mostly cold page cache | 52% | 53% | 88% |

Except in the last row, most of the state was in the leader's page cache. The machines' speed varies: an
hour earlier, the nearly empty service reached 15,370 stats and 9,830 locates per second, of which the
medians at 100 million are 49% and 47%.

One later run at 100 million blocks on b6b6f02 reached 6,544 stats, 3,981 locates and 1,417 creates
per second.

The last column below times the two metadata calls of a pipeline recovery, which take about 17 ms alone.

| Case at 100 million blocks | Result | Recovery p99 / maximum, ms |
|---|---|---|
| Leader killed: mutations resume after | 0.92, 1.00, 1.14 s | |
| Leader frozen | 1.03, 1.25, 1.96 s | |
| All members killed during a recursive delete: from their start with a cold page cache until they serve | 5.5, 6.0, 7.7 s | |
| An empty member receives the snapshot and votes | 129 s | 26 / 115 |
| 1,080 registrations, 360 at once | 0.15, 0.16 s | 66 / 66 |
| Listing a million entries | 8.0, 14.8 s | 59 / 141 |
| Deleting them recursively | Answered in 10 ms, reclaimed in 168 s | 80 / 260 |
| A node with 735,418 replicas dies | Queued at 14,500 blocks/s, copied at 2,100/s | 43 / 515 |
| One with 750,372, and `repair.copies.per.node=64` | Queued at 7,900 blocks/s, copied at 6,500/s | 128 / 227 |

The members had under 400 MiB of live heap and 8 GiB resident. The state took 14.6 GB, or 146 bytes per block including
files and indexes. Snapshots retain compacted files, which raised it to 22 GiB after a repair.

### One node with 750,000 replicas

A local cluster of three real nodes on one of the 8-core machines, filled with 753,857 files of 1 KiB by
an interrupted `bench metadata --operations create`. After SIGKILL and dropping the page cache, a node
was ready in 6.2, 6.2 and 6.7 s. The hypervisor may still have cached the directory. The live heap was 121 MiB.

| `bench wal --writers 15 --mode async`, three alternating runs | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| No scrubbing, `inventory.rate=100` | 2.9, 1.6, 1.2 | 12.0, 7.4, 6.8 | 17, 12, 83 |
| Scrubbing and inventory at the default rates | 3.0, 1.1, 1.2 | 12.3, 9.3, 8.2 | 18, 51, 42 |

### 10,000 open streams

One run per size on the same machine, with a client per stream. Neither had an error or a recovery.
The launcher gives smaller heaps and fewer threads to the nodes of the larger cluster.

```sh
bin/chainfs bench wal --directory D --writers 10000 --processes 2 --mode async --interval 5s --roll-interval 0s
```

| Nodes | Most sockets, threads and PSS of a node | The leader's | p50 / p99, ms |
|---|---|---|---|
| 12 | 851; 27; 251 MiB | 1,441; 44; 461 MiB | 1.8 / 45 |
| 48 | 236; 18; 88 MiB | 2,304; 44; 446 MiB | 13 / 74 |
