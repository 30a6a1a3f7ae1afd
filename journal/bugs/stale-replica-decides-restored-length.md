# One stale replica decided a restored log's length

- **Found by** a model tester, in the project's own record, and shown in the simulator. A member left the chain, the file was deleted after the backup, and two hosts were lost. The log returned at the former member's length.
- **Cause.** One replica and two lost hosts counted as three answers, which holds only if the file still existed.
- **Fix.** The restore records whether a node has seen a later log entry or block than its source. A single open replica then decides nothing, and the file waits for `recover-lease --longest`. The most recent member's directory is unaffected.
- **Rejected.** Tombstones on the nodes: the nodes that saw the deletion may be the lost ones.
- **Test.** `UnprovenReplicaScenarioTest.staleReplicaOfADeletedFileDecidesNoRestoredLength`.
- **Cost.** With a backup and two lost holders, each open log needs that command.

## Several stale replicas still decided it

Two former members and a lost host, or three former members, still counted as three answers. `formerMembersThatMissedADeletionDecideNoRestoredLength` failed in all three cases.

| Option | Result |
|---|---|
| Count only the newest stamp, and still credit lost hosts | Rejected. Two members that leave at once have equal stamps, and look exactly like a live chain with one lost member. |
| With an outdated source, require a seal or three open replicas with one stamp | Chosen. It is the rule that already applied beside a copy, and it replaces the special case of one replica. |

- **Cost.** After the restore of an outdated source, each open log with a lost member or an unfinished chain change needs `recover-lease --longest`, which gives the length that the old rule chose.
  `RestoreScenarioTest.recoveryWithoutASealWaitsUntilASilentMemberIsGivenUp` now asserts that wait and issues the command, and still requires every byte.
- **Limit.** A deleted log of which no replica is left returns without its open block. The restore's report names it.
