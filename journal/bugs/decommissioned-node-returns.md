# A decommissioned node returned as healthy

- **Found by** an independent model tester. Three decommissioned nodes were down for `repair.delay`, ran again, and received new blocks. After their final stop, 7 of 153 blocks were missing.
- **Cause.** The record of a dead decommissioned node is removed, and it was the only place with the flag.
- **Fix.** From feature level 4 on, the removal leaves a tombstone, which the next registration of the storage ID turns back into the flag. `NodeCommands.removeNode` is the only removal.
- **Test.** `HolderStateScenarioTest.decommissionedNodeGetsNoBlocksAfterAnOutage` fails without the fix.
- **Cost.** A new key range, with one key per retired node. Records that a leader of 0.3.0 removed have no tombstone.

## Before finalization

- **Found by** a review of the code. Below feature level 4 the node still returned as healthy.
- **Cause.** `NodeRemover` removed the record although the level has no tombstones.
- **Fix.** It keeps the record until level 4. `admin upgrade` omits a decommissioned node that is down, which would otherwise prevent the finalization.
- **Test.** `NodeRetirementTest.decommissionOutlastsAnOutageBeforeFinalization` failed without the fix. `finalizationDoesNotQueryAStoppedDecommissionedNode` fails without the omission.
- **Cost.** `admin nodes` lists such a node until the finalization.

## Without its disks

- **How it showed.** A decommissioned node that started without its mounts waited only until its record was removed, and then served from the mount points as a new node.
- **Cause.** Only the record had the node's address and directories.
- **Fix.** From feature level 5 the tombstone keeps them, until another node registers at the address. A new node there waits for an operator if a configured path leads to another mount.
  Below level 5, a record with a mounted directory is not removed.
- **Rejected.** Keeping the record while a node waits for it. That is soft state: a later start, or an election between two requests, finds the record gone.
- **Test.** Both cases of `MountPointScenarioTest.decommissionedNodeWithoutDisksWaitsAfterTheRemovalOfItsRecord` failed without the fix.

## With a copy in one mount point

- **How it showed.** In the simulator's seed 70028441, a decommissioned node started on a mount point that held a copy of its journal. It waited until its record was removed, and then served.
  It held no replicas and stayed decommissioned, but after a `decommission --cancel` it would have written to the mount point.
- **Cause.** The leader compared a node only with the tombstones of other storage IDs, and this node had kept its own.
- **Fix.** A node's own tombstone takes the role of its record if a configured path leads to another mount.
- **Test.** All cases of `MountPointScenarioTest.decommissionedNodeWithoutOneDiskWaitsAfterTheRemovalOfItsRecord` failed without the fix. The one without a copy already waited, with a vaguer reason.
