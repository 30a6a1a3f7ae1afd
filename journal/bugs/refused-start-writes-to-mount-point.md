# A node wrote replicas into a bare mount point before the leader refused it

Found by an independent model tester.

- **How it showed:** three nodes started without their data mounts while the leader was down. The mount points held the originals of the data directories. After the refusal and the mount, 10 of 10 closed logs were missing.
- **Cause:** only the leader checked the mounts, but a store began its background work at once. It finalized replicas in the mount point, and the journal forgot them. A review of the code found that it also removed files that an unaccepted journal does not list.
- **Fix:** file writes, verification, scrubbing and the removal of stale files wait for the leader's acceptance. They begin before the registration's first sync, which may need a rewrite to free a segment. A separate data directory whose marker is older than the journal records now needs a declaration, at any feature level and on any file system.
- **Not deferred:** the checkpoints of the start, the rewrite of the marker that tests a failed directory, the use of declarations, the removal of partial copies, and deletions that the metadata has confirmed. A metadata server on the same file system may need the space of those deletions to start.
- **Tests:** `RefusedStartScenarioTest` and four cases of `UnregisteredStoreTest` failed without the fix. Its other two cover what is not deferred, and pass either way. `StoreFaultTest` now declares its rolled-back directory.
- **Cost:** a data directory that is restored without its journal no longer starts without an operator. A journal does not shrink between a start and its registration.
- **Open:** the [remaining cases](copied-mount-point.md), if the journal's mount is missing too, or the disk's marker has not changed since the copy.

## A marker in the copy outdated the real disk

- **How it showed:** in the simulator's seed 70032672, a node waited on a current copy of its data directory. After the real disk was mounted, it waited again, because that disk "lacks the recorded files". No data was lost.
- **Cause:** each checkpoint after the first refreshed the markers, and the journal recorded their sequence number. The real disk's marker was then too old.
- **Fix:** checkpoints refresh markers only after the acceptance. Nothing is acknowledged before it, and the registration writes all markers.
- **Test:** `UnregisteredStoreTest.checkpointOnACopyDoesNotOutdateTheRealDataDirectory` failed without the fix.
- **A second path:** a copy that failed and recovered during the wait got a new marker too. Its write test now rewrites the old one. `returnOfAFailedCopyDoesNotOutdateTheRealDataDirectory` failed before.
