# Reproductions on 0.5.0

Each script shows one bug on unchanged processes. All ran once on the distribution of f8a600f4, on one shared machine with a load average of up to 105.
Up to nine ran at a time on 16 cores. The upgrade scripts started from release 0.4.0. The scripts are not part of this repository, and the review of their adaptations is model-made.

| Scripts | Run | Held |
|---|---|---|
| Defects of 0.4.0 | 21 | 21 |
| Defects fixed earlier | 102 | 102 |

## Adapted scripts

| Script | Why |
|---|---|
| `environment/delayed-election-thread-makes-second-leader.py` | Its breakpoint moved to `ElectionRound.becomeLeader`, which replaced the old method |
| `gateway/restart-forgets-revocations-of-first-ca.py` | Servers refuse an incomplete `crl.pem`, so it appends the missing list as the message says |
| `group/length-retries-are-audited-as-denials`, and the power loss of `histories/cluster_harness.py` | Remove only the witness files from `/dev/shm`, which now also has a schedule per device that all nodes of a host share |
| `group/unmounted-data-disk-is-formatted-after-journal-replacement` | Accepts the directories only if the reason names nothing but the journal |
| `histories/delayed-heartbeat-invalidates-replica.py` | Accepts the emptied node with `--accept-data-loss` |
| `operator/decommissioning-node-formats-mount-point` | The node waits instead of exiting, so the script waits 30 s for it |
| `operator/default-host-puts-three-replicas-on-one-machine` | Two of the three nodes now refuse to start |
| `operator/fsck-forgets-disk-loss-after-election` | `accept-directories` replaces the file `replaced` |
| `operator/fsck-succeeds-during-disk-replacement` | The same, with `--accept-data-loss`, so that the command's check cannot hide a wrong `fsck` |
| `operator/ready-precedes-reachability-after-address-change` | Its nodes share a machine, so they need `node.host` |
| `operator/restarting-old-node-prevents-repair`, `restore-after-upgrade-loses-open-logs` | A rolling upgrade starts from 0.4.0 |
| `operator/restore-loses-blocks-of-retired-nodes` | Names the stopped nodes with `--retired` |
| The last two, and `operator/delete-after-restore-destroys-open-log`, `flushes-after-restore-are-lost`, `moved-and-deleted-file-does-not-return`, `purge-after-restore-frees-no-space`, `quarantine-export-misorders-blocks`, `restore-shortens-log-and-purge-deletes-it` | Their harness passes `--storage-nodes` to the restore |
| `recovery/empty-disk-displaces-repaired-copies.py` | Accepts three nodes in parallel, with a low `inventory.rate` instead of a paused leader |
| `recovery/empty-disk-displaces-stopped-copy.py`, `storage/earlier-replaced-declaration-covers-later-unmount` | `accept-directories` replaces the file `replaced` |
| `storage/readded-old-directory-deletes-sealed-replicas` | A moved directory needs acceptance |
| `storage/removed-volume-is-formatted-in-its-bare-mount-point` | The refusal no longer prints the volume ID, so the script reads it from the disk |
| `storage/returned-disk-deletes-sealed-replicas` | `accept-directories` replaces `storage.removed.volumes` |

Every adaptation keeps its check. Two changed the trigger:

- `empty-disk-displaces-repaired-copies.py` paused the leader so that three registrations arrived together. Acceptance needs the leader, and the first adaptation left the overlap to chance.
  With `inventory.rate=300` it held again: the nodes registered within 0.6 s, and 1,984 of 2,000 blocks were still unverified after the last one.
- `unmounted-data-disk-is-formatted-after-journal-replacement` no longer declares the journal replaced while a data disk is unmounted, because an acceptance covers the whole node.
  It shows that the node waits, names both directories and formats no data volume. It does not try an operator who accepts despite that reason.

## What holding means

- Several scripts hold through a refusal. In `restore-shortens-log-and-purge-deletes-it`, the log still has 4,096 of 11,000 flushed bytes after the restore of an older backup; the purge refuses to delete the rest without `--confirm`.
- In `storage/unmounted-disk-makes-node-refuse-its-real-disks`, the waiting node left 21 files in the bare mount point. It [creates an empty journal](directory-sets.md) there, and does not become ready.

## Not run

- The `--control` runs, and repetitions. One pass proves little for a script that depends on a race.
- The adapted scripts on a release that has their bug. That they would still detect it rests on reading them.
- `histories/run-fault-load.py`, which shows no single bug. It was adapted to `accept-directories` too.
- Any commit after f8a600f4, such as afeee097, which changes when a storage node stores a witnessed leadership.

[The patch](programs/reproductions-0.5.0.patch) has the adaptations. `PREVIOUS_CHAINFS_HOME` names the distribution of 0.4.0.
