# Wrong reports about nodes and blocks

**Found by** an independent model tester, who showed the first case on real processes, and by a review of the code.

| Effect | Cause and fix | Test |
|---|---|---|
| `decommission --wait` exited 1 after succeeding on a dead node. | The leader had removed the record, which it does only without replicas. That now counts as success. | `DeadNodeDecommissionIT` |
| The page's headline gave an extrapolated count as exact. | It now says "about". | `AdminTest.extrapolatesTheUnderReplicatedCountOfLargeNodes` |
| Readable blocks on decommissioning nodes counted as missing. | `BlockCensus` subtracted an outdated sum. With such nodes it now counts the blocks that it has read, and marks the count as incomplete. | `AdminTest.blocksOnDecommissioningNodesAreNeverCountedAsMissing` |
| The page said that the cluster accepts writes in a partition that left no chain. | It ignored `LinkGraph`. | `AdminTest.statusPageReportsAPartitionThatLeavesNoChain` |

Each test failed without its fix. The tester later showed the wrong missing count on real processes too. **Cost.** None known.

## `cluster start` reported no writable node

**How it showed.** Once, after a kill of a whole cluster on overloaded cores, although all nodes had registered. Two snapshots timed out, and the cluster then recovered.

**Cause.** After 20 s, a single query decided, and one without an answer within 3 s counted as zero nodes. Three more kills on overloaded cores did not repeat it, but pausing the members for 35 s gave the same message.
A stalled leader would explain the snapshots too. That is an inference: the original logs were not read.

**Fix.** `WritabilityCheck` waits up to two more minutes while no leader answers or enough nodes can still recover, and its error names a silent leader. A full cluster still fails after 20 s.

**Test.** `WritabilityCheckTest` scripts the leader's answers.
