# Bounding the backlog of small files

## Problem

A small file costs its writer one shared journal write, and each of its nodes a file and a sync later. Disks that sync in 10 ms write about 300 files/s, and one client creates 2,000.
The [old backpressure](bugs/small-files-stop-logs.md) withheld credit, which only logs need.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Refuse the new replica with `OVERLOADED` | Each refusal costs the leader a new pipeline, and makes the client suspect a healthy node, for its logs too. |
| Delay `create` at the leader | It learns of the backlog a heartbeat late, so nothing would bound it. |
| No initial credit | It would cost every small file a round trip, and clients of 0.5.0 assume that credit. |
| Pack small replicas into shared files | It raises the rate, but needs a new format, and still a bound. |
| **Delay the first ack of a new block** | No change to the protocol or the clients. The overshoot is the job's concurrency, which the limit of open replicas bounds. |

## Cost

`put` of 60,000 files of 1 KiB to three nodes on the one disk of a 32-core host, with a cache of 256 MiB, in alternating runs:

| | Seconds | CPU time stolen from each run, s | Journal stalls per node |
|---|---|---|---|
| c932452e, before | 17, 51, 33 | 2, 716, 344 | 8, 25, 13 |
| With the bound | 36, over 120, 80 | 241, 682, 1 | 0, not recorded, 0 |

The host was noisy, so the ratio is uncertain, but **each pair shows at least twice the time.** The earlier time excludes the files that the nodes
had not yet written, and logs would have stopped meanwhile. One or two nodes delayed 22,000 to 43,000 replicas, so the job probably ran at the disk's rate of file syncs; that rate was not measured separately.
The run that hit the harness's limit of 120 s left no output. A job of fewer than 16,384 blocks per shard is never delayed, unless the cache is small or the journal nearly full.

Only fewer syncs per file can win that time back, such as shared files for small replicas.

## The other queues

These were read, and only the first was tested.

| Queue | Bound |
|---|---|
| Repair of small blocks | It waited with the logs before, and now uses the reserve. |
| Many logs that roll at once | Their new blocks use the reserve, which has 4,096 slots with the default cache. |
| Moves of files | One at a time per shard. |
| Copies for recoveries and standbys | Their bytes have budgets, and each has an open replica. |
| Deletions | No limit but the node's replicas, and nothing waits for them. Each checkpoint lists the queue on the event loop, which may pause it after a deletion of 100,000s of replicas. Not measured. |

## Who waits

A node cannot tell a log's new block from a small file that is flushed before its close. Streams that never flushed always wait at the limit. The others may take a slot of a reserve while their client holds
fewer slots than remain free. One greedy client then gets half of the reserve, and n of them leave 1/(n + 1).

- A client that runs both logs and a job that flushes each file shares one account, so its logs' new blocks wait in turn with the job.
- Thousands of clients that each flush one file can still fill the reserve. New blocks then wait in the order of their arrival.

A delayed stream's early bytes leave the credit budget and the flush latency. Otherwise they would look like overload, which pauses standbys and lengthens the timeouts of logs.

While the journal is nearly full, one new replica enters for every two that leave. Admitting none would starve all new files whenever logs alone keep the journal there.
