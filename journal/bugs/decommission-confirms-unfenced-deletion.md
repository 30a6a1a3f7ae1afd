# Decommissions in a partition confirmed a deletion whose writer still flushed

- **Found by** a model tester. A writer and its three nodes were cut off, and the dead nodes were decommissioned. `rm` succeeded, and so did the old writer's next flush.
- **Cause.** The deletion left the nodes without replicas, so `NodeRemover` removed them, and `DeletedBlockFencer` took a removed node for a stopped one. A decommission does not state that.
- **Fix.** No decommissioned node is removed while a deletion is unfenced. `admin declare-lost`, which does state that a node is gone, releases the deletion once all members are declared.
- **Rejected.** A refusal of the third decommission: the partition may start after the decommissions. A durable declaration: it needs a new format, and the finished deletion is durable anyway.
- **Tests.** `PartitionedChainScenarioTest.decommissionsConfirmNoDeletionUntilThePartitionEnds` and `declarationsOfAllMembersConfirmTheDeletionAndRemoveThem`.
- **Cost.** After the loss of a whole chain, the deletion needs `declare-lost` instead of `decommission`, for all three nodes under one leader. Until then, other decommissioned nodes stay listed too.
