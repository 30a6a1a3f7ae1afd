# Unavailable replicas

## Problem

An outside check of a00744f made ten flushed logs unreadable for good with an 8 s permission error on three nodes, and six
more by declaring an unmounted disk replaced. Every byte was still on disk. `ReturningDiskIT` reproduces both on real processes.

## Every place that recorded a replica as damaged, lost or invalid

| Place | Trigger | a00744f | Now |
|---|---|---|---|
| `ReplicaRead` | Wrong checksum or footer, early EOF | Damaged | Damaged; verified once more at each start |
| `ReplicaRead` | Any other `IOException` | Damaged | Unavailable |
| `ReplicaWrite`, `Relocator` | The log cannot be read | Damaged, and **its logged bytes dropped** | Only on proof; otherwise unavailable with its bytes |
| `ReplicaWrite` | The file is too short | The same; a missing file was first created empty | Missing: unavailable. Short: damaged |
| `ShardStore.onVolumeFailed` | Any write error | The same, for every replica of the volume | Unavailable while the volume is failed |
| `Reconciler` | File or segment missing; directory rolled back | Damaged; logged bytes dropped for a segment | Unavailable |
| `Reconciler` | File shorter than recorded | Damaged | Damaged; verified once more at each start |
| `Reconciler`, `StoreRecovery` | Journal corrupt, or one shard's log rolled back | Open replicas damaged, `journal_lost` | The same: records are provably gone |
| `Reconciler`, `StoreRecovery` | Journal older than the markers | The same | Two registrations, below |
| `Reconciler` | An open file that a replaced journal does not know | Damaged | Damaged in that journal only; the file is kept |
| `StoreRecovery` | The former data disk returns | Start refused | Accepted if every directory has one of the node's markers |
| `ReplayedState` | A gap between records | Damaged | Damaged |
| `ReplicaTable.sealReplica`, `CommandService.fenceReplica` | Shorter than metadata's length | Damaged | Damaged; metadata checks the length again if it returns |
| `CommandService.excludeReplicas` | Registration calls it invalid | Damaged | Withheld until the next registration or its seal |
| `ReplicaTable.getCommitted` | Absent or stale at a fence | Reported | Reported; nothing is stored on the node |
| `ReplicaCommands.invalidateReplicas` | A heartbeat's report | Invalid | Invalid; returns through inventory (sealed) or registration (open) |
| `ReplicaCommands.recordInventory` | Absent or not intact in a listing | Invalid, reversible | The same; `restoration_count` starts a comparison |
| `NodeCommands.checkOpenReplica` | Damaged, short or stale in a registration | Invalid, reversible | The same |
| `NodeCommands.recordBoot` | Old or lost journal | Open replicas invalid, with the sequence numbers that vouch for them | The same; level 3 also raises the start of an earlier range |
| `NodeCommands.recordBoot` | Another node at the address | Node `replaced` until it registers | The same |
| `ReplicaCommands.revalidateReplica` | The node has a pending replica of the block | Stayed invalid | At level 3 the pending one yields |

Metadata's invalid state was already reversible. The node made it permanent, in two ways: the durable Damage record, and dropping
logged bytes so that they would not pin segments.

## How a restored replica counts again

| Option | Result |
|---|---|
| Do not report unavailable open replicas | No way back is needed, but `fsck` would call an unreadable block healthy, and sealing needs a second path. Rejected. |
| A heartbeat field and a new command | No streams end, but it needs level 3 and a second copy of the registration's proof. Rejected. |
| **Register again** | Works at level 2 and with 0.2.0 members, with the proof that exists. It ends the node's streams once. |

The first verification waits 2 s. After a fault on one node the writer has usually replaced the replica by then, so the node does not register.
Sealed replicas return through inventory comparison, without touching streams.

## A journal that returns

The interim journal raises the markers, so the intact one looks rolled back. Dropping the marker check was my first idea, and is wrong: the markers
catch a rollback in the second before metadata has recorded the sequence number. So the node first registers the markers' number with
`journal_lost`, and then its own without. Metadata then knows all that the markers knew, and its ranges decide. No command changed.
`ReturningDiskScenarioTest` has both the return and the real rollback.

## Replicas that a00744f marked

A Damage record does not say why. Each start verifies the marked replicas, and a checkpoint omits those that pass. An open replica
qualifies only if it has bytes beyond its file: otherwise a00744f may have dropped acknowledged bytes, and the rest would verify.
Those bytes are gone, as are those of a journal that a00744f has already registered as lost.

## Replicas that repair has replaced meanwhile

If the nodes start on their bare mount points one after another, repair moves every block there. Mounting the disks then hides all
valid replicas, and the intact ones were only quarantined. At level 3, a sealed block whose valid replicas are gone or on replaced nodes
adopts a complete quarantined one. That ID has left the block before, so a very late deletion could still hit it; without it there is no copy at all.

## Not done

Two journals of one node are not merged. What was written to the bare mount point is on the hidden directory, and returns with it.
