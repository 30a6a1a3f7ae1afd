# Tests failed now and then

**Found by** CI, and by running the package in 12 to 20 JVMs on six cores.

| Test | Cause | Replacement |
|---|---|---|
| `InterruptedChangeTest`, 1 of 1,260 setups | The setup waited until every member had its number of entries. Once the change commits, the removed member discards its log, so a late poll waited for ever. | A member that has given up its ID has reached its step. |
| The same, from reading | A batch with one forbidden entry was dropped whole. | The batch is truncated. |
| The same, from reading | After an election, the test went on with other logs than its row names. | The setup starts again with a new group. |
| `DamagedDirectoryTest.memberThatNeverCaughtUpIsNoRestoreSource`, 4 times in 12 JVMs | It expected entries above the snapshot, but a promotion is followed by a snapshot. | A new commit must be in the entries or in the snapshot. |

The first guess was the dropped batch. 185 runs of the only row that can meet it passed, as did a delay of 100 ms on its member.
Printing every member's last index during the wait showed the real cause. Afterward, 18 runs of the 137 tests of the group and server passed under the same load.

At a load average of 150, `NamespaceCommandsIT` failed because its `client.read.timeout` of 100 ms also bounds the metadata call. That test and its
twins in `PromisesIT`, `UnknownLengthIT` and `FlinkFileSystemIT` now give an unavailable read 2 s to fail with the same error.

In the same run, `WrongRestoreIT` found one replica in the quarantine after the undo. The nodes had registered over 1.4 s, and the wrongly restored
group had meanwhile copied a block with one reachable holder. The undone metadata does not know that copy, so the quarantine is right. The test now
allows only replicas that the wrongly restored group created.

`ReloadIT` revoked a certificate before the server had accepted the connection that the revocation should close, and got a refusal instead.
It now waits for an answer on that connection first.

`PlantedBugTest.absentReplicaTreatedAsEmptyShortensReads` found no violation in its 2,000 seeds at one commit, although 2 of the next 900 had one.
A later commit had 4 of 700. Of eight sets of faults with 150 seeds each, only disk rollbacks showed the bug, in 3 seeds. The test now also searches
under those alone. Its search under all faults is deterministic for a commit, but a change of the schedule can make it miss again.

`MonitoringIT` once rendered a report from between a kill and the rebuild, which did not name the log yet. It now also waits for that name.

At a load average of 200, `ExplainIT` once attributed nothing to the frozen node. The likely cause, from reading, is that the benchmark loses a stall if its polls of
500 ms fail until the run ends. It now polls once more with a timeout of 5 s. The test is unchanged.

`StatusScenarioTest.pathThatIsReplacedDuringACallIsNotAbsent` sent its rename behind the held request on one connection, so retries decided their order.
At c4091c4b it got all 100 blocks of the old file, which is also a correct answer. Another client now renames; the assertion is unchanged.

`LocalNode.pause` returned when `kill` had exited, although a loaded process can run on until one of its threads handles the signal. It now waits
for the stopped state. That came from a review of the code; no failure was traced to it. No server or client code changed.
