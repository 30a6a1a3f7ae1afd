# Wake-ups and feedback on 1,000 local nodes

## Problem

On 8ce9f3bd, 1,000 nodes with only 2,000 flushes/s stalled for 25 to 55 s, and were ready after 130 s. [An early build](large-local-cluster.md) had 1.7 s and 66 s.

    journal/programs/profile-large-cluster CHAINFS_HOME NEW_DIRECTORY 1000 --writers 2000 --interval 1s --roll-interval 0s

## Where the time went

One run of 3e688dd7 on a 32-core virtual machine with 128 GiB and one disk. Storage figures are scaled from 20 nodes. A cell has the cores in use, and the mean number of threads that waited for one.

| Phase | Duration, s | Storage nodes | Members | Load generator | Idle; steal, cores | Device: MB/s; ms per write |
|---|---|---|---|---|---|---|
| Start | 160 | 17; 32 | 1.3; 0.8 | | 7.8; 2.9 | 46; 0.4 |
| Idle | | 2.0; 1 | 0.4; 0.1 | | 29; 0 | 1; 0.1 |
| Warm-up of the writers | 20 | 25; 394 | 0.8; 1.0 | 0.6; 16 | 1.4; 0.4 | 18; 0.8 |
| Faults | 108 instead of 50 | 20; 381 | 1.6; 3.4 | 0.7; 18 | 3.8; 8.6 | 22; 1.8 |

The run had 517 flushes/s, a p50 of 6.6 s, a p99 of 70 s and a highest latency of 84 s. **The host was saturated before the first fault.**

| Storage threads during the faults | Loop | Compiler | Probe loop | Journal | Starting nodes | Other |
|---|---|---|---|---|---|---|
| Cores | 15.2 | 1.9 | 0.6 | 0.5 | 1.0 | 0.6 |
| 1,000 activations/s | 69 | 2.9 | 1.9 | 5.4 | 0.7 | 1.5 |

| 308 chain changes | Detection | Stamp | Copy | Commit | Total |
|---|---|---|---|---|---|
| p50, s | 2.4 | 64 | 0.23 | 0.63 | 68 |
| p99, s | 6.9 | 77 | 1.9 | 1.8 | 80 |

The last ones waited for a leader: [every vote was split](bugs/slow-members-split-every-vote.md). The leader's commits were not timed apart from these phases.

**The limit.** A loop's activation costs 140 us on a half-used host and 220 to 600 us on a saturated one. Its profile is flat, with a quarter in system calls, so the cost is probably that of cold caches:
each process has its own compiled code. A node's 6 packets per second need 6 reads, 6 completed syncs and 4 acks. At 220 us these 16 wake-ups take 3.5 cores of 32.
A start without a warm-up takes 1.35 s of CPU time, so 32 cores need at least 42 s.

## Causes

A build that counted each loop's events ran on 14 nodes with 28 writers and the large cluster's settings. The cells are means per second over three nodes.

| Event | 3e688dd7 | With the first two changes |
|---|---|---|
| Polls | 88 | 48 |
| Liveness ticks | 48 | 1 |
| Socket reads | 25 | 21 |
| Disk completions | 8 | 9 |
| Timer of `LoopDelayMeter` | 6 | 6 |
| `StreamTicker` | 5 | 5 |
| Other timers | 10 | 10 |

1. **Ticks after every frame.** A link ticked every 2 or 5 ms from each send until 10 ms after its answer. An idle link now sets one timer, which the answer cancels. Its timeouts are unchanged.
2. **Pings that outnumbered the packets.** Each link had five per heartbeat. A node now sends one round, and one more per 16 packets, unless the leader asks for probes or a link has failed.
3. **Waiting made work.** A link that waited for an ack pinged its peer every 15 ms, and a silent link ticked every 5 ms for up to 10 s. So each stalled node loaded its neighbors and their heads.
   Pings now back off while only pongs arrive, and a silent link ticks every 250 ms. `LoopDelayMeter` answered each late tick with one after 4 ms; it now has at most 64 per heartbeat, and one per four packets.
4. **A connection per standby round.** Three rounds of 1.1 s stay just below the idle timeout of 4 s. Slower rounds reconnect every time. A saturated cluster of 420 nodes opened 6,300 connections in one sample of a few seconds,
   and its probe loops, which accept them, took 0.5 of 10 cores. The standbys' share of those connections was not counted. Their connections now stay for 16 s.
5. **The warm-up** took 1.9 of the 3.2 s of CPU time of a node's start, mostly for 256 chain changes. It was added after the early build, and so were the huge pages: 53 of a node's 77 MiB of anonymous memory.
6. [The launcher could lower the load generator's priority](bugs/launcher-lowers-its-terminal.md). That fix counts as no gain.
   A node with one processor now warms up with two blocks and four changes, and starts in 2.0 s of CPU time. The launcher starts two JVMs per core instead of 1.5, which was not measured apart.

## Results

**The targets of 1 s, 2 s and 70 s are missed, and the cluster still collapses.** Each row is one run on a 32-core host, and the hosts' steal time differs too much to rank them.
In the first row the launcher had probably lowered the load generator's priority, so the difference to it is not all a gain of the product.

| Build | Ready after, s; steal | Steal under load | Flushes/s | p50; p99; highest, s | Stamp: p50, s | Unplanned elections | Loops: cores; 1,000 activations/s |
|---|---|---|---|---|---|---|---|
| 3e688dd7 | 160; 2.9 | 8.6 | 517 | 6.6; 70; 84 | 64 | 13 terms | 15; 69 |
| Changes 1, 2, 5 and 6, and the bound of `LoopDelayMeter` | 105; 1.2, and 85; 0.5 | 0.3 | 1,094 | 2.7; 12.5; 45 | 4.7 | 0 | 19; 93 |
| All changes | 147; 7.3 | 2.5 | 817 | 3.5; 16.5; 45 | 5.3 | 0 | 18; 75 |
| All, with the long warm-up | 141; 6.6 | 6.1 | 653 | 4.4; 33; 52 | 7.3 | 0 | 16; 62 |

The last two rows show no gain of the short warm-up, probably because the long one ends at its timeout there. Idle nodes took 3.8 to 4.0 cores with the members, against 2.4 in the first row.
The later builds also have the members' [connections to all nodes](first-probes.md), and more code left to compile. These shares were not separated.

At 5 ms, the second build ended with a report: 103,000 records/s, a p99 of 109 s and 605 errors, which were not inspected. Its leader lost the term once, and three votes timed out in 10 s.
`chainfs chaos` found no violation in any of these runs.

## What failed

| Attempt | Result, in single runs |
|---|---|
| No warm-up: 190 nodes on 8 cores of a shared host | Ready after 58 instead of 119 s, but a p99 of 2.9 instead of 0.4 s. The warm run had the host to itself for longer |
| Also compilation thresholds five times as high | Ready after 56 s, and a p99 of 6.2 s |
| No inlining, or no bytecode verification | No shorter start |
| Idle links without the fast timeout | Withdrawn: it would have found a silence 9 ms later |

Wrong guess: that halving the wake-ups of a healthy node would keep the host below saturation. The host saturates while the writers open their files, in mostly cold code, and does not recover.

## What stands in the way

- **The collapse sustains itself, and its remaining source is unknown.** The loops still have 75,000 activations/s at 817 flushes/s, and the journals only 6,000. The events were counted only on a healthy cluster.
  Count them in the collapse next. Suspects are `StreamTicker` and its stall reports, which also end a link's backoff, the writers' probes, and the extra sleep of `PollPacer`.
- **Calls to the leader take seconds although it is not starved.** Its loops run 0.9 cores and 0.7 of them wait, yet a commit's median is 5 s, and heartbeats time out. A call's path was not traced.
- **Compilation takes 3 cores** throughout, and a start takes 1.35 s of CPU time before any warm-up.
- With 500 nodes and 1,000 writers on 16 cores of an otherwise idle 32-core host, 3e688dd7 did not collapse: a p99 of 1.4 s and a highest latency of 2.9 s. A half-used host does not show this problem.

## Costs

A member that freezes while its chain already waits is found up to 500 ms later, but no later than that wait has lasted. A node with under 64 packets per heartbeat has fewer round trips in each report.
The first chain changes of a node with one processor run in the interpreter. The fake peer of `ChainLinkTest` now sends an ack with each pong, so that its cases keep their limits. With pongs alone, a pause is found after 520 ms instead of 25.

## Tests

`promptAnswerOnAnIdleLinkCausesNoTick` (70 polls instead of 10), `pingsBackOffWhileOnlyPongsArrive` (733 pings instead of at most 30) and `slowRoundsReuseTheirConnections` fail on the earlier code.
`silentLinkTicksRarely` passes there too, so it proves nothing about the silent tick. No test covers the pacing in `LoadMonitor` and `LoopDelayMeter`.
`idleLinkWithALongRoundTripFindsSilenceAfterItsTimeout` fails there because the link turned silent within 300 ms, against 300 to 550 now. That difference was not traced.
