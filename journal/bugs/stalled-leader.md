# A leader with a hung disk or audit log kept leading

Independent model testers found it. No mutation succeeded although two members were healthy. The check for a stalled log ran on a thread that
synced the same disk, and nothing watched the event loop, which a full audit queue or a hung log file blocks.

`ProgressMonitor` now reports when the event loop last ran, the log was synced and entries were applied. The transport sends heartbeats and vote requests only
if that is less than 10 s ago. The check reads one timestamp, so it works whichever thread is blocked, and a stalled member cannot win an election.
`ClientPort` closes its connections for as long, so that waiting calls move to the new leader. Dropping audit records was rejected, because the log must be complete.

The file of acknowledgments is written before entries are applied, so the same monitor covers it. A hung snapshot alone stops no commit.

Both cases of `StalledMemberTest` failed before; `ClientPortTest` covers the port. The cost: a stalled leader is now replaced by an election instead of a transfer,
which adds an election timeout. Each member has one more thread.

## A slow disk, and a hung management loop

An independent model tester delayed each sync of the leader by 4 s. It was never stalled, because each entry counted as progress. After a storage node died,
calls outlasted their attempts and writers failed after 300 s. A review of the code found that nothing watched the management loop, which runs repair.

`SlowLeaderMonitor` transfers the leadership in both cases. `SyncLagDetector` compares the leader's sync of an entry with that of a majority without it.
A stricter stall rule was rejected, because it would stop a group whose members are all slow. Applied indexes are not compared, because that lag can come from load, which moves with the leadership.

Both cases of `SlowLeaderTest` failed before, and `SyncLagDetectorTest` covers the cases without a transfer. The tester's writers now stall for 0.9 s.
With 1.2 s per sync on all members, or on the leader while a follower was down, the term did not change. Each member has one more thread.
