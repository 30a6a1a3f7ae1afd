# The original of a copied directory passed for its disk

Found by an independent model tester.

- **How it showed:** nodes first ran in bare mount points, whose files were then copied onto the disks. A later start without the mounts was accepted, and a file that closed then was missing after the mount.
- **Cause:** the original has the same storage and volume IDs, so it looked like a rollback, which is accepted.
- **Fix:** from feature level 4, the leader records which directories are outside the root file system. It refuses a node that has one of them on the root file system without a declaration.
- **Test:** `MountPointScenarioTest.originalsThatWereCopiedOntoTheirDisksNeedADeclaration` failed without the fix.
- **Cost:** three protocol fields, and a declaration when a directory moves to the root file system under the same path.
- **Open**, unless [the journal records a later marker](bug-refused-start-writes-to-mount-point.md): a node that [has not run at level 4](bug-replacement-before-finalization.md), and a mount point that is itself outside the root file system (`copiedOriginalsOutsideTheRootFileSystemAreRefused` is expected to fail). Its files equal those of a rolled-back disk, and device numbers can change at a reboot.
