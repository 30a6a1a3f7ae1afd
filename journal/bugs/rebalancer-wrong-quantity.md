# The rebalancer filled the fullest disk, or stopped

**How it showed.** A model tester added a node whose disk other files filled to 75%, and rebalancing took it to 96%. With a forbidden first pair of nodes, nothing moved at all.

**Cause.** Utilization was replica bytes over capacity. Each round paired the fullest node with the emptiest, and the same pair returned in every round.

**Fix.** Fullness is one minus available bytes over capacity, corrected by the moves that no heartbeat reflects yet. Each block goes to the emptiest node that the rules allow.
A source without a movable replica is skipped until all other sources have had a turn. A first draft kept that delay in the rate limit's table, where it also excluded the node as a target; two such nodes could then miss each other forever.

**Cost.** A node that reports no available bytes for another reason, such as a full journal disk, gives replicas away at `rebalance.rate` until that ends.

**Tests.** All four of `RebalancerTest` failed before.
