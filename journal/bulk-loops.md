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
without streams, and the bulk loops 1.0. The duration of single tasks on a shard's loop was not measured. Checkpoints are still
encoded there, and a read of up to 128 KiB is still sent from it.
