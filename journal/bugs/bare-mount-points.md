# Flushes were acknowledged into bare mount points

Found by independent model testers, and by the simulator (seeds 1069469, 1125318 and 1158628 of 0.3.0).

## How it showed

A node stored replicas in the mount point of an absent disk, and the next mount hid them. That happened at another port, during a
decommission, after `storage.removed.volumes`, after an earlier wrong `replaced`, and beside a replaced journal. Conversely, one
start without a mount could make a node refuse its real disks.

## Cause

The checks counted declarations instead of asking for evidence about each directory. Any marker passed for a returning disk, a lost
journal took the list of volumes with it, and the leader knew a node's location only by its address.

## Fix

| Case | Rule |
|---|---|
| A known volume is absent, or the journal is lost or older than a marker | Every unknown directory needs its own declaration (`MountCheck`). |
| An earlier marker reappears | It needs none only if the journal records it as replaced by an operator, and it was not itself created on a declaration. |
| A superseded journal reappears | It needs one if it was created on a declaration, or if a data directory has another journal, as after reordering them. |
| All directories are empty | The leader also compares host and paths (`LocationCheck`), until a decommission has emptied the node. Every directory must be declared. |
| A wrongly declared node reappears | The record of the node that returned lists it as hidden (`NodeSuccession`). |
| A refused start has formatted directories | A marker or journal that never joined a cluster yields to the real node's. |
| A directory is unreadable at start | The start fails. It used to go on without marking the directory, whose mount point a later start then formatted. |
| The journal fails between its checkpoint and the end of the start | The start fails. It used to succeed with a stopped store. |

A used declaration is renamed to `declared`, and checkpoints repeat the records of removed volumes. Release 0.3.0 ignores both.

Rejected: paths in markers, which a documented move changes and 0.3.0 drops; and formatting only after the registration, which would not
repair the directories that 0.3.0 has left. The replacement of a disk beneath a running node already required a declaration in that directory.

## Test

All 12 cases of `MountPointTest` failed without the fix, and five of `MountPointScenarioTest`, whose last three tests are the seeds.

## Cost

- Replacing all disks takes one `replaced` per directory. A disk that was itself once declared needs another declaration to return after a wrong one.
- Paths and hidden nodes are recorded from feature level 4. For a node without recorded paths, the leader refuses every new node on its host while it is down.
- Nothing distinguishes a new node from one that has lost its mounts, its address and its `node.host` at once, or an added directory from its
  mount point. Files that a node's first format left in a mount point passed for a returning disk, until [a later fix](undeclared-mount-point-returns.md).

## Later: three orders of mounts still passed

- **How it showed:** expected failures. Copied originals passed before the copy's sequence number was committed, a new leader below level 4 had no evidence, and a failed start on a replacement made the journal forget its volume.
- **Cause:** the rules above guessed from files in the directory in doubt.
- **Fix:** [recorded directory sets](../directory-sets.md) replace all of them.
- **Tests:** `copiedOriginalsWaitBeforeASequenceNumberOfTheCopyIsCommitted` and `failedStartOnAReplacementKeepsItsMountPointKnown` in `MountPointScenarioTest`, and `RecordedDirectoriesTest`.

## Nodes of one machine counted as different hosts

- **How it showed:** three nodes without `node.host` advertised three addresses of one machine. A file had all its replicas there, and `fsck` exited 0.
- **Cause:** the default host name comes from the address.
- **Fix:** nodes report the kernel's boot ID. Two running nodes that share it need equal host names, or an explicit one on both.
- **Test:** `SharedMachineScenarioTest`.

## Subvolumes multiplied a disk's capacity

- **How it showed:** three subvolumes of one btrfs reported three times its size.
- **Cause:** each subvolume has its own `st_dev`.
- **Fix:** the device comes from the mount table, which has that of the superblock.
- **Test:** `MountTableTest.subvolumesOfOneBtrfsShareADevice`.

## A mistyped list created one wrongly named directory

- **How it showed:** `/a;/b`, `/a /b`, `file:///a`, `[DISK]/a` and `${DATA}/x` each created one directory, usually on the root file system.
- **Cause:** each is a valid path.
- **Fix:** path settings refuse those forms, and name the cause.
- **Test:** `SettingsTest.pathInTheSyntaxOfAnotherProgramIsRefused`.
