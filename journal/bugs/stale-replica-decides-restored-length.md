# One stale replica decided a restored log's length

- **Found by** a model tester, in the project's own record, and shown in the simulator. A member left the chain, the file was deleted after the backup, and two hosts were lost. The log returned at the former member's length.
- **Cause.** One replica and two lost hosts counted as three answers, which holds only if the file still existed.
- **Fix.** The restore records whether a node has seen a later log entry or block than its source. A single open replica then decides nothing, and the file waits for `recover-lease --longest`. The most recent member's directory is unaffected.
- **Rejected.** Tombstones on the nodes: the nodes that saw the deletion may be the lost ones.
- **Test.** `UnprovenReplicaScenarioTest.staleReplicaOfADeletedFileDecidesNoRestoredLength`.
- **Cost.** With a backup and two lost holders, each open log needs that command.
- **Limit.** Two or three former members that all missed the deletion still decide. Only a file that its user has deleted is affected.
