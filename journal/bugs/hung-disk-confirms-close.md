# A hung disk confirmed a close from memory

- **Found by** a model tester, in the project's own record, and shown in the simulator.
- **Cause.** The leader learned of a hung disk only from a write that had run for 30 s, and an idle log starts none.
- **Fix.** Before it confirms a close, a node syncs its journal, unless a write has completed within the last second. A shard with open streams does the same every 10 s.
- **Rejected.** A sync for every close, which would add one to each small file. A flush without new bytes still contacts nobody: it confirms only bytes that three nodes have synced.
- **Tests.** `memberWhoseDiskHangsWithoutIoConfirmsNoClose` and `idleLogLeavesAMemberWhoseDiskHangs` in `UnprovenReplicaScenarioTest`.
- **Cost.** One sync in the close of a log on an idle shard, and one 4 KiB write per 10 s on such a shard.
- **Limit.** A separate data disk without I/O is noticed only by the scrubber.
