# A mount point that was formatted without a declaration passed for a returning disk

Found by an independent model tester. A review of the code found the same mistake for journals and whole nodes.

- **How it showed:** a directory was first used before its disk was mounted, and the disk was then declared. A later start without the mount was accepted and gave up the real volume. After that and another declaration on three nodes, 5 of 5 files were unreadable.
- **Cause:** `MountCheck` took every replaced volume or journal without a `declared` file for the real disk, and `NodeSuccession` every node without a predecessor. By files alone, this case mirrors the documented return of a wrongly declared disk.
- **Fix:** a directory on the root file system hides nothing, so only its predecessor returns without a declaration. A new volume on any other file system makes the log forget the replaced volumes, also on a running node. A journal that was declared there sets `mayHideJournal` in the markers. A node that was declared there makes the leader list its predecessor as hidden. Release 0.3.0 ignores all three.
- **Rejected:** a declaration for every return, which breaks the documented one; and comparing the mounts of both directories, because in a container a bare mount point is a bind mount too.
- **Tests:** `MountPointTest.mountPointThatWasFormattedWithoutADeclarationNeedsOneToReturn`, `mountPointOfTheFirstFormatNeedsADeclaration`, `mountPointThatWasHiddenBeneathARunningNodeNeedsADeclaration` and `MountPointScenarioTest.nodeThatWasFirstFormattedInTheMountPointsNeedsADeclaration` failed without the fix.
- **Cost:** if the mount points are themselves outside the root file system, a wrongly declared disk needs a declaration to return.
- **Limit** (from reading): a node that has lost its journal accepts every marker with its storage ID whose directory was never declared (see `lost-journal-accepts-mount-point.md`).
