# The original of a copied directory passed for its disk

Found by an independent model tester.

- **How it showed:** nodes first ran in bare mount points, whose files were then copied onto the disks. A later start without the mounts was accepted, and a file that closed then was missing after the mount.
- **Cause:** the original has the same storage and volume IDs, so it looked like a rollback, which is accepted.
- **Fix:** from feature level 4, the leader records which directories are outside the root file system. It refuses a node that has one of them on the root file system without a declaration.
- **Test:** `MountPointScenarioTest.originalsThatWereCopiedOntoTheirDisksNeedADeclaration` failed without the fix.
- **Cost:** three protocol fields, and a declaration when a directory moves to the root file system under the same path.
- **Second fix**, for a mount point that is itself outside the root file system: the leader also records the device number and capacity of the journal's file system. It refuses an old or superseded journal on another one. Both conditions are needed, because a disk can be rolled back and a reboot can renumber devices. The node [checks its data directories](refused-start-writes-to-mount-point.md) against the journal.
- **Its tests:** `copiedOriginalsOutsideTheRootFileSystemAreRefused` failed without it. Its earlier version gave the disk and the mount point one device, which is a rollback in place. It now uses two, and lets the leader commit a sequence number. Three more tests cover what must be accepted: a rollback in place, power losses during starts with renumbered devices, and an interrupted journal replacement. Real processes on tmpfs mounts refused the original twice, and accepted the copy, a rollback in place and a declared original.
- **Its cost:** five protocol fields, and a declaration for an old image of a mounted journal on another file system.
- **Rejected:** refusing every old journal on a separate mount, which would make each rolled-back disk wait for an operator; and comparing with the sequence number that the last registration assigned, which refuses a power loss in mid-start if the reboot renumbers devices.
- **Open:** a node that [has not run at level 4](replacement-before-finalization.md), and originals that return before the leader has committed a sequence number of the copy, about a second after the node first serves from it (`copiedOriginalsAreRefusedBeforeASequenceNumberOfTheCopyIsCommitted` is expected to fail). Their registration equals that after such a power loss. If the node has never started on the copy, nothing records that it exists.
