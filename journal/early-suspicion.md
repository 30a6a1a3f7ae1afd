# Suspecting early without replacing healthy nodes

## Problem

With a timeout of 30 ms, detection was the largest part of a stall: 46 of 68 ms on one host. Yet that timeout already replaced healthy nodes: 39 to 181 times
in a minute on [48 machines](separate-chain-changes.md), and 283 to 442 times in 120 s under 2,000 writers. A writer cannot tell a stopped node from a busy link.

## Options

| Option | Outcome |
|---|---|
| A longer timeout | Rejected: it adds to every stall. |
| The leader refuses suspicions while most nodes are suspected | Not built: it is a rule that suppresses another, and one busy node would still be replaced. |
| The leader probes the suspect, on a loop of the node that carries no data | **Chosen.** An answer declines the request without a log entry. All writers share one probe. |
| The leader also probes the members behind the suspect | **Chosen.** Two lost members take one attempt. |
| The writer leaves the old chain when the allocation returns | Replaced. Both chains now get the unacked bytes, and the first to ack is kept. |
| A fixed early timeout of 15 ms | Replaced by at least three typical ack waits. See below. |
| A continuation that is allocated in advance | Still not built. It would save one log entry of the 12 ms of allocation, but not the probe. |

The race is safe because the continuation starts at the acked length *A*. An ack of the old chain raises *A*, so the writer then discards the
uncommitted block, and a later attempt gets a new block ID.

## Measurements

Every row is a single run, so they show directions. Values are the highest latency in ms after a kill, a freeze, a kill, a freeze, and a fifth fault.

| Setup | Build | Faults | Fifth fault | Without a fault |
|---|---|---|---|---|
| One host, 60 writers, blocks of 16 MiB | 883aa9c | 89, 80, 126, 41 | | No change |
| | a3e4ae8, with recoveries logged | 98, 54, 68, 52 | | No change |
| 24 machines with TLS, 120 writers | Fixed 15 ms | 193, 131, 138, 103 | Kill and freeze: 180 | About 1,900 unused allocations a minute; 62 changes during creation and about 35 under load |
| | 57bfa58 | 139, 274, 126, 95 | 700 | In 30 s: 49 unused allocations, 1 change |
| | The same again | 173, 688, 122, 199 | 266 | |
| 48 machines with TLS, 240 writers | 84c44ff | 98, 101, 76, 81 | A rack of four frozen: 117 | In 35 s: 221 unused allocations, **84 changes** |
| | BookKeeper without TLS, kills only | 285, 121 | | |

In the run of 84c44ff the drivers' median phases were 23 to 26 ms for detection, 12 to 13 for the probe and the allocation, 8 to 10 for opening and 9 to 10 for the commit.
Without faults, the four drivers had a p99 of 33 to 36 ms, a p99.9 of 64 to 72 and a worst writer's p99 of 44 to 54. BookKeeper had 36 to 51, 58 to 71 and 51 to 67.
The machines and commands were those of [the earlier runs](separate-chain-changes.md), with 12 racks, windows of 30 s and blocks of 16 MiB.

**Healthy nodes are still replaced there.** Their probes went unanswered for a quarter of the writer's wait. Whether those machines really paused was not checked.

## What went wrong

- **The stalls of 274 to 700 ms.** The links before a frozen member also turn silent at times. The writer then blamed another member, discarded the confirmed
  replacement, was declined, and waited three times as long. The leader's finding now holds until the old chain acks.
- **126 ms after a kill** was no chain change. The next block had been opened as a bulk stream during the prefill, and changed its class at its first flush.
- **A JVM's first logged recovery** spent about 25 ms in linking a record's `toString`. The warm-up now covers it.
- **A node that paused for 700 ms was no longer excluded as slow.** Its writers had left during the pause, so it sent idle heartbeats, and the delay had faded before the third sample.
- **A kill and a freeze at once took 1 s** in two of three runs of 1ca0a37 on one host, against 0.3 to 0.6 s on a00744f. The slowest changes made two attempts and spent
  that second in opening a chain. The cause is not confirmed; the writer's check of its progress has that interval.
- **Partial partitions are not helped.** The leader reaches a node that the writer cannot, so it declines, and each attempt waits for the final timeout of 600 ms.
  A client that was cut off from three of eight nodes stalled for up to 2 s, and a one-way split for 1.6 s. That cause is from reading the code, and is not fixed.
