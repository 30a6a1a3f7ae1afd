# Garbage collection

## Problem

Safepoint logs showed young collections of 35 to 60 ms on local storage nodes (serial collector), and of 86 to 172 ms on separate
machines (G1), where they caused half of the time in slow flushes and every false rebuild. A trial of ZGC there paused for at most 6 ms.

## ZGC delays the detection of a kill

ZGC was the expected choice. But Linux frees a killed process's memory before it closes its sockets, and ZGC's heap is shared
memory, which gets no huge pages under the usual `shmem_enabled=never`. Milliseconds from SIGKILL to the reset at the peer, for a JVM
with one socket and a pre-touched heap; three runs each on a loaded host, so a diagnostic:

| Heap | JDK | G1 | Shenandoah | ZGC |
|---|---|---|---|---|
| 512 MiB | 17 | 14, 14, 11 | 14, 13, 11 | 265, 251, 334 |
| 4 GiB | 17 | 51, 45, 58 | 35, 39, 37 | 1,393, 1,357, 1,172 |
| 512 MiB | 25 | 13, 20, 21 | 14, 14, 10 | 125, 113, 105 |
| 4 GiB | 25 | 49, 42, 47 | 41, 36, 47 | 714, 677, 736 |

With ZGC, a kill would look like a freeze. It also cannot share the class archive of the other commands. So servers use Shenandoah.
The table also shows that the touched heap should be small. Shenandoah would fill all of `-Xmx` before it collects, so a cycle is
forced every 30 s. `SoftMaxHeapSize` does the same job, but is refused if it exceeds a user's `-Xmx`, and collects without interruption
if the live heap exceeds it.

Oversubscribed local clusters and hosts with two cores keep the serial collector, which has no threads and needs the least memory.
Their options did not change.

## Measurements

One run each on a separate 32-core machine: 12 nodes, 2,000 blocking writers, 12 s of warm-up and 22 s with rolls. Safepoints are
those of all 12 nodes. Steal time rose from run to run, and throughput and CPU time follow it, so only the safepoints compare.

| Nodes; driver | Steal, cores | Safepoints; over 10 ms | Longest, ms | Driver's longest safepoint, ms | Flushes/s | p99, ms |
|---|---|---|---|---|---|---|
| Serial; G1 | 1.0 | 459; 29 | 54, a collection | 150, `Cleanup` | 166k | 109 |
| Shenandoah; G1 | 2.8 | 483; 19 | 55, `CleanClassLoaderDataMetaspaces` | 111, `Cleanup` | 135k | 224 |
| Shenandoah for both | 2.2 | 512; 5 | 58, `Cleanup` | 79, `ICBufferFull` | 136k | 183 |
| The same with `PerMethodTrapLimit=0` | 6.0 | 534; 3 | 18, `Cleanup` | 185, `Cleanup` | 106k | 108 |
| Shenandoah for both, JDK 25 | 8.8 | 60; 0 | 8 | 76, initial mark | 83k | 177 |

The wrong guess was that the collector is the whole problem. On a saturated host any safepoint waits until every running Java thread gets
a core, and JDK 17 has one per second that only cleans inline caches. `GuaranteedSafepointInterval=60000` and `-ClassUnloading` remove
the two kinds that were longest. A value of 0 was avoided, because older JDK 17 updates derive monitor deflation from it.

A storage node's live heap was 16 to 43 MiB under these writers, so no object graph had to go.

## With the final options

JDK 17, one run per row on a separate 32-core machine, 12 nodes. Writers already continued in a new block after 40 ms of silence.
Shares are from `--explain-above`, in percent.

| Writers; window; threshold | Steal, cores | Longest node safepoint, ms | Flushes/s | p99, ms | Client pause | Node pause | Disk | Other |
|---|---|---|---|---|---|---|---|---|
| 60 with TLS; 30 s; 5 ms | 0.2 | 10.8 | 12k | 7.7 | 3 | 10 | 16 | 71 |
| 2,000; 45 s; 25 ms | 0.2 | 32 | 169k | 148 | 10 | 38 | 29 | 23 |
| 2,000; 14 s | 0.2 | 4.3 | 171k | 102 | | | | |
| 2,000, G1 in the driver; 14 s | 2.2 | 7.0 | 136k | 142 | | | | |

The targets of 5 and 10 ms are not met. In every run the longest safepoint was `ICBufferFull`, which JDK 25 does not have. JDK 17's
experimental `InlineCacheBufferSize` may remove it, and was not tried. With 2,000 writers, safepoints are too rare to explain the late
event loops, which more likely wait for a core. No run excluded a node as slow.

## A new cluster's first seconds

60 writers with TLS on 12 new nodes; the slowest writer's latency in each of the first seconds, in ms, from one run each:

| Variant | Second 1, 2, 3, 4 | p99 of 6 s | Warm-up at start |
|---|---|---|---|
| Before | 80, 295, 71, 17 | 89 | 2.8 s |
| Nodes that had served 8 s of load, with a new driver | 20, 21, 12, 11 | 8.4 | |
| A warm-up with ten times the packets | 28, 25, 19, 12 | 14 | 9.0 s |
| `CICompilerCount=2` on nodes; three compilers and early compilation in the driver | 32, 17, 20, 17 | 12 | 2.3 s |

So the nodes were the cause, and not the cold client. Local nodes with under four cores each now get two compiler threads. That option was not
measured without the driver's, which were not adopted. The longer warm-up would delay every restart. `PerMethodTrapLimit=0`, against deoptimization, did not help (153 against 82 ms).

The first rolls of 2,000 logs still delay the slowest 1% of writers by 260 to 850 ms for two or three seconds. The warm-up now reads and deletes
replicas, but the delay remains, also on nodes that have already rolled logs. The driver loads about 80 classes at that moment. The cause was not isolated.

## The remaining safepoints, and direct memory

These figures come from the commit messages; the runs were not repeated.

| Commit | Change | Result |
|---|---|---|
| 28acaec | `InlineCacheBufferSize=524288` where the JVM has it | Against `ICBufferFull`, the longest safepoint above |
| 28acaec | Compiler threads at niceness 10 | They had taken 42% of a saturated core |
| 28acaec, removed in 98c3008 | A collection at the start, so that Shenandoah's first pause precedes the load | No gain: the first pause under load stayed at 2 to 4 ms |
| a79934e | `glibc.malloc.top_pad` of 64 MiB beside `hugetlb=1`, because an arena gets huge pages only for its initial size | A killed node with 1 GiB of cache reset its connections after 27 instead of 160 ms |
| cb41f82 | The warm-up of `bench wal` rolls logs | Changes the driver and not the product; no figure was recorded |

## Ten minutes with production defaults

`run-pauses . DIRECTORY --writers 15 --warmup 0s --duration 600s`: three storage nodes, one metadata member and the driver on a 6-core
machine, with JDK 17 and without TLS. The six runs were simultaneous on six machines, not alternating. The code is that of [credits.md](credits.md)'s last result.

| | This version | a00744f |
|---|---|---|
| Longest safepoint of three nodes, ms | 9.2, 4.5, 7.6 | 16.9, 26.4, 15.6 |
| Safepoints above 5 ms | 5, 0, 1 of 240 | 8, 7, 9 of about 545 |
| Flush p99, ms | 21.9, 4.4, 18.8 | 20.0, 3.3, 4.5 |
| Steal time since boot, core-seconds | 614, 85, 324 | 303, 40, 113 |

Only the run with little steal time met 5 ms. In the other two, the longest pause was the first collection's initial mark.
Flush latency follows the steal time and shows no gain. The dense shape was not measured again.
