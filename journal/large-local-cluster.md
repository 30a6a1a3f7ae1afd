# A thousand storage processes on one host

## Problem

T14 and T15 need 1,000 JVMs and 2,000 writers on 32 cores and one disk. Memory was the expected
limit, and was not: the first run started in 70 s with 44 MiB PSS per node. CPU time was.

All figures are single runs of `chainfs-bench/measure-large-cluster`. The first had a longer fault
schedule, and unrelated builds beside it.

## The first run collapsed

At the 5 ms cadence the run queue held 200 to 600 threads. The metadata leader lost
its term, and for the next 150 s about 120 heartbeats per second timed out after 5 s. 772 leases
expired. The run was stopped after six minutes without a report, so its history is unchecked.

Each node has its own session, and Linux shares the CPU equally between sessions, so the leader's
share was about a tenth of a core. The load generator starved too: each fault listed 1,003 processes,
which delayed the last one by 57 s.

## Changes

On an 8-core VM with 200 nodes and 400 writers. The offered load changed along with the product, so
these rows do not isolate each change.

| Variant | Offered records/s | Flushes/s | p50 / p99 | Idle cores | Planned recoveries |
|---|---|---|---|---|---|
| Start | 80,000 | 5 | 39 / 83 s | 1.59 | 0 |
| Storage nodes at niceness 19; no JVM performance counters | 2,000 | 957 | 635 / 2,261 ms | 1.49 | 6 |
| Also `heartbeat.interval=3500ms` | 400 | 404 | 86 / 827 ms | 0.67 | 918 |

All three verified every byte and violated no promise. The last idle figure was taken 5 s later
after the start than the others.

- `nice` alone does nothing between autogroups, so the launcher also sets the session's niceness.
- Wrong guess: that the JVM's counter sampling, 20 wake-ups per second, was the idle cost. The cost
  follows the heartbeat rate, at 7 to 12 ms of CPU time per heartbeat shortly after the start.
- Pings are paced by heartbeats: by default 20 per second on each of four links, whatever the load.
  That is small beside a production node's 3,000 packets per second, but here it exceeded the traffic.
- The last row replaced healthy nodes that only waited for a core. With `slow.node.floor=2s`, no
  full-size run had a planned recovery.

The longer interval has a price: the record that reveals an old disk lags by 3.5 s. Only local clusters
of more than 64 processes and four processes per core get these settings.

## Idle CPU time

1,000 idle nodes still took 2.44 cores. In microseconds per second, a node's event loop took 1,088, its
compiler 659, monitor deflation 379, the bulk loop's empty wake-up 268, disk threads 226 and the VM
thread 107. Even an empty wake-up costs about 100 µs on this virtual host. On 100 nodes of an 8-core VM:

| JVM options | µs per second and node | Ready after |
|---|---|---|
| Before | 2,373 and 2,420 | 21 s |
| No timers for deflation and safepoints | 1,993 and 2,106 | 20 and 21 s |
| Also compilation thresholds five times as high | 1,460 | 15 s |

With both, and the timers at 60 s, the full cluster takes 1.89 and 1.84 cores. The thresholds only
postpone compilation, and they cost under load: at 1,000 flushes/s the servers took 17.5 cores against
14.6, and p99 was 153 ms against 96, in one run each. That is acceptable, because such a cluster tests
recovery and the control plane, not latency.

## The 5 ms cadence overloads the host

On 400 nodes it reached 115 flushes/s at a p50 of 13 s, although a 1 s cadence reaches 2,000. The cold
JVMs fell behind during the warm-up, and flushes grew to 1 MB. The host had no idle time, and a fifth
to two fifths of it was I/O wait. The backlog was shrinking: the median writer's latency fell from 20 s
to 6 s during the run. Writers also replaced healthy nodes for lack of disk progress, which added
copies; the run had 760 recoveries, against 333 at the 1 s cadence. No byte was lost and no writer
failed. Not tried: raising the load gradually, and this cadence on 1,000 nodes after the changes.

One restarted node logged "its file is missing" for a replica that had already become obsolete. A
deletion may remove the file before its journal record is durable, which would explain it.

## Measurements before e5083e0

Real processes on a 32-core, 125 GiB virtual machine with one disk and Java 17, with the launcher's
[settings for large clusters](../docs/use/cli.md#local-clusters). Each column is one run with 2,000 writers.

```sh
chainfs-bench/measure-large-cluster results 1000 --writers 2000 --interval 1s --roll-interval 0s
```

| Nodes; a writer's record interval | 1,000; 2 s | 1,000; 1 s | 400; 1 s | 400; 5 ms |
|---|---|---|---|---|
| Ready after, s | 57 | 66 | 23 | 25 |
| Cores used when idle | 1.84 | 1.89 | 0.98 | |
| Highest PSS of a node after the load, MiB | 46 | 46 | 55 | 79 |
| Most threads of a node after the load | 19 | 19 | 19 | 20 |
| Flushes/s | 1,000 | 2,002 | 2,001 | **115** |
| p50 / p99, ms | 4.7 / 153 | 20 / 631 | 9.7 / 80 | 13,107 / 34,603 |
| Highest latency before any fault, ms | 100 | 276 | 164 | 41,943 |
| One node killed: highest latency, ms | 103 | 201 | 362 | 37,224 |
| Its chains; the longest rebuild, ms | 7; 177 | 5; 107 | 15; 246 | 14; 25,485 |
| 5% killed within 12 s: highest latency, ms | 135 | 293 | 191 | 33,817 |
| All of them return: highest latency, ms | 733 | 1,704 | 195 | 29,098 |
| Stale replicas that they discarded | 336 | 314 | 326 | 347 |
| Metadata leader and one node killed: highest latency, ms | 537 | 1,286 | 1,253 | 15,401 |

No writer saw an error, every byte verified, and the history of `chainfs chaos` beside each run had no
violation. The host cannot carry a 5 ms interval on hundreds of JVMs: it stored 400,000 records/s, but
in flushes of 1 MB, and writers replaced healthy nodes that waited for the disk. That run used the
JVM's default timers and compilation thresholds.

## The 5 ms cadence with credit from the service rate

400 nodes and 2,000 writers on 32 cores, one run each, with one node killed and no rolling. The last two follow 20 s of 32 B records.

```sh
COMPILATION_TIME=20s journal/programs/run-main-job . DIRECTORY 400 --warmup 10s --duration 25s --roll-interval 0s --fault kill@18s
```

| Variant | Records/s | Flushes/s | p50 / p99, s | Errors | Recoveries |
|---|---|---|---|---|---|
| Cold, with the raised compilation thresholds; 20 + 40 s | 190,000 | 510 | 22 / 59 | 1,105 | 1,396 |
| Default thresholds, and persistent latency reported as overload | 302,000 | 982 | 5.2 / 17.6 | 0 | 1,213 |
| The same on tmpfs | 404,000 | 11,367 | 0.38 / 2.4 | 0 | 2,020 |

All miss the target of a p99 of 2 s without false rebuilds. The host had no idle time, and nearly all recoveries blamed a healthy node,
for silence or for its disk. The first run's errors were not inspected; it ended with a backlog of 25 s and a drain timeout of 20 s.

- A profile of 75 nodes on six cores of a busy host showed half of the nodes' CPU time in the interpreter. The raised thresholds
  now apply only above 16 nodes per core. That change was not measured apart from the other two, nor was the idle cost on 400 nodes.
- A node with five logs rarely exceeds its budget in bytes, however long it waits for a core, so it also reports a long base latency.
  That was not enough: the base is a minimum, while the waits that cause a suspicion are the longest ones.
- Not run: 1,000 nodes at 50 ms.

## The disk is the next limit

With the leader's probe (84c44ff), 400 nodes stored every record for 25 s, at a p99 of 7.8 s and with 32 false rebuilds.
The same density on 8-core machines, with 100 nodes and 500 writers for 40 s without rolls:

| Variant | Flushes/s | p99, s | False rebuilds |
|---|---|---|---|
| 84c44ff | 2,041; 5,216 | 7.0; 0.59 | 39; 29 |
| Batch scheduling, probes that wait for `slow.node.floor`, and logs that [stay logs](credits.md) | 7,729; 6,612; 5,127 | 0.40; 0.50; 0.64 | 0; 1; 7 |

The three changes were not measured apart, and the 7.0 s run was the first on a new virtual machine. So only the fall in rebuilds is
certain. Batch scheduling was tried because a fifth of a node's profile was in context switches.

On 400 nodes the median writer's latency then fell to 0.5 to 0.7 s, but rose to 20 s from about 30 s after the start. The wrong guess was
the first rolls, which begin then: a run without rolls did the same. About 350 rewrite threads and 280 journal threads were waiting for the
disk. A node's cache was 31 MiB, which 15 chains fill in 30 s, and a full cache starts rewrites. The logs alone need 360 MB/s, and the
device gave 280 to 620. Those runs stored 307,000 and 283,000 records/s at a p99 of 44 and 26 s.

| Option | Result |
|---|---|
| Give the cache all memory that the launcher left unassigned: about 80 MiB | Kept for oversubscribed clusters; see below |
| Drop cached bytes without a rewrite while the journal's writes are slow | Not built. It would also help logs that never roll, but reads would then come from the journal |

The larger cache did not reach the target. One run of `run-main-job . DIRECTORY 400 --warmup 10s --duration 100s --fault kill@40s`:

| Records/s | p50 / p99, s | Errors | False rebuilds | Device bytes per replica byte |
|---|---|---|---|---|
| 306,000 | 5.1 / 84 | 0 | 4, for lack of disk progress | 1.13, against 1.53 and 1.62 before |

The backlog was stored after the window. The rewrites are gone, but from about 30 s the device took only 240 to 280 MB/s, below the logs' 360,
and some writers waited 90 s. The cause was not isolated. It may be a slow phase of the disk, or the growth of 400 journals into sparse
segments, where each write also syncs file system metadata: about 100 journal threads had waited in `sync_dirty_buffer`.
Next to try: a preallocated `storage.journal.size` of 96 MiB. Still not run: 1,000 nodes at 50 ms.

One start of 1,000 idle nodes (`chainfs cluster start --storage-nodes 1000`) took 66 s, against a target of 60 and an earlier 57 on a00744f.
They had at most 45.8 MiB PSS and 18 threads each.

## Warm nodes, huge pages and paced polls

`journal/programs/run-load-case` made these single runs, with 2,000 writers from a cold start, for 25 s without rolls, on tmpfs and before standbys existed.

| 400 nodes on 32 cores | Ready after, s | 1,000 flushes/s | p50 / p99, ms | Chain changes |
|---|---|---|---|---|
| Before; 1.8 cores of steal time | 39 | 0.6 | 6,128 / 16,056 | 25 |
| [Paced polls](poll-pacing.md) with a factor of 8, and the warm-up; 1.1 cores of steal time | 70 | 12.1 | 256 / 2,056 | 0 |
| Also huge pages | 62 | 25.1 | 122 / 897 | 0 |

| Each change alone: 50 nodes and 250 writers on four cores | 1,000 flushes/s | p99, ms |
|---|---|---|
| Before | 2.6 | 2,343 |
| Paced polls | 4.5 | 1,384 |
| Also the warm-up | 8.8 | 91 |
| Also huge pages | 12.0 | 76 |
| Instead of huge pages: the interpreter's CRC32C stub, which C1 lacks on x86 | 8.1 | 109 |
| Instead of huge pages: no background compilation | 8.0 | 128 |
| Instead of the warm-up: lower compilation thresholds | 2.8 | 3,441 |

A node's start costs 1.0 s of CPU time, and 2.0 s with the warm-up, of which the compiler takes 0.75. So 1,000 warm nodes cannot be ready within 60 s on 32 cores.
Higher thresholds, less inlining and no bytecode verification each saved under 10%, and the raised thresholds were removed. 1,000 cold nodes were ready in 57 s, but did not finish the job.

**The launcher lowered the wrong session.** It wrote a node's `autogroup` file before the child had called `setsid`. In one start, 5 of 22 nodes kept 68 times the weight of the others,
and the user's terminal, with any later load generator, got niceness 19. It showed when six spinning processes stopped a driver completely. All earlier figures on this page may have that fault.
The launcher now waits for the new session; `LocalNodeTest` covers it.

**The real disk is the limit.** With standbys the job writes 550 MB/s. The device gave 440 to 650 MB/s for 20 s, and then 340 to 370 at 32 to 43 ms per write.
400 nodes stored 362,000 records/s at a p99 of 17.8 s, with 9 chain changes, 7 of them for a member's disk. That run had rolls and 2.4 cores of steal time. 1,000 nodes gave no report within 240 s.
The warm-ups then still wrote their journals to that disk, and now use shared memory.

## What stands in the way on a real disk

Without standbys, the logs write 360 MB/s, and about 407 with the journal's overhead of 1.13. That disk sustains 340 to 390, so no setting keeps the p99 at 1 s beyond its first 20 s.
400 and 1,000 nodes have not been run since standbys yield to a congested journal.

62 nodes with 250 writers on four cores of a very busy host reached 1,900 flushes/s at a p99 of 1.9 s, in one run. The profile of six nodes was flat: 60% in the loop, 16% in the journal's thread and 16% in the compiler.
**61 of those 62 warm-ups ended at their timeout of 5 s,** which covers a whole round, because the launcher starts three JVMs per core there. Nodes then serve partly cold. A longer timeout is untried.
