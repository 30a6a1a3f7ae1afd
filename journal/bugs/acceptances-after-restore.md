# Acceptances after a restore gave up a log's last replicas

- **Found by** a model tester. A log's chain had moved since the backup. One of its nodes was lost, and two returned without their journals. Both acceptances succeeded without `--accept-data-loss`, and the log closed without flushed bytes.
- **Cause.** Only silent nodes counted as lost hosts. An empty journal was a complete answer about the block, and evidence that the source was current.
- **Fix.**
  - An acceptance also counts the other nodes that wait without their data.
  - From level 6, a node's record keeps that it returned without its journal. It counts for later acceptances and decommissions, and three such hosts leave a block without replicas undecided.
  - A replica ID or stamp above the source's counters marks the source as outdated.
- **Tests.** `changedNodesCountAsLostHostsOfARestore` in `QuarantineSafetyScenarioTest` failed before. `acceptedNodeCountsAsALostHostOfARestore` covers the record, and was not run on the old code in its final form. No test isolates the last fix.
- **Cost.** If three hosts are lost or changed, even the first acceptance needs `--accept-data-loss`.
- **Limits.** A node that was accepted with a new data disk, or below level 6, no longer counts once it has registered. Its registration looks like that of a node whose disk the discarded history replaced.
