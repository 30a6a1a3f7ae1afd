# Reports and `sync` omitted what they could not see

A model tester showed the first. The others were leads from reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `admin status` had 0 missing blocks although a snapshot had lost bytes. | No block record describes them. | It runs the snapshot scan of `fsck` for up to 2 s. If that does not finish, or for a user, it says so: `snapshots_unchecked`. | `StatusCommandTest`, `SnapshotCommandsIT` |
| `fsck DIRECTORY` omitted a snapshot's deleted file during its lease recovery. | Such an inode has no parent, and its blocks do not belong to the snapshot yet. | A directory with snapshots is always scanned by block, and the scan follows the inode's snapshot scope. | `BlockFilterTest` |
| `quarantine --export` exited 0 without the replicas of a node that had not been listed since a restore. | Only an inventory comparison fills the quarantine. | The listing names those nodes, and the export exits 1, as the purge does. | `OperatorReportScenarioTest` |
| After the restore of an old backup, files with explicit times expired late by that backup's age. | The slewed clock resumed from the backup. | The restore advances it to the median of the nodes' clocks. | `RetentionClockTest` |
| A mirror omitted new files as expired if the primary's clock was behind. | Their times were compared only with the mirror's clock. | A file that is not expired by the source's clock, with 10 s of tolerance, is an error. | `SyncIT` |
| A sync left a read-only directory writable. | It widened the parent of its destination, which no job restores. | It changes no mode outside the destination. | `SyncIT` |

Inside the destination, each job that widens a mode is followed by a job of that directory, so only an interrupted or failed sync leaves one, until the next sync.

**Limits.** The metric and the dashboard count only block records. A downtime of the whole group still delays the expiry of explicit times, because the state machine cannot tell it from one leader's wrong clock.
A file that was written while the primary's clock was behind looks old once that clock is corrected.
