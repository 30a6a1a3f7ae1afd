# Telling a pause from a freeze on noisy machines

**Removed.** It showed no gain here or on [24 machines](device-allocation.md#results), and delayed the reaction to a freeze by up to 125 ms. [pause-history.patch](programs/pause-history.patch) has the code and its tests.

## Problem

On [48 virtual machines](main-job-at-scale.md#faults-on-48-machines), 111 to 185 chains a minute replaced a healthy member for an unanswered ping, against 0 to 2 in 0.4.0. A machine that pauses for some tens of milliseconds
also fails the leader's probe, and then loses all of its 15 chains at once. Until it answers, nothing tells it from a frozen one. So only a longer timeout makes such changes rarer, and a real freeze pays for it.

The probe's timeout already followed the median node's response times. That finds overload, but the median node does not pause.

## Options

| Option | Outcome |
|---|---|
| A longer fixed timeout, or a multiple of the flush latency | Rejected by calculation. One host and these machines differ by a factor of 5 in their flushes, so 100 ms here would be 20 ms there. |
| Raise the timeout after every wrong change | Not built. Isolated pauses of 150 ms on a quiet network are worth a change, and `PromotionScenarioTest` requires it ten times in a row. |
| A timeout for each node | Not built. A node has a long pause only every few minutes, so it would learn too slowly. |
| **Twice the longest recent pause that three nodes, and an eighth of all, have reached** | Built, and later removed: `PauseHistory`. A pause is a suspect's late answer to a probe that its peers answered quickly. It fades by half in 60 s, and the timeout is at most 125 ms. |
| The same, ignoring pauses above four times the typical one | The first version. It dropped half of the evidence, and its timeout fell back to 0 at times. |
| The same, counting every pause once short ones are common | The second version. Three freezes of 1 s raised the timeout to its limit, and the next ones cost 193 to 214 ms instead of mostly 71 to 105. Pauses above 250 ms no longer count. |

## Simulated

[NoisyClusterLoad](programs/NoisyClusterLoad.java) with `-Dshape=1.5 SEED 120 3 0 0`: 24 nodes, 48 logs and 120 s, with three Pareto pauses per node and minute, of 10 to 400 ms. Seeds 1 and 2, with the simulator's small journals.

| | Unplanned changes | p99.9, ms | Highest, ms |
|---|---|---|---|
| 3e688dd7 | 125, 193 | 29, 32 | 59, 63 |
| The first version | 78, 64 | 32, 42 | 94, 116 |
| 113459d0's rule | 27, 43 | 35, 41 | 169, 156 |

**The target of a tenth as many at no higher p99.9 is missed.** Pauses are this cluster's only noise, and a change takes about 15 ms, so each change that is avoided lengthens a stall. The guess that such changes gain nothing was wrong here.

## On 24 virtual machines

120 logs with TLS, and the second version.

| Run | Unplanned changes without a fault | Remarks |
|---|---|---|
| a4c6e352, 173 s with streams, faults and a repair | 15, of which 14 in one pause 15 s after the logs' start | 8ce9f3bd had 152 in 350 s, on other machines. No machine paused for more than 100 ms. A change took 50 to 90 ms after its detection, so here it does gain little. |
| A patched build that applied the timeout in every other window of 20 s, 120 s each | 2 with it, and 10 without | The two drivers' p99.9 was 46 and 44 ms with it, and 50 and 46 without. |

**The second run shows no gain.** Its machines were quiet, with 11 recorded pauses in 300 s, and the timeout was 0 for much of the time, so the difference may be chance. Another 18 changes preceded the comparison, most of them in one pause of 87 ms that nothing had announced.
Each new leader starts without a history, and pays for its first long pause.

In one run of the light shape on a 32-core host, the first version recorded no pause, so the timeout stayed 0.
