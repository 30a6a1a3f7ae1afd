# Replacing a standby without losing it

## Problem

On 48 machines, [a third of the failures](main-job-at-scale.md#what-stands-in-the-way) met a log without a ready standby, and stalled it for 0.5 to 1.7 s. A node has 15 chains, so 5% of the failures means 0.3% of the logs.

A planned move makes the slow member the next standby. When a second member turns slow, the move needs a healthy standby, so the leader dropped the ready one and copied the block to another node, for up to 11 s.
With a fifth of the nodes excluded, that was an ordinary event.

## Options

| Option | Outcome |
|---|---|
| Keep a slow standby for 30 s, and the slow member with it ([a patch](programs/keep-ready-standbys.patch)) | Not measured. It trades the tail of every second for that of a failure, and [exclusions shorten the former](main-job-at-scale.md#exclusions-shorten-the-tail). Its copy rates and its cost of a change were adopted. |
| Only copy faster | Rejected by calculation: 100 replacements a minute of 2 s each leave 1.4% of 240 logs unready. |
| Park the old standby as the promoted member of a pipeline that nobody opens | Not built. The record allows it, but the leader's pipeline would supersede the writer's. |
| **A successor in the block record** | Chosen. The node needs no change. |

## Protocol

From feature level 6, `BlockRecord.successor` is a fifth replica with the stamp 0. It is in the replica index, gets the same `FollowReplica` calls as the [standby](standby-replica.md), and is never promoted.

| Command | Effect |
|---|---|
| `SetStandby` with `successor` | Replaces or drops the successor. Its node shares no host with a member or the standby. |
| `SetStandby` on the successor's node | The successor becomes the standby under its ID, and the old standby is released. On any other node, both are released. |
| `AllocatePipeline` | Releases the successor only if a new member is on its host. So the copy outlasts a promotion, and then replaces the failed member that was demoted. |
| Whatever releases the standby | Releases it too. A report of its own damage leaves the standby. |

The leader names a successor instead of a new standby whenever the old one is ready: it is slow, behind a slow link, or in the wrong rack. The successor takes over when it is ready, or when the standby has failed.
It is dropped when the standby is healthy again, or after it has itself been unusable for 1 s.

The model has four nodes, so it checks a successor beside every step of a change and a recovery, but not beside a standby. The simulator checks both together (`StandbyRecords`).

## Other sources of unready standbys

| Source | Change |
|---|---|
| After each change, the demoted member waited up to 100 ms for the leader's tick. | One that runs is called at the commit. |
| After a failure, each copy ran at 12 MiB/s, however idle its nodes were. | Up to 32 MiB/s, shared per target and per source (`CopyRates`). |
| A freeze waited as if an unready standby had no byte. | `ChangeCost` counts only the missing bytes. |
| A member that is decommissioned, or stays in maintenance for over 30 s, leaves no usable standby behind. | **Open.** The move could wait for a successor too. |

## Measurements

[NoisyClusterLoad](programs/NoisyClusterLoad.java): 24 simulated nodes, 48 logs and 120 s, in which a tenth of the nodes is slow at any time. Copies of up to 128 MiB are emulated towards the leader. Seeds 1 and 2.
The changes were measured together. The first row has no failure, so it shows mostly the successor, and the second mostly the copy rates and the successor.

| Logs without a ready standby, percent | 3e688dd7 | With the changes |
|---|---|---|
| No faults (`SEED 120 0 10 0`), sampled each second | 1.48, 4.83 | 0.05, 0.02 |
| With pauses and a freeze every 12 s (`-Dshape=1.5 SEED 120 3 10 12`), sampled before each freeze | 3.33, 5.83 | 0.21, 0.00 |

The number of copies hardly changed: 14 and 55 against 15 and 49 in the first row. These runs had the simulator's small journals, which stalled slow nodes for up to 765 ms during copies. The program now sets larger ones, with which that stall did not occur.

On 24 virtual machines, in one run of a4c6e352 with 120 logs and blocks filled up to 8 MiB, no log lacked a ready standby before any of five faults that came 12 s apart. They cost 231 to 270 ms, where the median second's slowest record took 133.
**Five faults cannot show a rate of 5%, and full blocks were not run there.**

In one run of the light shape on a 32-core host, all standbys were ready about 15 s after the prefill, and the kill cost 62 ms. That build also had the floors of device time, which probably give most of that gain.
The freeze cost 161 ms, because two logs had no ready standby: 23 standbys had been replaced at once, about 10 s after the kill. **The cause was not found.** The host's disk was nearly full, so nodes may have reached their reserve.
