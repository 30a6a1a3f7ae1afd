# A new leader's first probes

## Problem

On [400 machines](main-job-at-scale.md#the-release-on-400-machines), the leader and a rack failed together, and writers stalled for 3.0 s. The new leader served after 0.7 s, and granted most chain changes 1.4 to 2.1 s later.
It had no connection to any node. A suspect must be silent for four times as long as its slowest peer takes to answer, so that factor multiplied a TLS handshake.

`LeaderAndRackScenarioTest` delays each new connection of a metadata member, kills the leader and freezes a rack of three among 15 nodes. A delay of 450 ms gives the figures of the 400 machines.
That shows that the mechanism suffices, and not that their handshakes took that long. A new leader now logs the times of its first probes.

## Options

| Simulated time from the election to the last flush, ms; handshake of | 0 | 100 | 250 | 450 |
|---|---|---|---|---|
| 3e688dd7 | 11 | 512 | 1,110 | 1,906 |
| Every member keeps its connections | 18 | 18 | 18 | 18 |

| Option | Outcome |
|---|---|
| Every member keeps connections to the nodes, and a leadership takes them over | **Chosen.** The node's own address is included, because standby calls, length queries and liveness probes use it. A healthy node whose liveness probe takes 250 ms is dropped from its chain. |
| Members also keep connections to each other | **Chosen.** Half of the stalled writers reach the new leader through the other follower, whose first relayed call waited for a handshake. Not measured by itself. |
| Compare with the second slowest peer instead of the slowest | **Chosen.** With a peer that answers after 50 ms and a block of 16 MiB, a freeze cost 64 instead of 216 ms. |
| Probe all nodes at the start of the leadership, instead of 100 ms later | **Chosen.** The silence of a node that failed during the election counts from then. Not measured by itself. |
| Apply the factor to a second probe | Not built: it still waits for the slowest of 400 concurrent handshakes. A member that leads within 20 s of its start therefore still has slow first probes. |
| Followers run the leader's probes, every 2 s | Not built: it triples the wake-ups of idle nodes, and a follower's probe would make a node report that a leader has reached it. |

## Real processes

Three members, eight nodes in four racks and 12 logs ran without TLS behind a TCP proxy, which held the first bytes of each new connection of a member for 400 ms, except those of Raft. The leader was killed and a rack frozen.
Two alternating pairs ran on four busy shared cores, so only the difference means something.

| ms after the fault | 3e688dd7 | With the change of d12d4029 |
|---|---|---|
| The new leader serves | 331, 389 | 409, 456 |
| The first chain has changed | 950, 2,340 | 728, 680 |
| Longest flush | **2,133, 2,417** | **1,000, 678** |
| Slowest first probe | Not logged | 12, 9 |

The writers' own delayed connection to a follower probably takes most of the rest. The run of 1,000 ms was not examined.

## Cost

Each member keeps two connections to each node, and sends one ping on each in 10 s: 2,000 sockets and 200 calls/s for 1,000 nodes.
Nodes of 0.5.0 answer the ping on their probe address with an error, which keeps the connection too.

## What stands in the way

**On 400 machines the change did not help.** In [one run](main-job-at-scale.md#kept-connections-on-400-machines) of df6ebda8, the median first probe still took 494 ms, and the leader and a rack cost 3,310 ms, against 2,966 before.

The leader now repeats a peer's probe that began in its first 2 s and took 25 ms or more, and compares a single silent node with the latest answers. While two nodes are silent it does not, because the second may only be slower.
Later probes are not repeated, since the fastest of many answers would hide an overload. `slowFirstProbesDelayTheChangesOnlyOnce` delays the open connections by 494 ms: the last flush came 1,985 ms after the election, and now within 700. No run on machines has followed.

The election takes 0.7 s of the stall. A block without a ready standby waits up to 500 ms for a silence that justifies its copy, and then for the copy.
A writer's own handshake with a follower runs during the election, but it tries the next member if that takes over 600 ms.
