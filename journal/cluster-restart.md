# Restarting a whole cluster, and replacing a leader

**Problem.** After a power loss of all servers under 2,000 writers, the last writer resumed after 34 to 38 s, and the
cause was unknown. A failover took 0.9 to 2.2 s.

[RestartLoad.java](programs/RestartLoad.java) reproduces the shape on one host: TLS, eight storage nodes, SIGKILL, and a restart of
each server on two cores. The diagnostic runs below shared the host with other work (load average 50 to 110 on 32 cores), with one record
per writer every 50 ms. Each is one run, other changes landed between them, and the later ones start the servers through
`bin/chainfs` instead of the cluster launcher. They locate causes, and isolate no gain.

| Seconds after the restart | Before | Handshakes on their own loops | Also the first three changes below (two runs) | Also the fourth |
|---|---|---|---|---|
| Members have loaded their logs | 9.0 | 12.8 | 5.0, 8.2 | 6.4 |
| The leader serves | 14.5 | 16.0 | 6.2, 10.3 | 7.2 |
| Storage nodes have registered | 28 | 18.3 | 10.7, 16.9 | 10.6 |
| Last writer | 41.7 | 23.8 | 18.9, 25.4 | 22.8 |

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Clients starve the start. A member without a leader sends them to the next one every 1.5 s, and connections close after 4 idle seconds, so each hop is a handshake. | In the 11 s after the witness check, TLS input was 37 to 48% of the samples of each member's loop, and applying entries 7 to 18%. | `ClientPort` refuses connections until the member has caught up. A member that does not lead applies in slices of 20 ms. |
| The replay covered up to 3 s of warm work, with cold code. | 3 to 5 s from the witness check to a serving leader. | A snapshot after 100 ms of applying, at most every 10 s. The log is purged no sooner than before. |
| Storage nodes queue behind clients. | 7 to 13 s from a serving leader to the first registration. | Nodes retry every 100 ms, and clients spread over a second. Relayed clients return to the leader over 5 s. |
| A new leader presumes that all nodes serve, and places pipelines on unregistered ones. | Stamps rose by 7,000 before the first pipeline was committed. | `RegistrationWait`. In `ClusterRestartScenarioTest` each writer needs one pipeline. |

The first guess was the replay alone. It was the smallest part.

What remains on two cores is CPU time. The leader used 30 to 44 s of it, of which the compilers took about half, its service
loop 6 to 8 s and handshakes 3 to 4 s. Writers still need about four pipelines each, because cold, saturated nodes miss the
failure detector's timeouts. A second port for registrations would give nodes strict priority, but changes firewalls, and was not built.

## Elections

Ratis sleeps for a random timeout and then looks whether a whole one has passed, so it notices a silent leader after 0.5 to 1.4 s.
A shorter timeout would also depose leaders after shorter pauses. `ElectionStarter` keeps the timeout, and starts one candidate as soon as a
majority has waited that long.

On the same loaded host, with TLS, the longest of 2,000 clients' calls then took 842 and 1,427 ms after a freeze, and 1,687 and 2,406 ms
after a kill. One run before the changes had 4,979 ms after a kill. In the first run the fastest client waited about 550 ms, so the rest is
probably the clients' handshakes with another member.

## Lease recovery

A profile of the leader during 20 rounds of 2,000 recoveries showed no dominant cost in recovery itself: planning and finishing were each
under 4% of its loop's samples. It was left unchanged.

## On separate machines

[OutageLoad.java](programs/OutageLoad.java) loads a running cluster; [metadata-bursts.md](metadata-bursts.md#2000-clients) has the machines and the final runs.
These later changes were measured only together, and no record of their single effects exists.

| Commit | Change |
|---|---|
| 444bcbd | A shorter start of each server |
| acd0e8b | A restarted node registers, and its leader serves, before their warm-ups |
| 12e9e00 | Clients' retries spread over 2 s instead of 1 s, and their ping timeout grows with every round of failed attempts |

On 84c44ff the last writer resumed 10.6 and 8.9 s after a restart from SIGKILL. The first run wrote its audit log synchronously to
standard error, which a systemd unit does not. The second ran under a profiler:

| Seconds after the start | Event | Main cost |
|---|---|---|
| 3.3 | The leader serves | JVM start, TLS credentials, RocksDB's library, the log |
| 5.0 | All nodes have registered | Three nodes waited about 1.5 s while the leader handled clients' handshakes |
| 6.6 | First writer | 2,000 allocations in cold code, about 0.6 s of the serving loop |
| 8.9 | Last writer | Handshakes and compilation saturate the nodes' two cores |

Writers needed 2,009 recoveries in that run, and 6,983 in the first. **0.2.0 takes only 10.7 to 14.8 s under this driver**, which flushes
10 times a second per writer. The reported 34 s was therefore not reproduced, and the measured gain is about 3 s.

## 10,000 logs

[ColdRestart.java](programs/ColdRestart.java) kills a local cluster under 10,000 logs of 20 clients, each with one record per second. The servers count as ready at the last registration.

**Roofline.** Each log needs an allocation and a commit on the leader's serving loop. The target of 3 s leaves 150 us for each of those 20,000 commands. In cold code they took 660 us of CPU time each on four busy cores.

On four cores the restart was far from that, and repeated its work:

| Cause | Evidence | Change |
|---|---|---|
| A leader that applies a registration of 5,000 replicas misses the 400 ms of a ping. Every caller then resends all its calls, and the leader executed each copy. | 29 and 42 applied registration pages for the 12 that were needed | `DuplicateCalls` gives a copy the result of the pending attempt: 22 and 23 pages |
| All held allocations were planned in one task, and every commit queued behind them. | The first flush came 54 s after the last registration | `HeldCalls` runs 512 at once |
| Each client suspected all six nodes, so chains were formed at random. | 10,760 fallback placements and 1,977 promotions within the first 12,000 commands | An ended chain with two restarted members ignores suspects at its first attempt: 1,548 and 304 in the first 21,000 |
| The leader called all standbys at its start and after each registration, and rechecked them five times a second. | 30% of its loop | At most 400 checks per tick, and no call before the block's next commit: 8% |
| Ten JVMs compile the same code. | 130 of 260 s of CPU time; the leader's loop got a quarter of a core | The [launcher](local-launcher.md#small-machines) omits the optimizing compiler there |

Single runs on four cores of a busy host, with six nodes and the optimizing compilers, had their last flush after 99 s before, 57 s with `DuplicateCalls` alone, and 61 s with the first four changes.
The wrong guess was that the last three would help there: writers that resume early take CPU time from the leader.

Three alternating runs on 32 cores, with 12 nodes and one disk, compared 57719e9e with the first four changes together:

| Seconds | Before | After |
|---|---|---|
| From the start until ready | 9.3, 8.0, 7.9 | 6.3, 7.2, 7.2 |
| From then to the first flush | 3.5, 4.0, 3.2 | 1.0, 0.8, 0.9 |
| To the median log's | 4.3, 5.0, 4.1 | 3.2, 3.2, 3.3 |
| To the last log's | 5.1, 5.7, 4.8 | 4.5, 4.5, 4.8 |

The target is missed. The leader commits 2,000 pipelines in the first second and over 3,000 in the fourth, as its code is compiled. Not built: resuming an unchanged chain under one stamp per node instead of two commands per log.

Ignoring the suspects of a chain that is only silent failed `ClusterRestartScenarioTest`: the writer discards a pipeline that keeps the silent member, and asks again.
The first run also failed an allocation with an internal error. `NodeSelector` sampled twice with a filter that depends on the time, and expected a second match.
