# A thousand storage processes on one host

## Problem

T14 and T15 need 1,000 JVMs and 2,000 writers on 32 cores and one disk. Memory was the expected
limit, and was not: the first run started in 70 s with 44 MiB PSS per node. CPU time was.

All figures are single runs of `chainfs-bench/measure-large-cluster`, whose fault schedule was
shortened before the last two. The host also ran unrelated builds and tests.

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
- The last row replaced healthy nodes that only waited for a core. With `slow.node.floor=2s`, neither
  full-size run had a planned recovery.

The longer interval has a price: the record that reveals an old disk lags by 3.5 s. Only local clusters
of more than 64 processes and four processes per core get these settings.

## Result

[docs/sizing.md](../docs/sizing.md) has the figures. The 5 ms cadence was not tried again at full size.
A rarely woken JVM is expensive: a flush cost 14 ms of CPU time on 1,000 nodes and 4 ms on 400,
including compilation and the restarts. On 400 nodes, writers also replaced 19 nodes that no fault had
selected. The slowest of these recoveries followed a stall of the shared disk.

## 10,000 open streams

On the same VM, 10,000 clients each flushed every 5 s without errors or recoveries. A storage node had
about 880 sockets in a cluster of 12 and 220 in one of 48: one per stream that it heads, and a few links.
The leader had 2,300, because a client closes its connection between lease renewals.

## Repeated runs

| Nodes | Cadence | Ready | Idle cores | PSS idle / after load | Threads | Flushes/s | p50 / p99 / max | After one kill |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 2 s | 67 s | 2.44 | 44 / 47 MiB | 20 | 1,000 | 3.1 / 96 / 922 ms | 14 ms |
| 400 | 5 ms | 25 s | 1.39 | 54 / 69 MiB | 20 | 115 | 13 / 35 / 42 s | 37 s |
| 1,000 | 1 s | 66 s | 1.89 | 42 / 45 MiB | 19 | 2,002 | 20 / 631 / 1,704 ms | 201 ms |
