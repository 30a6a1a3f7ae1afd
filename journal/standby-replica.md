# Standby replicas

## Problem

A chain change must restore three copies of the open block before a flush returns, and a rebuild copied the whole block for that.
A *standby* is a fourth replica that trails the chain, off the ack path, so that a rebuild copies only the last batch.

## Protocol

### Record

From feature level 5, an open block has two more references. Both are in the replica index, and neither is in `replicas`, so no reader, count or length decision sees them.

- `standby`: a replica with the stamp 0.
- `demoted`: a former member on the standby's node, whose bytes the standby may take over. It is released whenever `standby` changes.

| Command | Effect |
|---|---|
| `SetStandby(block, stamp, previous ID, node)` | Replaces the standby with a new ID on `node`, or drops it. No effect unless `stamp` is the committed one, the previous ID matches, the lease is live, and the node shares no host with a committed member. |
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
The old ID enters the deletion queue only when the standby is dropped or promoted, so no deletion overtakes the demotion. That deletion finds nothing if the demotion has happened.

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
- For an early suspicion the leader probes all three members. A suspect is silent after several times the others' response time, and at least a floor: `slow.node.floor` for a cheap change, otherwise 500 ms. That finding grants the change, also one that copies.
- A `planned` move off healthy nodes is declined while the standby is still copying.

## Changes to the first design

| First design | Counter-example | Now |
|---|---|---|
| The demoted ID leaves the record at `Commit`. | Its deletion overtakes the demotion, or an inventory comparison quarantines it. | It stays referenced as `demoted`. |
| Lease recovery may use the standby as a copy target. | The standby may have bytes that only a lost tail had shown. It would hold them under the recovery stamp, and a restore before the seals would take that length. | `StartRecovery` drops it. |
| A promotion ends with `Commit` or the next allocation. | A writer whose old chain acks again opens neither, and the block would have no standby. | The promoted member keeps following, and the next allocation keeps it. |
| A log is a block older than 2 s. | A stream changes its class within a block, and a slow bulk stream is older. | The members tell the standby, which then copies nothing. |
