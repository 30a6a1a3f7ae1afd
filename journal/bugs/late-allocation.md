# A complete staged file could not be published

Found by an independent model tester. After a node's pause of 150 ms or a leader's restart, `publish` failed with `INVALID_ARGUMENT` for files that ended near a block boundary.

**Cause.** The writer had requested the next block in advance, and at the close `NextPipeline.cancel` only ignored the result. A staged file keeps its lease after the close, so the late request added an open block.

**Fix.** The client ends the call, so it is not sent again and the retry cache refuses a copy in flight. From feature level 4, a closed staged file also refuses allocations, which covers clients of 0.3.0.
At any level, the leader declines an early suspicion whose block was dropped during the probe. Before finalization, a late request can still be applied if its client is of 0.3.0 or has an older call pending.

**Other places.** An ordinary file's close ends its lease. A late allocation for a sealed block is refused by its index, and a seal discards a pending pipeline. A writer takes no other step on a block during its commit.

**Test.** All three cases of `AbandonedAllocationScenarioTest` failed before.

**Cost.** One field in a staged file's record.
