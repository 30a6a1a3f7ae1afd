# The metadata of 10 PB

[docs/sizing.md](../docs/sizing.md) has the setup and the current figures. The storage nodes were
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
