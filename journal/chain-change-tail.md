# The tail of a chain change

## Problem

With a ready [standby](standby-replica.md), a failure stalled a log for 44 to 96 ms on one host. Without one, a freeze waited 500 ms before any copy, however short.
On 48 separate machines with links of 50 to 100 MB/s, 100 of 572 changes promoted no standby and stalled for up to 4.5 s. Most were planned moves off a node that was 5 ms slower.

## Where the time goes

Light shape on a quiet 32-core host, at 9a6d3f5d, with timestamps in all processes. One freeze of 16 chains, whose highest latency was 52 ms.

| Phase | Measured, ms | Floor, ms | Above the floor |
|---|---|---|---|
| Detection | 17 | About 5: the p99 of a healthy flush | Ticks of 5 ms. Now 7 to 8. |
| Probe | 4 | About 1: two round trips | Four times the peers' response time |
| The allocation's entry | 6 to 9 | 2.4: three syncs in a row | Handoffs, and a second round |
| Open and copy | 5 to 9 | 3 | 16 chains start at once |
| The commit's entry | 7 to 8, at times 20 | 2.4 | The same as the allocation |

One entry took 5.4 ms: 0.8 to the follower, 1.6 for its log, 0.9 for its acknowledgment file, 0.7 back, 0.7 for the leader's acknowledgment file, and 0.7 to apply.
A follower takes one request at a time, so an entry that arrives during a round waits up to 4 ms more. A killed process resets its connections only 10 to 20 ms after the signal.

In that run the kill itself cost 54 ms. But 5 to 9 s later, while new standbys copied, latencies reached 84, 176 and 76 ms. Three runs with [paced standbys](standby-pacing.md) had at most 46 ms there.

## Detection

A link pings after 4 ms instead of 10 if its round trip is below 1 ms, and the ack timeout is 6 ms instead of 15. Each needless ping uses a budget, so a link with slow acks returns to the old timeout.
Three alternating runs of one build, with blocks of 4 MiB and two faults of each kind:

| | 15 ms | 6 ms |
|---|---|---|
| Highest latency after a freeze, ms | 69, 52; 50, 58; 62, 55 | 40, 56; 48, 41; 45, 59 |
| After a kill | 42, 58; 40, 45; 54, 52 | 56, 46; 43, 42; 46, 41 |
| Median detection | 16, 14, 13 | 8, 8, 7 |
| Declined suspicions | 83, 83, 78 | 269, 324, 598 |
| Healthy nodes that left a chain | 0, 0, 0 | 0, 0, 1 |

The median fell from 57 to 47 ms for a freeze. For a kill it fell from 49 to 45, which is within the noise. One of four runs with 128 MiB blocks replaced 8 healthy nodes in 118 changes, and the others none.
Ten healthy minutes were not run. That build also checked a silent link every 1 ms at first; main checks every 5 ms.

## Changes that copied a block

Times are simulated, with a copy that takes 700 ms (`DeferredMoveScenarioTest`). Each case now stays below 150 ms.

| Case | Before, ms | Change |
|---|---|---|
| A planned move without a standby, or with a slow one | 706; 700 | It waits for a ready one on a healthy node: up to 120 s while one follows, and otherwise 15 s. |
| Two slow members | 703 | They leave one after the other. |
| A freeze while the standby is slow | 1,221 | A failure takes a slow standby, or a slow link, before a copy. |
| A kill after a discarded promotion of a demoted member | 705 | The writer still remembered that suspect, which the leader took for a failed promotion. Only the last suspect counts now. |
| A freeze after an election | 526 | A new leader presumes that standbys are ready. |

The fourth may be the change that once reported "replicaId is deleted" and copied for 1 s. That message was not reproduced.

These have no timing of their own:

- A suspect must be silent for as long as its copies would take, at 4 ns per byte and up to 500 ms. More than 16 chains on its node lengthen that in proportion.
- A copy above 8 MiB avoids the spare. On 48 machines a node's copies had ended one after another over 4 s, probably behind the few spares that its chains share.
- A bulk stream stays on a slow node if its block will be full within 5 s. On 400 machines, streams had waited 0.5 to 5 s for a copy every few seconds.

## Elections and second failures

Real processes in the light shape. The second fault of the first two rows comes 100 ms after the leader's. The runs did not alternate.

| Highest latency, ms | 9a6d3f5d | Builds with the shorter detection, quiet host | 0e03c7d7, busy host |
|---|---|---|---|
| The leader and a node are killed | 322 | | 483 |
| Both freeze | 1,212 | 754, 721, 799 | |
| Three of 12 nodes freeze, with 128 MiB blocks | 1,049 | 758 | 3,097, 3,801 |
| A fourth freezes 4 s later | 1,057 | 2,884 | 999, 2,900 |
| One kill; one freeze | 176; 52 | 55, 66, 56; 38, 43, 56 | 56, 358, 1,090; 96, 167, 109 |

Except for the 754, the middle column has standbys that copy at up to 32 MiB/s, which main does not. The last column had up to 9 cores of steal time, but only 0.3 while the 3,097 was measured.
Its stalls above 1 s were copies. **Main may have its standbys ready later after a prefill than 9a6d3f5d,** because they now yield to the disk. The noise leaves that open, and main was not measured on a quiet host.

## What failed, or was not built

| Option | Outcome |
|---|---|
| A silence of 1.5 instead of 4 times the peers' response time | On 48 machines, 25 ms better in one pair of runs and worse in the next. Dropped. |
| Standbys that copy at up to 32 MiB/s each, and 64 per node | On one shared disk, the fourth freeze above took 2,884 ms in its one run. |
| Keep a slow standby for 30 s unless the member is 50 ms slow, replace a silent one sooner, and copy at up to 32 MiB/s per node | [A patch](programs/keep-ready-standbys.patch) that passes the scenarios. Its gain is **unmeasured** and no seeds ran, so it is not applied. |
| The allocation's entry beside the open, under a reserved stamp | Not built. It would save up to 6 to 9 ms. Two leaders could name different members for one stamp, so the writer must compare the logged pipeline before it commits. The model does not cover that. |
| A flush that returns before the commit | Not built. It would save 7 ms, but every reader and recovery would need an answer from both pipelines. |
| The leader's acknowledgment file beside the followers' syncs | Not built. It would save 0.7 ms per entry, and Ratis has no callback after its own sync. |
| A second standby, so that a ready one stays until its successor is ready | Not built: the block record and the model have one. |
| An unpaced copy to the standby during the 500 ms of silence | Not built |

**The remaining tail is a failure without a ready standby.** With faults 7 s apart on 48 machines, 5 of 12 stalled some chains for 1.0 to 1.7 s.
A link with 50 ms of delay kept flushes at about 250 ms for all 8 s of one run; that was not diagnosed.
Those machines also had 92 to 193 unplanned changes per minute without a fault, against 3 in an earlier run. One log shows all chains of a node leaving together, as after a pause of its machine. The cause of the difference was not isolated.

## Tests

Of the [five weaker twins](test-review-0.5.0.md#weaker-twins-whose-strict-version-fails), two frozen members and a freeze without a ready standby have their 80 ms again.
Two others required that a pause of 450 ms changes no small block's chain. No writer can tell that from a freeze within 80 ms: the old tests ran with different settings.
They keep their old limits in `BriefPauseScenarioTest`, with an ack timeout of 600 ms. The limit of four changes for ten pauses is not restored, because the other six flushes would wait for the whole pause.

Two tests that forbade a copy of 300 KB or 1 MiB contradicted the 80 ms too. A model review found their first twins weaker, so `briefPauseOfAMemberCopiesNoLargeBlock` again has a real writer and default settings, with 16 MiB among many chains.
The same review accepted that version.

## A recovery that waited for an operator

Seed 15 at 8d6a86c3 never closed a file. One member was declared lost, one had 206 bytes with a damaged chunk, and the third had 74 and had rebooted.
That equals the evidence of a lost flush, so the wait was right. But the pending reason named no remedy, and the simulated operator knew none. It now follows the command that the reason names.

## The landed code on a quiet host

Three runs of 882e7b70 alternated with 0.4.0 in the light shape. Kills cost 56, 49 and 264 ms, and freezes 47, 38 and 43. The 264 ms were a copy of 227 ms, so a standby was not ready 27 s after the prefill.
The six kills before standbys were paced by the journal's delay cost at most 96 ms, so this may be a regression.
