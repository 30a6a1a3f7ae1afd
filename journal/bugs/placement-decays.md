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
