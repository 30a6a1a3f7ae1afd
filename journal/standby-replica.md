# Standby replicas

## Problem

A chain change must restore three copies of the open block before a flush returns, and a rebuild copied the whole block for that.
A *standby* is a fourth replica that trails the chain, off the ack path, so that a rebuild copies only the last batch.

With 60 writers on 12 nodes and 128 MiB blocks, release 0.4.0 stalled for 729, 918 and 999 ms after a kill, and for 1,262, 1,417 and 1,458 ms after a freeze.
BookKeeper took 114, 87 and 124 ms, and 11,207, 11,207 and 5,145 ms. Half of a freeze was not the copy: the leader probed for 500 ms, declined because a copy was needed, and the writer waited for its final 600 ms.

## Options

Stalls marked * are single runs on 6 nodes. Costs are calculated for 2,000 writers and 400 nodes.

| Design | Stall after a kill; a freeze, in ms | Cost | Verdict |
|---|---|---|---|
| **Standby** | A prototype: 55, 91, 49; 61, 71, 67 | A third more log bytes, and one log entry per block | Chosen. The promises keep their proofs. |
| Blocks of 8 MiB, with early suspicion | 268*; 167* | 1.2 million blocks a day instead of 77,000 | Too slow |
| Blocks of 1 MiB | 151*; 96* | 9.9 million blocks a day | A log would survive only 17 s without metadata |
| A striped copy | At least 107 into one 10 Gbit/s target (calculated) | None | Too slow |
| Continue in a new block, and copy meanwhile | 40 to 60 | None | Flushes return while earlier bytes have two copies |
| Write to four, ack after three | Not built | A third more on the flush path | A member may lack flushed bytes, which changes every length decision |

The prototype demoted a member under its old ID, which contradicts P6. It also ignored registrations, inventories and restores. On a busy host it showed these hazards:
unpaced copies raised the median latency to 20 to 50 ms for 3 s; two calls per batch cost 46% of a saturated node's Java samples; a writer's memory of a suspect made the next change skip the demoted node and copy for 840 ms;
and a limit of four early changes let later pauses stall for their whole length. `StandbyScenarioTest` has a case for each, and for each lifecycle event.

## Protocol

### Record

From feature level 5, an open block has two more references. Both are in the replica index, and neither is in `replicas`, so no reader, count or length decision sees them.

- `standby`: a replica with the stamp 0.
- `demoted`: a former member on the standby's node, whose bytes the standby may take over. It is released at the latest when `standby` changes.

| Command | Effect |
|---|---|
| `SetStandby(block, stamp, previous ID, node)` | Replaces the standby with a new ID on `node`, or drops it. No effect unless `stamp` is the committed one, the previous ID matches, the lease is live, and the node shares no host with a committed or pending member. With `keep_standby` it only releases `demoted`, once the node has answered. |
| `AllocatePipeline` with the standby's node | Moves the ID from `standby` to `replicas`, as a pending member with the flag `promoted`. A later allocation with that node keeps the ID. With `discard_standby`, which the leader sets after a failed promotion, the node gets a new ID. A promoted member that a later allocation omits is released: it never returns to `standby`. |
| `Commit` of a pipeline with a promoted member | As before. In addition, if the block has no standby, the first valid member that left becomes `demoted`, and `standby` gets a **new** ID on its node. |
| Seal, close, delete, `StartRecovery` | Release both. So lease recovery never sees a standby, and a restore, which starts a recovery, quarantines it. |
| Damage report, registration with an old disk | Release both. A standby is never invalid, and never repaired. |

### Following

The leader sends `FollowReplica(authority, block, ID, committed stamp, valid members, demoted ID)` to the standby's node after each change of the ID or the stamp, an election, a registration or a report of a lag.
It also sends it to a promoted member whose pipeline the writer has not opened, because a writer discards a pipeline when its old chain acks again. The node:

1. Checks the authority as for a deletion.
2. Refuses with `STALE_STAMP` if it stores the ID sealed, or with a stamp other than 0. So a delayed call cannot cancel a stream.
3. If it does not store the ID, and stores the demoted ID as an open, available replica of this block, **demotes** that one. Otherwise it creates an absent ID with the stamp 0, under the usual tombstone rule.
4. Pulls batches from the members in turn (`ReadBatch`: from its length to that member's visible length, at the committed stamp or above), and appends them. It never raises its stamp, and has no witness entry.
5. Answers `READY` once it is durable to within one batch, `BULK` if the stream is no log (it then stops), or `COPYING` after `wait_millis`. A repeated call continues the copy.

A heartbeat names the standbys that were ready and have fallen behind or stopped. Readiness is only in the leader's memory, and affects only the length of a stall.

### Demotion

One journal record gives the stored instance the new ID and the stamp 0. Before it, the node ends the old ID's stream and polls, removes its witness entry and adds its tombstone.
After a crash the node has either the old ID with its old stamp, which the registration withholds, or the new ID with the stamp 0. It never has the new ID with the old stamp.
The old ID enters the deletion queue only when the node has answered, or the standby is dropped or promoted, so no deletion overtakes the demotion. That deletion finds nothing if the demotion has happened.

### Promotion

The writer and the chain do what they do in every rebuild. `OpenStream` cancels the follower, raises the stamp, copies what is missing of the acked length and syncs; an absent replica is created and copied whole.
The member becomes valid only through the first ack of all three and `Commit`.

### Invariants

1. A standby's bytes are a prefix of the bytes that the block's writer has sent.
2. The replica named by `standby` has the stamp 0 or is absent, and has no witness entry.
3. It becomes valid only through `OpenStream`, the first ack of all three, and `Commit`.
4. No `FollowReplica` ends a stream of a pipeline that is pending or committed.
5. A node has at most one usable replica of a block, counting the standby.
6. A sealed block, and one whose file is under recovery, has no standby. No reader or length decision asks one.
7. An ID is in at most one of `replicas`, `standby`, `demoted`, a deletion queue and the quarantine. It moves only from `standby` to `replicas`, from a valid member to `demoted`, and out.

### The leader's decision

- A change is *cheap* if the writer has at most 256 KiB acked in the block, or a ready standby is the only new member.
- For an early suspicion the leader probes the members and the ready standby. A suspect is silent after four times the others' response time. A cheap change also needs a quarter of the writer's wait,
  and four times the typical node's recent peak, which only overload raises. Any other change needs 500 ms of silence, and is then granted.
- A `planned` move off healthy nodes is declined while the standby is still copying.

## Changes to the first design

| First design | Counter-example | Now |
|---|---|---|
| The demoted ID leaves the record at `Commit`. | Its deletion overtakes the demotion, or an inventory comparison quarantines it. | It stays referenced as `demoted`. |
| Lease recovery may use the standby as a copy target. | The standby may have bytes that only a lost tail had shown. It would hold them under the recovery stamp, and a restore before the seals would take that length. | `StartRecovery` drops it. |
| A promotion ends with `Commit` or the next allocation. | A writer whose old chain acks again opens neither, and the block would have no standby. | The promoted member keeps following, and the next allocation keeps it. |
| A log is a block older than 2 s. | A stream changes its class within a block, and a slow bulk stream is older. | The members tell the standby, which then copies nothing. |
| The standby is always the first choice. | A model tester stopped the second rack's only spare, so standbys moved into the first rack and stayed. Their promotion left 12 chains in one rack. | A second rack outranks the standby, and a standby leaves a rack that has two members. `StandbyRackScenarioTest` |
| A standby that answers `COPYING` is left alone. | Seed 1162: a node that skipped every round blocked planned moves for ever. | A copy that has not grown for 10 s counts as unusable. |
| `demoted` stays until the standby changes. | The node's replica count would differ from the index for as long, which starts inventory comparisons. | `keep_standby` |

## Phases

Light shape on a quiet 32-core host, with timestamps in the writer and the leader, and three alternating runs. The builds precede shorter detection ticks.

| | Freeze: highest latency, ms | Median probe and allocation | Median commit |
|---|---|---|---|
| The leader's warm-up has no standbys | 64, 51, 68 | 22, 18, 17 | 13, 9, 9 |
| It suspects, promotes and demotes, and logs a recovery after the responses | 42, 52, 48 | 10, 13, 14 | 8, 9, 8 |

The first run of the first row had 3 cores of steal time.

| Phase | Measured, ms | Floor | What remains above it |
|---|---|---|---|
| Detection | 15 to 17 | Three round trips and the noise of a healthy node | Timer ticks. A killed process closes its sockets only after its memory is freed, so a kill is no faster. |
| Probe | 4 to 5 | Four round trips, about 2 | A quarter of the writer's wait |
| The allocation's log entry | 4 to 7 | Two syncs in a row, of the log and of the acknowledgment file: about 2.7, where a flush takes 1.65 | 13 thread handoffs |
| Open and copy | 6 to 10 | One pass of the chain, one read and one sync: about 3 | 15 chains start at once |
| The commit's log entry | 5 to 9 | As the allocation | Writers arrive over 5 ms, and a follower takes one request at a time, so most wait for two rounds |

Not built:

- The probe beside the log entry. It saves at most the probe's 2 ms above its floor, because a writer already discards a pipeline if its old chain acks during that entry.
- Stamps issued in advance, which would save about 10 ms. A wrong suspicion during an election would then end a working chain.
- One sync per log entry. The acknowledgment file tells a torn write from corruption.

## Pacing

A node takes two new standbys at a time, each at 12 MiB/s. Those of streams that become logs start together, and share 64 MiB/s.
That limit was first 24 MiB/s: in one of three runs, a kill 28 s after the prefill met an unready standby and took 233 ms. At 16 MiB/s all three did, with 274, 181 and 190 ms.
The p99 of the worst 2 s after a kill was 17, 8 and 13 ms at 24 MiB/s and 9, 9 and 13 ms at 16, against 5 to 7 without copies. All nodes shared one disk.

## A regression at saturation

With 2,000 writers and two streams on one disk, 2193d290 made 24,000 to 37,000 flushes/s, and 0.4.0 made 80,000 to 132,000 in alternating runs ([figures](../docs/performance.md#failures)).
The median was five times as high. With staggered prefill and without rolls, three runs of e175e129 had highest latencies of 10.6, 16.4 and 10.9 s, and their backlog began before the first fault.

The cause is not isolated. That disk sustains 340 to 390 MB/s, and the logs need 410 without standbys and 550 with them. But paced polls, the zeroing of segments and the device schedule landed in the same range of commits.
One attempt to compare runs with and without standbys exceeded its timeout in both variants.

In the light shape, kills cost 42, 57 and 46 ms on e175e129, and 65, 46 and 96 ms on b3c55c3d. Six runs of d3910096, before the warm-ups, had 61 to 147 ms.

The same command then alternated e98c2330, without standbys, with d3910096, which has them but none of those three changes. They made 32,000, 69,000 and 100,000 flushes/s against 19,000, 10,000 and 31,000.
The first two pairs had up to one core of steal time. So the commits that add standbys suffice for the loss, and standbys did not yield to a saturated disk. [standby-pacing.md](standby-pacing.md) continues this.
