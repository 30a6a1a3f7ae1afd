# `--explain-above` did not name a paused node

**Found by** CI: `ExplainIT` failed on d8666993, with two healthy nodes in `percent_by_node` and not the frozen one.

**Cause.** Without a spare node, a freeze starts a chain change that waits until the member resumes. `chain_change` came before `node_pause` and names no node.
In one run it got 96% of the time, the frozen node 0.17% and a healthy one 0.24%. The test had passed on that remainder.

**Fix.** A pause of a member that stays in the chain counts first. A member that was replaced is not in the final chain, so its time remains `chain_change`.

**Test.** `AttributionTest.chainChangeThatWaitsForPausedMemberNamesIt`. The test of the causes' order has the new percentages, and `ExplainIT` is unchanged.
