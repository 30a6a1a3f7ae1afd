# A decommission in the backup ended the wait for a silent node

**Found by** a review of the code, and shown in the simulator. A chain and its writer were cut off from a restored group, and the backup had one member
as decommissioning. The group answered clients while that chain still acknowledged flushes.

**Cause.** `RestoreFence` took the flag for an operator's declaration that the node is gone. That holds only for a decommission after the restore.
`QuarantineSearch` made the same mistake when it chose the nodes that may hold a longer replica.

**Fix.** A restore sets `NodeRecord.decommissioning_restored`, and the next `admin decommission` of that node clears it. Both places use `NodeTable.isRetired`.
A source below feature level 4 gets no mark, because members of 0.3.0 would not clear it and their states would diverge.

**Test.** `RestoreScenarioTest.decommissionInTheBackupDoesNotProveThatAChainHasStopped` failed before.

**Cost.** The operator repeats the command for such a node if an error names it.
