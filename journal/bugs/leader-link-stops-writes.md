# One cut link to the leader stopped all new blocks

**Found by** an independent model tester, on three storage nodes. The node reached both followers, but the leader marked it unreachable and kept leading.

**Cause.** `ReachabilityMonitor` transferred the leadership only for a difference of two nodes.

**Fix.** While a node is recorded as unreachable, a follower that reaches one more takes over: after two consecutive rounds if fewer than three hosts remain, and otherwise after 60.
The longer wait covers full spare nodes and the other needs of a leader, and bounds the elections that a flapping link causes. The count must grow strictly, so stable links cause no cycle of successful transfers.

No transfer helps if every member is cut off from another node of three. A stream needs no call from the leader, so as its last resort `ChainPlanner` takes an unreachable node
whose relayed heartbeats still arrive. Both `IfEachMemberMissesAnotherNode` tests failed before.
If nobody can connect to that node, the writer retries until its timeout, and reports the connection's error.

A second independent model tester showed that lease recoveries and the closes of 0.3.0 clients still hung, because the leader calls all three members for them.
While it can call fewer than three hosts, `StorageCallRelay` now passes its length queries, fences and recovery copies through a member that reaches the node.
They keep the leader's authority, and only the node's own answer counts. Each costs a probe of the members and one more hop; a follower of 0.3.0 relays nothing.
`writerOfThePreviousReleaseClosesIfEachMemberMissesAnotherNode` and `leaseRecoveryEndsIfEachMemberMissesAnotherNode` fail without the relay.
The relay alone did not fix the tester's close: heartbeats still arrived, so only the 20 s timeout of a copy started a probe. `CloseRebuilder` now probes an unconfirmed member at once.
`writerOfThePreviousReleaseClosesBeforeTheLeaderHasDetectedThePartition` fails without that probe.
Repair, inventories, and the delivery of seals and deletions still need the link.

**Test.** `LeaderLinkScenarioTest.followerThatReachesTheNodeTakesOverOnce` failed without the fix.

**Cost.** While a sampled node is down, the followers probe up to 16 nodes per round too.

**A rebuild whose only holder the leader could not call** was still refused, as an independent model tester suspected. `ChainPlanner.listHolders` now accepts a holder whose calls are relayed,
because the new members copy from it directly. `UnreachableHolderScenarioTest.writerRebuildsItsChainWithTwoSpares` failed without the fix.
With three spares no call was relayed, and the flush still stalled. Accepting every holder whose heartbeats arrive did not suffice, because `ContinuationGuard` refuses an allocation that no member confirms.
That query is now relayed to any such holder. A close still counts it as a member only if no other node can replace it.
A lease recovery had the same gap, and now relays its fence if the leader can call no member. `writerRebuildsItsChainWithThreeSpares` and `leaseRecoveryEndsWithThreeSpares` failed without these changes.
Neither case was run on real processes.

**A rebooted holder.** An independent model tester showed that the fence was not relayed while another holder served, even if its answer was uncertain.
Relaying unless a serving member might still give a certain answer was not enough: the next tester used a holder with hung disks, and a restored block, which needs every member.
Any fence that is undecided after 1 s is now relayed, which is also the cost. `leaseRecoveryEndsBesideARebootedHolder`, `leaseRecoveryEndsBesideAHolderThatAnswersNoFence` and
`leaseRecoveryAfterARestoreEndsWithAllHoldersRunning` failed before.

**Loss checks were not relayed.** A review of the code found it, and the simulator confirms it. `MemberQueries.queryMember` asked no unreachable node, so an invalid member that the leader cannot call stayed awaited.
With a damaged head and two rebooted members, a lease recovery was still pending after 2 minutes, and named the head as the reason.
The query now takes the route of a fence. `leaseRecoveryEndsBesideAnUnreachableInvalidMember` failed before. The case was not run on real processes.
