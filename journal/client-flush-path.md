# The client's cost per flush

## Problem

The client took half of the CPU time. A blocking flush woke the event loop to send, again to receive the ack, and then its caller.

## A lone writer

| Option | Wake-ups | |
|---|---|---|
| The caller sends under a lock | 2 | Not built. It does not work with TLS. |
| The caller runs the whole event loop (chosen) | 1 | |

Between two flushes nobody polls a lent loop. It is therefore lent only after 16 consecutive flushes of one stream, while no other
operation waits, and any submitted task ends the loan. It needs epoll, because Netty's NIO handler clears the interrupt status.

One writer in its own JVM, after 8,000 flushes: 1.08 voluntary context switches and 4 allocated bytes per flush, over all threads.

## Measurements

`bench wal` on 32 virtual cores and 12 nodes, alternately, for 3 to 10 s after warm-up. The later commit also has the new storage
engine, so the gains of single changes were not separated.

| Case | e5083e0 | 6e8e11d |
|---|---|---|
| 1 writer: p50, ms | 0.96, 0.76, 0.81 | 0.85, 0.79, 0.71 |
| 2,000 blocking writers: 1,000 flushes/s | 173, 214, 247 | 220, 213, 186 |
| The same: p99, ms | 62, 44, 31 | 40, 39, 43 |
| The same: client CPU per flush, µs | 69, 61, 57 | 58, 59, 63 |
| 2,000 asynchronous writers: 1,000 flushes/s | 344, 362, 376 | 357, 379, 381 |
| The same: p99, ms | 27, 27, 25 | 33, 31, 27 |
| The same: client CPU per flush, µs | 25, 24, 23 | 24, 23, 22 |

No difference exceeds the noise, so **the goal of halving the cost is missed**. The lone writer's CPU time was dominated by compilation.

## Where the time of 2,000 writers goes

Removing allocations and reusing the same cache lines gained nothing measurable. In a profile of 400 writers, system calls were 64% of
the client's samples: 34% were in `park`, 15% in `unpark`, 18% in `send`, and under 10% in the client's Java code. With 2,000, the
writer threads waited in run queues for 35 to 48 cores' worth of time while 31% of the cores were idle. 5, 8 and 16 loops gave
174,000, 155,000 and 157,000 flushes/s in single runs with unequal steal time.

One client that spreads 2,000 streams over 8 loops reached 291,000 flushes/s at 74 µs in one run. The earlier limit of its single loop was 189,000.

## The first recovery

A JVM's first recovery loaded 55 classes while the flush waited. `RecoveryWarmUp` now runs that code in the background when the
first file is opened, and the recovery is logged after the flush returns. The gain was not timed.
