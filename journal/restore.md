# A restore that knows every node

## Problem

A log with 11,000 flushed bytes read 4,096 after the documented restore, and its last step purged the only copy of the rest without a question,
because it was below 1% of the cluster. Without a purge, the bytes expired after 7 days. Five expected failures showed more: a restored file could
end with the bytes of a fenced writer (three causes), a chain of nodes that were newer than the backup could acknowledge flushes beside the restored
group, and a clock that was behind reissued identifiers.

All came from guessing. The restore did not know the nodes, so it inferred from refused connections that chains had stopped, and from the clock which
identifiers were unused. It also fenced and sealed the backup's replicas. A wrong restore could therefore seal a stale one, so that the next restore
could trust no seal, and told right ones from wrong ones by the distance of their IDs.

## Options

| Option | Result |
|---|---|
| More rules in the ordinary lease recovery | Rejected. It had 15 branches for restored blocks, and [each fix](bugs/restore-shows-fenced-bytes.md) left another case. |
| Recover open blocks in place, after all nodes have answered | Rejected. A restore with lost nodes would still seal a stale replica for all later restores. |
| The operator lists the nodes, and each open block is copied to a new ID | Chosen. Only the history that allocated a block seals it, so every seal is right. It costs one copy of each open block. |

An ack needs three nodes of the old history, and each node ends its streams before it registers, so none follows the first answer. Every history
that has served has registered the nodes that answer, so the next floor, at least 2^40 above their highest value, is safe with any clock.
`SourceLengthRule` has the argument for the length. "The highest stamp wins" is wrong, because a new member of a rebuild has its stamp before its bytes.
"The longest wins" is wrong, because a head that missed a fence keeps receiving. Where the two disagree and no seal exists, an operator decides.

## What the first design missed

- **A purge could delete the sources of a pending recovery.** Their blocks no longer exist, which made them purgeable. The first purge now waits for those recoveries,
  and for the inventory of every node that is not lost, because its count is what the operator confirms.
- **Retired nodes are not lost.** A backup names nodes that were emptied since. Counting them would demand `--accept-data-loss` for no reason, and weaken
  the count of three. Inferring them from their absence in the list would hide a dead node that the operator left out. Hence `--retired`.
- **Three lost hosts void the argument**, so they then earn no credit in the count of three, and "no replica" is undecided.
- **A failed disk need not count as a silent node.** A large cluster always has one. It has the effect of three lost hosts: a seal or three replicas still decide.
- **Damage can shorten every replica.** A replica whose log has lost bytes cannot be the deciding one.
- **Recording each node's directories** at the restore would accept a bare mount point. A node that differs from the backup waits for `accept-directories`.
- **A recovery that 0.4.0 left pending** has blocks with their old IDs. The replacement therefore happens when a recovery attempt starts at level 5, for any
  file whose stamps are below the floor. A restore only starts those attempts, and such a file waits for the finalization.

## Results

The five expected failures pass. One seed in seven of the simulator restores from the latest member around its bursts of faults: 3,500 seeds had
1,268 restores, after which the operator was asked for a length 133 times, and no promise was broken. Three seeds did not finish at first, all through
the simulated operator: it did not decommission a dead copy of a node, kept a returned node decommissioned, and could not name a file in the trash.
`RestoreRunTest` restores outdated backups after chain changes, fences, power losses and up to two lost hosts. Nothing was measured at scale.

## A follower joined two histories

An independent model tester kept `tail -f` running through the runbook's restore. The log went from 20 records back to 10, and a new writer appended 30. The follower continued at its old offset and skipped ten flushed records.
Readers recognize a shortened file by its truncation count, which a restore left unchanged. The restore now adds its floor to the count of every file, so readers of 0.4.0 and reconnecting `FOLLOW` clients fail too.
The cost is that readers of unchanged files also fail once. Using `restore_floor` itself would have failed them at the finalization of a cluster that 0.4.0 had restored, so the base is a field of its own.
`followerFailsInsteadOfJoiningTwoHistories` failed before.

## A second restore after a purge emptied an open log

An independent model tester restored a backup, purged the quarantine, and restored the same backup again. A log with 10,400 flushed bytes was undecided, and `--longest` closed it with 0.
The purge had deleted the originals, and the copies had an ID from the counter, which only the lost metadata tied to them.

| Option | Result |
|---|---|
| Refuse the purge until a new backup exists | Rejected. The leader cannot know that a backup is kept, and all older backups would still lose the log. |
| Keep the originals while their copy exists | Rejected. Nothing repairs them, and they block decommissions. |
| Record the source block in each replica | Rejected. It changes the journal, the file names and every copy. |
| Derive the copy's ID from the original's | Chosen. `BlockIds` sets bit 62, which is above the clock-based floors of 0.4.0. The ID survives repair, and serves every backup in which the block is open. |

Several histories can now seal one replacement ID at different lengths. All are prefixes of one content, and a block adopts only a replica of its own length.
A copy's seal may come from `--longest`, so it does not count as the original's. With complete evidence, flushed bytes beyond the longest copy would show in a longer original, unless an operator purged them.
The first rule gave lost hosts no credit beside a copy, which left `quarantinedSealOfAnEarlierWrongRestoreOutranksNoFlushedByte` undecided.
`openLogSurvivesRepeatedRestoresAndPurgesWithTheSameOrAnOlderBackup` failed before.

## Two restores had the same floor

A review restored one backup twice, and no node that had seen the first restore answered the second. Both got the same floor, so they issued the same IDs, and a returning lost node stopped the leader with its witnessed entry.
One node that has registered with an abandoned restore is enough for that stop.

A random offset would separate the IDs, but half of the returning nodes would then be ahead of the leader, and still stop it. Only a clock orders two restores that share no node.
The increment therefore grows by 256 for each millisecond since 2026. A wrong clock cannot lower it below 2^40, and block IDs differ anyway, because [each leadership skips some](bugs/forked-metadata-history.md#a-restore-mixed-two-forks).
`RepeatedRestoreScenarioTest` failed before.

## A wrong clock stopped the leader

If the clock went back between two restores that share no node, the first had the higher floor, and its returning node stopped the leader of the second.

| Option | Result |
|---|---|
| Let the node forget its witnessed entry | Rejected. Its volume markers, its order of deletions, its replica IDs and its stamps all assume that indexes only rise. A disk that returned later would stop the leader again. |
| Raise the leader's index above the node's | Rejected. A restarting member compares that index with its Raft log before it has applied the raise. |
| Take the median of the clocks of the command and of the nodes that answer | Chosen. One wrong clock no longer matters. |
| Refuse a node that missed the restore and has an unknown entry, instead of stopping | Chosen for the case that most clocks were wrong. Its error names the two ways back. |

The two restores are symmetric: each has declared the other's nodes lost, and only clocks say which is the later. Such a node is therefore no evidence that a log is old.
The cost is that it no longer stops members that were wrongly started on old directories; every node that answered the restore still does. Both new cases of `RestoreClockScenarioTest` failed before.

## A returned original outranked the copy

A fenced writer's head missed a restore and its purge, which deleted the seals. In the next restore, two lost hosts made it look like the last of three, and the file closed with its 2,000 bytes instead of 1,000.
Lost hosts now earn no credit beside a shorter copy, unless an original of the copy's length still exists. The operator then decides. `bytesOfAFencedWriterStayInvisibleIfItsNodeReturnsAfterAPurge` failed before.

A stale former member that returned with the head defeated this. Its evidence equals that of `quarantinedSealOfAnEarlierWrongRestoreOutranksNoFlushedByte`, where the longer original is right.

| Option | Result |
|---|---|
| Record the purge on the nodes | Not built. It changes the journal and the heartbeat, and each purge would wait for that record on all nodes. It spares one command, after a wrong restore whose length an operator has already had to choose. |
| Guess the purge from the replicas | The first fix. Any replica that suggests "no purge" may itself have missed it. |
| Require a whole pipeline, and otherwise ask | Chosen. Every rebuild and recovery raises the stamp of at least one member, so three open replicas with one stamp prove that no seal exists. |

Three lost hosts or a failed disk also hide seals, so they get the same rule. Before, three stale members of different pipelines could decide a length that was too short.
`bytesOfAFencedWriterStayInvisibleIfAFormerMemberAlsoReturnsAfterAPurge` and six rows of `SourceLengthRuleTest` failed before.
The cost: undoing a wrong restore while a member of the last pipeline is lost needs `recover-lease --longest`. Two scenario tests now issue it.

## Limits

- A purge gives up the sources that are newer than the restored one. A block that they have sealed does not adopt its replacement's replicas.
- A file that was deleted after the backup leaves neither a seal nor a copy. If a stale replica missed the deletion and two hosts are lost, the file returns with that replica's length: the nodes answer exactly as for a live log with two lost members.
- If most clocks have gone back between two restores that share no node, the nodes of the first are refused until they are emptied or another restore includes them.
- Replacement IDs exceed 2^53, so `--json` prints them as strings. Bit 52 would keep them numbers, but leave room for only about 30 restores in ten years, or 200,000 leaderships.
- With three lost hosts no rule can work: a head with 2,000 bytes looks the same whether 2,000 or 1,000 were flushed.
- Three running nodes that neither the list nor the source names are indistinguishable from none, and can acknowledge flushes.
- A backup lacks later names and modes. Only a member's directory has them.
- A restored open file is unreadable until three nodes hold its copy. 0.4.0 could read it from two.
- The seals that a wrong restore by 0.4.0 made are trusted like any other.

## Reproductions

The scripts' harness now passes `--storage-nodes`. `restore-loses-blocks-of-retired-nodes` names its stopped nodes with `--retired`.
