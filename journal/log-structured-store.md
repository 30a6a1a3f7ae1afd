# Keeping log bytes in the log

## Problem

Version 1 wrote every log byte to a circular journal and again to its replica file: 2.05 device bytes per replica byte,
or 740 MB/s for the main job. Whenever the shared disk gave less, the backlog of the open-loop load grew, and the p99
over 45 s was 0.75 to 12.9 s ([disk-scheduling.md](disk-scheduling.md)). Most of those bytes are deleted a minute later.

## Decisions

| Question | Chosen | Rejected, by calculation only |
|---|---|---|
| Index | Records link backward; memory has 12 bytes per 64 records | An entry per record: 6 million per node at a 60 s lifetime, and an index file per segment to keep the start short |
| New segments | Sparse files; only the first 256 MiB are zeroed | Zeroing ahead doubles the writes for as long as the log grows, which is the first 75 s of the main job |
| Log size | At most four times the live bytes | A fixed size. With 15 chains per node a batch is 8% full, and such a log should cycle in 256 MiB, while the main job needs 3 GB |
| Idle logs | Relocate up to 16 KiB to the end of the log | Keeping partial chunks in checkpoints, as version 1 did: 420 MB per checkpoint with 210,000 open replicas |
| Rollback check with shards | Shard 0 logs the other shards' sequence numbers | Their sum, in which one shard's progress hides another's loss |
| Last batch at start | Log its bytes again; the migration uses the same path | Rewriting it in place can tear acknowledged bytes, and a sync proves nothing after a failed one |

A payload is copied twice, into the batch and into the cache. Caching the batches would save one copy, but they are
mostly padding at light load, and a deletion would free none of their memory. [log-reads.md](log-reads.md) compares the read designs.

## Bugs that the tests found

| Bug | Found by |
|---|---|
| A read started at an extent's last record, which was still in an unwritten batch, after an eviction in the middle of that extent | `StoreCrashTest`. Its 100 seeds had passed until an unrelated threshold changed; 2,000 pass now. |
| The same for a relocated record | Reading, while looking for the previous bug |
| The journal and a data directory on one disk each had their own free-space figure, so 6 MB were accepted on a disk of 8 MB and could not be rewritten | `CompactionTest` |
| A checkpoint was due after 32 times its own size. With one record per extent it grew faster than that, so none was ever due. | The same test |
| The migration gave all replicas to shard 0 | `MigrationTest` |
| A node was formatted while one of its directories was unreadable | The simulator, seed 1907 |
| A blocked write on a node's only data disk refused all appends, which would turn an overload into rebuilds | Reading |

Three planted bugs omit the sync of the log, of the checkpoint with its index, and of a rewrite. The crash test and the simulator find each.

## Separate machines

Six servers of 4 cores with two data directories each, at 2c30826 plus unrelated commits. Four had a journal of 16 to 48 MiB and
a cache of 4 MiB, so they compacted constantly. `chaos` ran 300 writers for 170 s under three power losses of all
servers and two of single ones: 3.66 million flushes, 4.5 GB verified, no violation, no failed call and no damaged replica.

Production's layout was approximated by three nodes with the journal **on tmpfs** and one data disk limited to 150
operations and 100 MiB per second, with default settings. 200 logs rolled every 20 s for 55 s, one run each:

| | Flushes/s | p50 / p99, ms | Rewritten of 660 MB per node |
|---|---|---|---|
| e5083e0 | 9,100 | 33 / 87 | All, by design |
| New | 8,900 | 34 / 99 | 5.6 MB |

A log write took 0.18 ms, so the latency is not the engine's. The expected collapse of version 1 did not occur at this load.

## Small nodes and collections

66 nodes on 8 cores with journals of 4 MiB, after 13 s of 132 logs: a median of 54 MiB PSS against 51 for e5083e0, and 20 to 21
threads against 19. A node with one directory and one disk thread now shares its threads with the journal, which saves two.

The append path allocates so little that a node collected once in 40 s. That collection copied 9 MB, probably the cache pages' buffer
objects, and pauses on 12 nodes reached 73 ms. Larger pages would shorten them, but waste memory on slow logs; this was not tried.
