# A deletion whose nodes were down blocked the listings of its ancestors

- **Found by** a model tester, who paused the three nodes of an open file and deleted it.
- **Cause.** The deletion was committed first. No call may reveal it before the writer is fenced, so listings, totals and all lookups of absent IDs waited for a node.
- **Fix.** The leader pings the members of up to 2,048 open files first, and refuses with `UNAVAILABLE` while a chain is silent. The client retries. The barrier after the commit is unchanged, so safety does not depend on the ping.
- **Rejected.** Fencing before the commit: a deletion that then fails on a permission or a precondition would have ended a healthy writer.
- **Test.** `PendingDeletionScenarioTest` was an expected failure.
- **Changed tests.** Those of the barrier cut the nodes off before the deletion, and would now stop at the ping. They cut them off between the commit and the fence instead, with the same assertions: `DeletionScenarioTest`, and one each in `PreconditionScenarioTest`, `WatchScenarioTest`, `SnapshotScenarioTest` and `LeaseTest`. `PartitionedChainScenarioTest` got a case with that order.
- **Cost.** One round trip for the deletion of an open file. A deletion that times out now leaves the file.
- **Limit.** Other calls still wait if all three nodes fail between the ping and the fence, or answer pings with hung disks.
