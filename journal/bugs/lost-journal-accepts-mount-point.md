# A node without its journal accepted the marker in a mount point

Found by a review of the code.

- **How it showed:** a wrong declaration or a first format left a marker in a mount point, and the disk was mounted over it. A later start without that mount used the mount point, if the journal was replaced, damaged or outdated. A damaged journal in a mount point was accepted too.
- **Cause:** the list of volumes is lost with the journal, and `MountCheck` then accepted every marker with the node's storage ID. An outdated journal accepted every newer marker.
- **Fix:** a marker counts only if the journal lists it. Without an intact log of shard 0, every data directory other than the journal's own needs a declaration. A damaged journal gets the same check against the markers as an outdated one.
- **Failed attempt:** demanding a declaration only from directories that were once declared, and only beside an empty journal directory. The files of a first format equal those of an intact data directory.
- **Failed attempt:** keeping these declarations as `declared`. An intact disk then could not return after a later wrong declaration (`ReturningDiskIT`). A data directory with a marker now gets no such file.
- **Rejected:** trusting a directory outside the root file system. A bare mount point is outside it in a container, or below a separate `/var`.
- **Tests:** in `MountPointTest`, `declarationOfTheJournalCoversNoMarkerInAMountPoint`, `lostJournalAcceptsNoMountPointOfTheFirstFormat`, `damagedJournalAcceptsNoPreviouslyDeclaredMountPoint`, `damagedJournalInAMountPointNeedsADeclaration` and `olderJournalAcceptsNoMarkerThatItDoesNotList` failed without the fix. Tests that lose or damage a journal now declare the data directories, and keep their assertions.
- **Cost:** a node with a damaged journal and a separate data directory no longer starts without an operator. Replacing a journal disk takes one `replaced` per data directory, which 0.3.0 did not need.
- **Limit** (from reading): an outdated journal that returns still accepts the markers that it lists. The leader's record of separate mounts covers that case.
