# Placement decayed while fsck stayed clean

**Found by** an independent model tester. A moved node left two replicas on one host. Two short reboots left 68 of 100 blocks in one rack.
Repair removed a block's only replica outside maintenance.

**Cause.** Hosts, racks and maintenance were checked only when a replica was placed. Removal kept the oldest three, and nothing read a block again after the topology changed.

**Fix.** `PlacementRules` selects the replicas that stay, and counts them for repair, `fsck` and the status page. `PlacementScanner` finds
misplaced blocks, including those that earlier releases left. Blocks whose holders have no rack label are not moved, because the first labeled node would otherwise receive them all.
The rebalancer already kept the rack rule. Urgency now counts hosts instead of replicas.

**Tests.** All five tests of `PlacementRepairTest` failed without the fix. `RepairRunTest` moves nodes at random.

**Cost.** With several racks or shared hosts, each new leader reads all block records, at up to 5,120 replicas per second.
A second rack that is added to one named rack receives a replica of every block. A block keeps a fourth replica while its only holder in a second rack is briefly down.

## Open chains stayed in one rack

**Found by** an independent model tester. After two nodes died in each of two racks, rebuilt chains were all in the third, and stayed there. `fsck` exited 0.

**Cause.** `ReplacementSelector` removed the racks with two suspects before the rack rule applied. Nothing examined an open block afterward, and a log's block can stay open for days.

**Fix.** That guess may no longer complete a chain in one rack. The price is a further attempt if those racks really are down.
Each heartbeat response says whether another rack has a spare node, and the head of a chain in one rack then asks for its tail's replacement, as a draining node does.
So idle logs and clients of 0.4.0 move too.

A scan of open files on the leader was the first design. It needs a cursor, state per file and lists of stamps in heartbeats, while the head already has its members' racks.
Asking at once is wrong too: a writer that cannot use the other rack would get a new chain in the same one, and a block record, without end. `RackMoves` therefore backs off.
A pipeline names the racks at its allocation. If a member changes its rack between that and the stream's start, the chain is reported but not moved.

**Tests.** `PlacementTest.replacementKeepsASecondRackAlthoughAllOthersHaveTwoSuspects` and the two tests of moves in `RackScenarioTest` failed without the fix. Without the moves, `RackSpread` fails 4 of the first 600 seeds with racks, and with them none.
On real processes, 60 idle logs, half with a client of 0.4.0, had moved 7.8 s after a rack was ready again, and `fsck` succeeded after 13.5 s.

## The last node of a rack joined every chain

**Found by** an independent model tester, with three racks of three nodes and two dead nodes in one.

**Cause.** Whether three racks are even enough was computed from registered nodes.

**Fix.** It counts the nodes that take new blocks, at most 100 ms ago. Leaving out only dead nodes would keep the overload for `repair.delay`, and for full nodes for ever.

**Test.** In `PlacementTest.lastWritableNodeOfARackReceivesNoExtraShare` the node was in 700 of 700 chains without the fix. On real processes it now gets 44 of 100 blocks, and the others 40 to 44.
