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

## Who waits

A node cannot tell a log's new block from a small file that is flushed before its close. Streams that never flushed always wait at the limit. The others may take a slot of a reserve while their client holds
fewer slots than remain free. One greedy client then gets half of the reserve, and n of them leave 1/(n + 1).

- A client that runs both logs and a job that flushes each file shares one account, so its logs' new blocks wait in turn with the job.
- Thousands of clients that each flush one file can still fill the reserve. New blocks then wait in the order of their arrival.

A delayed stream's early bytes leave the credit budget and the flush latency. Otherwise they would look like overload, which pauses standbys and lengthens the timeouts of logs.

While the journal is nearly full, one new replica enters for every two that leave. Admitting none would starve all new files whenever logs alone keep the journal there.
