# Large journal batches were outside the memory budget

- **Found by** a review of the code. No node was seen to run out of memory.
- **Cause.** A saturated shard holds five batches of 4 MiB, and `MemoryBudgets` still allowed for batches of 512 KiB. Eight shards could exceed the slack of a limit of 512 MiB.
- **Fix.** A shard uses large batches only if its fitted cache has 32 MiB, and the budget then counts 20 MiB for them. The least memory with which a node starts is unchanged.
- **Tests.** `MemoryBudgetsTest.journalBatchesFitBesideTheBudgets` and `LargeBatchTest.nodeWithASmallCacheKeepsSmallBatches`, both written with the fix.
- **Cost.** A node with a smaller cache catches up with small batches, as in 0.5.0.
