# In a partition, writers were sent to nodes that they could not reach

Found by an independent model tester. Seeded partitions in the simulator found causes 5 to 7.

## How it showed

A log with two members on the far side of a partition hung until its stream failed, although its own side had a replica and four nodes.
Where two racks could not reach each other, or a spare node reached nobody, planned moves ended working chains again and again, for 10 to 60 s each.

## Causes and fixes

| | Cause | Fix |
|---|---|---|
| 1 | In a partition, the leader cleared every suspect that had a suspect link, including the writer's own, and kept the side with more members. | Only a link between two sides clears a suspect. Sides are tried in the order of the writer's failed links to them. |
| 2 | Without three healthy, unsuspected nodes on one side, the fallback ignored links. | It first runs within each side that has a replica, where it takes slow and leaving nodes, and suspects. |
| 3 | A planned move took any chain. | The leader declines one whose chain has no new member, or a link that is known to fail. |
| 4 | A block without bytes, such as a prepared one, had to stay on the side of its members. | It may move to any side. |
| 5 | Nodes stop probing a failed link after a minute, so the leader forgot the partition. | Each node keeps probing one peer on another side. |
| 6 | A failed link counted only between healthy nodes. A cut-off node in maintenance hid the partition, and the fallback preferred it to suspects. | Nodes in maintenance and decommissioning ones count, and slow ones do after 2 s. |
| 7 | Behind a one-way cut, a head repeated the status of a stream whose end it had missed. That counted as an answer, and the writer waited for the stall timeout of 15 s. | The acks of ended streams count only if they advance. |

Standbys are also placed on the side of their chain. No test isolates that, or cause 4, or the slow node of cause 6.

Ranking whole sides matters in a large cluster: with only its failed heads excluded, a writer would try the far side's nodes one by one, at 600 ms each.
Hiding unreachable spares from `MembershipService` was not built. It would need a second copy of the placement rules, and a declined request costs no log entry.

The first fix of cause 7 ignored every frame without an open stream. That included the empty keepalives of a slow uplink, and `SlowWriteScenarioTest` failed.

## Tests

`PartialPartitionScenarioTest` draws 4 to 10 nodes, racks, up to three sides, one-way or two-way cuts, each client's own links, maintenances, elections and a crash or pause. No writer that has a connected chain may stall for 4 s.

| Simulated | Seeds | Stalled for over 20 s | For 4 to 20 s | Longest of the others |
|---|---|---|---|---|
| Before | 150 | 17 | 6 | 1.8 s |
| With fixes 1 to 5 | 600 | 2 | 3 | 1.9 s |
| With all | 400 | 0 | 0 | 2.2 s |

Three tests of `KnownChainStallsTest`, both of `PartitionSideScenarioTest` and `ChainLinkTest.acksOfAnEndedStreamDoNotHideAOneWayCut` failed without the fixes.
One of the first three drained a node, which exits after 20 s and leaves only two connected nodes. It now starts a maintenance, as the tester's script does.
`drainKeepsAChainThatHasNoConnectedSuccessorUntilItsNodeExits` is its twin with the drain, and bounds each flush at 1 s until the node exits.

The row "With all" ran with the first fix of cause 7.

The tester's three scripts hold on real processes. After the first recovery, the two about planned moves had a longest flush of 125 and 122 ms; the first 20 s of the rack partition had one of 4.3 s.
Those two first failed at a load average of 100 on eight cores, with one stall of 16 and of 9 s, while their client had hardly started. Neither stalled again in that run. Starvation is the likely cause, and was not isolated.

## Cost

While a partition lasts, all nodes keep pinging peers and probing their journals. A node that has no successor on its side keeps its logs, so its drain runs into its timeout, and `admin maintenance --wait` waits.

## What remains

Each unreachable head or side costs the final timeout of 600 ms, or 3 s for a stream, because the suspect answers the leader. A new file's first chain ignores the writer's links.
From reading the code, and not shown: a client that reaches only a few nodes of a cluster without a partition still tries them one by one, and forgets a failed one after 10 s.
