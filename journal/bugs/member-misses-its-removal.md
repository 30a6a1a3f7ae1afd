# A running member never learned of its removal

**Found by** a full build on JDK 25 at a load average of 150. In `MembershipChangeTest.removedRunningMemberTakesANewIdAndCanBeAddedAgain`,
the removed member kept its ID for 60 s. The build kept no member logs, so the causes come from reading. Each reproduces that failure; the first is far likelier.
Until its next restart, such a member reported itself as a voter, and stood for elections that it could not win.

## Causes

1. A member asked its peers about a removal only if its own newest configuration omitted it. That assumed that it receives the joint configuration.
   But the other voters can commit that entry alone, and `LeaderStateImpl.replicateNewConf` of Ratis 3.3.1 then stops the member's appender at once.
   A slow, paused or partitioned member thus keeps the old configuration. Ratis would stop it through `shouldShutdown` in a vote reply, which our own elections do not use.
2. Only a member that one of its polls had seen voting asked at all. One that received the final configuration between its witness check and its first poll acted as a joiner for ever.

## Fix

1. While a voter has no leader or a silent one, `RemovalMonitor` queries its peers. A later committed configuration without the member proves the removal, as at a restart.
2. A member that was a voter when it opened its log also asks.

Running the existing check whenever the leader is silent was rejected without being built. It blocks for 2 s on a hung leader, on the thread that starts the election.
It also stops the member if a restored group answers, so a trial restore at a member's address would have ended the live group at its next failover. The monitor ignores such peers.

## Tests

`MembershipChangeTest.memberThatMissedItsRemovalTakesANewIdAndCanBeAddedAgain` drops the member's appends during the change.
`InterruptedChangeTest.memberThatIsRemovedBeforeItsFirstPollTakesANewId` blocks its polls. Both failed before the fix with the build's message.
`RestartVerifierTest` has the answers that prove nothing. The original test is unchanged. After the fix, it and the two new group tests each passed 20 of 20 runs on JDK 25 at a load average above 150.

## Cost

A voter without a leader sends each peer at most one more query per 50 ms. A member whose known peers have all been replaced still cannot learn of its removal.
