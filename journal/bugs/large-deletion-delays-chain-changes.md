# Freeing a large tree delayed chain changes

**Found by** a run with 50 million files: during `rm -r`, a chain change took 83 ms instead of 14.

**Cause.** Each background step freed 256 objects on the serving loop, with disk reads, and the steps followed each other without a gap.

**Fix.** At level 6 the command names its size, and background steps free 32. The [measurements](../customer-size-state.md#deletions-delayed-chain-changes) have the cost.

**Test.** `MetadataServiceTest.deletedTreeIsFreedInStepsThatDelayNoChainChange`.
