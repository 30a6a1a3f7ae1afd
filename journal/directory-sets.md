# Telling a new disk from a missing mount

## Problem

An unmounted disk looks like an empty one. A node that formats the bare mount point acknowledges bytes that the next mount hides,
and one boot script can do that to all three holders of a block. Releases 0.3.0 and 0.4.0 guessed the operator's intent from a file
`replaced`, modification times, marker flags and device numbers. Ten bug files record how each guess failed, five classes with 761 lines
held the rules, and three known issues remained. The file `replaced` was the root cause: it lay in the very directory whose identity was in doubt.

## Options

Nothing here was timed; the choice is about what each value can distinguish.

| Option | Verdict |
|---|---|
| A mandatory `--format` | Breaks every documented way to add a node, and the originals of a copy are formatted. |
| Inode numbers | Refuses every rollback in place. |
| Device numbers | Change at a reboot. |
| "Is it on the root file system?" | Release 0.4.0's test. It fails below a separate parent mount, and in containers. |
| **The path within the directory's own file system** | Chosen. A missing mount always changes it, and a rollback or a reboot does not. |

The leader records the set in the registration's log entry, before the node's first ack. It is encoded into `journal_file_system`,
which level 4 stores without interpreting it, so the fix needs no finalization and 0.4.0 still opens everything.

An acceptance is only soft state of the leader, which admits the node's next registration. So it cannot be hidden or reused, and the
command's success means that the set is committed. Its change ID covers the set and the boot IDs of the records concerned, so a delayed request accepts nothing later.

## What the first design got wrong

| First design | Counter-example | Now |
|---|---|---|
| Only data directories have IDs. | An empty journal disk at the same mount has the same paths. | The journal has an ID, in a record that 0.4.0 ignores. A shared directory uses its marker. |
| Every node is compared with the stopped nodes of its host and address. | Containers with equal paths wait for each other after each power loss, and swapped addresses need an operator. | Only a node that is new or was displaced is compared with others. |
| The loss check runs only for a missing volume or an old journal. | The original of a copied data directory has the right ID and a current journal beside it, but lacks later replicas. | It always runs, and waiting nodes answer it. |
| The registration commits the set, and the node then formats. | A crash in between leaves a recorded volume that no disk holds. A leader of 0.4.0 would commit anything. | `CheckDirectories` comes first. A running node's replacement does commit first, and needs a second acceptance after such a crash. |
| A waiting node formats nothing. | Without a journal it has no store, so it could answer no query. | It creates an empty journal, which takes `storage.journal.size` in the mount point. A node without any disk also writes its marker. |
| The mount is the longest matching prefix. | A later mount on a parent directory hides it. | `MountTable` walks the mount tree. |
| A node without `node.host` is refused beside one with another name. | If it starts first, an explicitly named neighbor joins it. Nodes that start together have no records yet. | Either order is refused, and pending registrations count. |

A waiting node's entry expires at the pace of its requests. With a fixed timeout, an operator who restarts a node and accepts at once would be shown the change of the previous process.

## What an independent model tester found

| Finding | Cause | Fix and test |
|---|---|---|
| Three nodes accepted older copies without the flag, and a file was missing. | For a set with all its IDs, the loss check skipped invalid replicas, so that a move would not be blocked by unrelated damage. An unmount beneath a running node makes them all invalid. | It skips none. `olderCopyIsNotAcceptedInPlaceOfTheLastInvalidReplicas` |
| Nodes of one machine served as different hosts, if each started while the others were paused. | The check ignored nodes that are down, but a paused one returns without a registration. Counting them would deadlock two stopped nodes that both get a `node.host`. | A heartbeat beside such a node requires a registration. `nodeThatWasPausedWhileAnotherRegisteredDoesNotServeBesideIt` |
| `decommission --wait` never returned for a node with an unmounted disk. | `changed` replaced every other state. | Planned states stay. `changeDoesNotHideTheEndOfADecommission` |
| All holders ran on older images of their data disks at the same mounts. When the current disks returned, a flushed file had no replica. | A rolled-back data directory needed no operator, unlike in 0.4.0, although replicas move from the journal into it. | It gets a new volume ID. `OldImageScenarioTest` |
| Seeds 439 and 1221: a node that had just been decommissioned restarted without its disks, and served from the mount points as a new node. | Empty decommissioned nodes were left out of the comparison, so that their addresses can be reused. | They count if a configured path leads to another mount. The record is removed once the node counts as dead, so [its tombstone keeps the location](bugs/decommissioned-node-returns.md#without-its-disks). |
| The changelog's step failed for a node of 0.4.0. | That node checks its directories itself, before it calls the leader. | The changelog says so. |

Each test failed without its fix.

## Journals that return after an undetected rollback

All three journals returned to images whose sequence numbers the leader had not yet seen exceeded, ran there, and then returned to the current state. No replica counted again, also on 0.4.0.
An invalid member counts again with a journal at or above the number on record when it was invalidated. By then the images' processes had raised that number by 2^32.

The bound that matters is the number on record when the member could last ack a flush. A registration ends every stream, and a later flush needs a new `Commit`.
So from level 5 the first registration after a commit stores the number in `ReplicaRecord.restart_sequence`, and the next commit clears it. A returning journal now passes exactly if it would have passed
that registration, and is then as uncertain as it would have been there. A revalidation clears the field too, because the range would otherwise admit the descendants of a disk that is known to be old.

Invalidating at the registration whatever the node does not report was rejected: it misses an image with a shorter replica. Tests: `flushJustBeforeTheRollbackReturnsWithTheCurrentJournals`, and two in `NodeCommandsTest`.

## Limits

- A directory that is added, or a node that first starts, before its disk is mounted is formatted in the mount point. Nothing has recorded that disk. The later mount is a change, and passes the loss check.
- A node that loses its mounts, its address and its host name at once looks new.
- Two copies of a journal that take turns at one mount are a rollback, which sequence numbers and inventory comparison handle.
- The first registration after an upgrade can compare only what 0.4.0 recorded: the mounted paths and the journal's sequence number.
  Originals below a separate parent mount pass it if the copy has served for under about a second.
- Nodes of 0.4.0 report no kernel boot ID, so they can share a machine unnoticed until they are upgraded.

## Tests

`MountPointScenarioTest` runs each order of mounts on the production node and leader, and `RecordedDirectoriesTest` the mixtures of releases at level 4.
The seeded runs start nodes without mounts, also on copies, beside a simulated operator who never passes `--accept-data-loss`, so a false refusal fails the run.

Real processes on bind and tmpfs mounts passed an upgrade from 0.4.0 with nodes of both releases, the replacement of a disk beneath a running node at level 4,
a rollback to 0.4.0, and a replacement at level 5.

The first seeded runs failed on about 3% of the seeds, in three checkers. `NoUnrequestedDeletions` and `NoDiscardedFollowerBytes` took the store of a waiting node for that of the hidden disk.
`NoServiceFromMountPoints` flagged a node whose real disks had meanwhile registered at another address, which equals a move followed by a new node.

These testers' scripts now run `accept-directories` in place of `touch replaced`, with their triggers and checks unchanged, and hold:
`fsck-succeeds-during-disk-replacement`, `fsck-forgets-disk-loss-after-election`, `unmounted-data-disk-is-formatted-after-journal-replacement`,
`empty-disk-displaces-stopped-copy`, `empty-disk-displaces-repaired-copies`, `delayed-heartbeat-invalidates-replica`, `earlier-replaced-declaration-covers-later-unmount`,
`readded-old-directory-deletes-sealed-replicas`, `removed-volume-is-formatted-in-its-bare-mount-point` and `returned-disk-deletes-sealed-replicas`.
`default-host-puts-three-replicas-on-one-machine` now tolerates a refused node, and `decommissioning-node-formats-mount-point` waits 30 s for a waiting one.
