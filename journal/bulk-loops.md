# Bulk bytes off the loops that carry flushes

## Problem

On a00744f, 60 logs beside two bulk writers and two readers had a p99 of 23.5 ms instead of 4.4 ms. On tmpfs it rose from 1.3 to
18 ms, and to 6.7 ms when another JVM wrote the streams. So the disk was not the only cause, and the client was a large one.
A shard's loop read, checksummed and forwarded each 512 KiB packet and sent each read response. A client's loop checksummed and
sent each packet, and waited for the monitor under which the application allocated and copied.

## Options

| Option | Verdict |
|---|---|
| Pace bulk reads by the packet rate (`BulkReadPacer`, and a minimum charge in the fair queue) | Deleted. It made long tasks rarer but no shorter, delayed the replay of logs, and did nothing for writes. |
| Separate shards for bulk blocks | Not built. A block's ID selects its shard and log, and a stream changes its class within a block. It would also need a new format. |
| Serve whole bulk calls on another loop | Not built. It suits reads only, and replica state belongs to the shard. |
| **Move the socket, and keep the handler** | Chosen. `RelayNetwork` wraps any `Network`, so one class serves nodes and clients, and the simulator runs it for every storage node. |

[node-shards.md](node-shards.md) removed a similar relay to save two handoffs per packet. That was right for logs, which are still not
relayed, and wrong for bulk data, whose window hides the handoffs.

The bulk loop verifies incoming packets and checksums outgoing ones. A copy's responses are verified there too, and a read's
buffer is allocated on its I/O thread. The client appends outside the window's monitor. Copying in small steps under the monitor
was rejected: Java's monitors are unfair, so the application would take it again before the loop woke up.

A connection still writes at most 256 KiB per iteration, and a bulk one reads once. That now only keeps the bulk connections of
one loop from delaying each other's pings.

## Measurements

The gain of the relay alone is unknown: its only run without the [throttle](background-throttle.md) had 14 cores of steal time.
In one run with both, beside 109 MB/s of bulk writes and 473 MB/s of reads, the shard loops of 12 nodes used 3.9 cores against 3.6
without streams, and the bulk loops 1.0.

## The duration of tasks

[task-meter.patch](programs/task-meter.patch) times every task, timer, frame and socket write of the loops that carry flushes. It reads the thread's CPU
clock each time, which slows the system. One run per row on 12 local nodes; the light rows cover about 5 s of young JVMs, the dense ones 33 s with rolling logs.

| Load and loop | Tasks, millions | Above 100 µs, wall; CPU | Above 1 ms, wall; CPU | Longest, wall; CPU, ms |
|---|---|---|---|---|
| 60 logs, node | 0.84 | 0.77%; 0.64% | 60; 15 | 9.1; 5.9 |
| 60 logs, client | 0.22 | 0.44%; 0.37% | 19; 8 | 9.6; 2.0 |
| Beside streams, node | 0.89 | 1.4%; 1.1% | 109; 38 | 4.0; 2.3 |
| Beside streams, client | 0.22 | 0.81%; 0.64% | 17; 4 | 3.2; 2.2 |
| 2,000 logs, node | 24 | 0.55%; 0.31% | 7,476; 427 | 28; 17 |
| 2,000 logs, client | 19 | 0.39%; 0.07% | 12,818; 73 | 185; 9.3 |

**The bound of 100 µs does not hold.** The tasks that usually exceed it are the rare ones: a heartbeat's report (0.8 ms), seals and deletions
(0.6 ms), opening a stream (0.4 ms), a round of pings and the start of a large read (0.15 to 0.2 ms). They need the shard's state, and are probably slow
because their code is cold. In the dense run, all tasks above 100 µs took 4% of the nodes' loop time as CPU time. Over 90% of the tasks above 1 ms were not running
for that long, most of them in socket writes. The writers' p99 was 249 ms while the device wrote 411 to 433 MB/s at 0.2 ms per write; client pauses had 17% of the
time in slow flushes, node pauses 32% and journal writes 27%. So the first roll's tail is a shortage of cores and JVM pauses, and not one long task.

A checkpoint's work grows with its extents, so the loop now only copies their arrays, and an I/O thread encodes them. The dense rows include that change,
and checkpoints are not among their 13 most expensive kinds of task. Its gain alone was not measured.
