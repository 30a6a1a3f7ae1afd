# Polls that follow the wait for a core

## Problem

On 400 local nodes, the main job ran at 600 flushes/s with a p99 of 16 s, even on tmpfs. 240 loops were runnable on 32 cores, and each of their 52,000 wake-ups per second cost 250 us.
A profile was flat: no compiled method had 1%, the interpreter had 13% and the kernel 20%. Each process has its own copy of the code, so every wake-up probably starts with cold caches and TLBs.

## Roofline

Batches amortize wake-ups, but not bytes. A flush wakes three loops about twice each, and three journal threads. At 100 to 250 us for each of those nine, 32 cores give 14,000 to 35,000 flushes/s.
2,000 writers then wait 60 to 140 ms per flush. The best run reached 25,000 flushes/s at a p50 of 122 ms. On 12 nodes, loops stay hot and batch by themselves: they wait 0.1 ms for a core, and pacing barely acts.

## Options

| Option | Result |
|---|---|
| A fixed 1 ms between polls | Rejected. In a prototype, the p50 at light load rose from 6.4 to 14.5 ms. |
| Many nodes in one JVM | Rejected, although 1,000 nodes kept up that way. It helps no production machine, and a kill would hit many nodes. |
| A multiple of the thread's mean wait in the run queue, from `/proc/thread-self/schedstat` | Chosen. Sleeping shortens the queues, and so the sleep. |
| Also pace clients, probes and bulk loops | Not built. A busy client's loops batch by themselves, a probe must show that a node runs, and a bulk loop's batches are large. |
| Liveness ticks of 50 instead of 5 ms | Not kept. One run had 2,200 instead of 1,700 flushes/s, but a frozen node would be found later. Ticks that follow the pacing interval are untried. |

## The factor

Single runs on four cores of a busy host, on tmpfs. The first two rows are 50 cold nodes with 250 writers for 20 s. The others are three nodes beside six spinning processes, whose load pacing cannot reduce.

| Factor | 0 | 2 | 4 | 8 | 24 |
|---|---|---|---|---|---|
| 1,000 flushes/s; idle cores | 2.6; 0.4 | 4.0; 0.1 | | 4.5; 0.3 | 3.2; 0.7 |
| p99, ms; chain changes | 2,343; 13 | 1,409; 0 | | 1,384; 1 | 942; 0 |
| 15 writers: p50; p99, ms | 4.9; 44 | | 7.5; 34 | 9.6; 23 | |
| One writer: p50; p99, ms | 0.7; 7.5 | | 1.0; 6.8 | 1.4; 7.8 | |

The factor is 4: most of the gain comes by 2, and the cost beside other programs grows with it. On warm nodes, 4, 8 and 16 were within the noise. With free cores, 0, 4 and 8 all had a p50 of 0.4 ms.
