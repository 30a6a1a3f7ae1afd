# Ratis over our own RPC

## Problem

The plan was Ratis with its gRPC transport. Reading the Ratis 3.3.1 sources showed that several
promises need a hook between the network and the Raft server, which gRPC does not offer.

| Found in the sources | Consequence | Remedy |
|---|---|---|
| The recipient ID of a request is not checked | A new member at an old address answers for its predecessor | `RaftEndpoint` checks it |
| No way to withhold votes | A rolled-back member elects a lagging one | `VoteGate` |
| No directory is synced after a segment is created or the vote file is renamed | A power loss can revert an acknowledged entry or a vote | `LogDirectorySyncer` |
| A retransmitted entry can be acknowledged while the original is being synced | Commit without durability | One request at a time |
| A torn record in a preallocated segment is a checksum error, but a corrupt length that points past the end is a "partial entry" | No restart after a power loss; silent loss of later records | `RaftLogRecovery` |
| Snapshot files are not synced, and the directory is replaced in two renames | The log is purged before the snapshot is durable | `SnapshotReceiver`, `SnapshotStore` |
| `AwaitForSignal` drops a signal that precedes the wait | An entry waits for the next heartbeat | `FollowerAppender` uses a semaphore. The state machine updater keeps this race, bounded by 100 ms. |
| A leader checks for a lost majority and for staging progress only when idle | A busy, isolated leader never steps down | Reads confirm a quorum; the appender triggers the staging check |

These come from reading, not from reproduction against plain Ratis. One more appeared in a test log:
a deposed leader blocked for 5 s, because it steps down under the server lock and waits for an
appender that needs this lock to report the same higher term. Our appender now never takes that lock.

## Decision

`RaftServerRpc` is implemented over ChainFS RPC, on a separate event loop. TLS, roles and listener
rules then exist once, and gRPC is not a dependency. gRPC was not built, so there is no comparison.

## Second review, after a late snapshot request split the group

The guess was that our transport had dropped a guarantee of the stock one. The sources of `ratis-grpc` 3.3.1 say otherwise
for that case, but showed one more.

| Property | Stock transport | Ours now |
|---|---|---|
| A rejected snapshot request has no effect | No: it calls the same handler, which adopts the configuration after any reply | Ratis receives only the chunk's heartbeat |
| A snapshot has the voters of its position | The handler persists the request's configuration with the first chunk | They are in the manifest |
| Divergent entries below a snapshot are removed | No: an open segment that extends past it stays | Ratis restarts on the snapshot, after `RaftLogRecovery` |
| Appends arrive in order | Within one stream | Call IDs must increase within a term. Otherwise a late duplicate makes Ratis forget the configuration of a later entry. |
| Replies match their requests | By call ID | By RPC |

Restarting Ratis for an installation removed our pause and reload callbacks, so start, installation and rejoin share one path.
It also made a joiner a follower instead of a listener, so it reported itself ready during the joint configuration.
`RandomFaultTest` then once crashed a member that the old majority still needed; readiness now waits for the final configuration.

gRPC was again not built, so its failover time is unknown. It would not fix the defect. It also passes requests straight to
the server, so the recipient check, the vote gate and the directory syncs would need a proxy around the server and its client,
and the witness check and read rounds would still need our port.

## Numbers

Three members in one JVM on a 32-core virtual machine that was running other builds (load 10 to 14),
real syncs, one operation at a time, three consecutive runs:

| | p50 | p99 |
|---|---|---|
| Commit of 300 bytes, 5,000 per run | 5.1, 5.0, 3.7 ms | 13.5, 11.1, 7.7 ms |
| Leadership confirmation, 10,000 per run | 269, 199, 106 µs | 1.6, 1.4, 1.0 ms |
| `fdatasync` alone | 0.2 ms | 1.4 ms |

The first guess for the gap between commit and sync was the disk, for example large page cache
folios from preallocation. That was wrong: the size of the preallocating writes made no difference
(114 to 133 µs per sync), and a run on tmpfs was no faster. A commit crosses threads 13 times, 6 of
them inside Ratis, and a bare ring of 14 threads took 2.0 ms per turn on that host. A confirmation
crosses twice. The next gain is therefore fewer wake-ups, starting with an appender that is driven by
the Raft event loop. It was not built, because entries are batches and no flush waits for a commit.

## Failover

A Ratis follower checks for silence only once per timeout, so detection takes up to twice the maximum
timeout. Timeouts of 500 to 700 ms keep that below 2 s; other values were not measured. With three
processes on an overloaded host (load up to 85), the next mutation returned:

| Signal to the leader | Trials | Minimum | Maximum |
|---|---|---|---|
| SIGKILL | 6 | 0.84 s | 1.62 s |
| SIGSTOP | 8 | 0.75 s | 1.66 s |

Single checks on a local cluster: six servers and 64 client threads confined to 2 cores caused no
election in 36 s; a leader paused for 66 s returned as a follower; and an `EIO` injected into the
leader's `fdatasync` with `strace` stopped the process, which then restarted normally.
