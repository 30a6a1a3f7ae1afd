# A change of members left the group without a leader

Independent model testers found it: one crash while a dead member was replaced, a crash of the new member during `--add`, or the return of
a member that had missed a change. Only a restore ended it.

| Cause | Fix |
|---|---|
| `WitnessCheck` and `ElectionStarter` counted a majority of the union of both configurations, or of an outdated one. | A majority of each, in the configuration of any member that holds every committed entry. |
| A restarted joiner discarded an ID that the leader had already named. | It keeps the ID and takes the witness check. |
| Ratis refuses to vote unless its own configuration names the voter and the candidate, and a joiner never votes. | `ElectionControl.requestVote` ignores the configuration, as Raft specifies. |
| Ratis lets neither a joining nor a leaving member stand, although it may have the longest log. | The first gets its election timer, and `OutsiderElection` runs the second's election. |
| A member that missed a move does not know the new address. | Members without a leader announce themselves to their voters. |

Promoting a joiner only after it has stored its entry would not have helped a member that missed a whole change, so all members vote instead.
Ratis has no interface for any of this. The two classes are in its package, where a new version breaks the compilation, not the behavior.

## A loss in the same code

A review of the code of Ratis 3.3.1 found that a leader elected in a joint configuration starts its term with the new configuration alone.
During a move from ABC to ABD, A and D could then commit while B and C, which lacked the joint entry, elected B. A test on real Ratis lost an acknowledged value that way.
`OldMajorityBarrier` now holds commits until a majority of the old voters has the term's first entry. That alone left the loss after a second election,
so `ElectionControl.updateConfiguration` keeps the joint configuration in effect until it is known to be committed.
`LeadershipConfirmer` and `MembershipChanges` already counted each configuration separately.

## Test and cost

`InterruptedChangeTest` crashes all members at 21 steps of additions, removals and moves, and restarts a majority. It also has the missed changes and the split above.
Before the fix, 16 of the first 23 cases elected no leader, and the new majority committed alone.

A leaving member stands only after four election timeouts. Each change writes a snapshot. The messages have two new fields that 0.3.0 ignores.
