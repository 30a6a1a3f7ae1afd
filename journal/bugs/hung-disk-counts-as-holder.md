# A node with a hung disk counted as a holder for ever

- **Found by** two independent model testers, one with reads and one with all I/O blocked. No repair started and `fsck` succeeded, until the other holders failed too.
- **Cause.** A node confirms its replicas from memory, and a slow node counted without a time limit.
- **Fix.** A read that has run for over 30 s is reported like a running sync. Above 30 s, repair, the removal of excess replicas, `fsck` and the maintenance check do not count the node's replicas.
- **Rejected.** Calling the node unreachable would remove a source that may hold the last readable copy. Failing the volume would not last, because it returns as soon as its marker can be written.
- **Tests.** `holderWhoseReadsHangIsReplaced` and `holderWhoseSyncHangsIsReplaced` in `HolderStateScenarioTest` fail without the fix.
- **Cost.** One hung disk starts the repair of all of its node's replicas, without `repair.delay`. So does a journal that has waited 30 s for space.
- **Limit.** For the first 30 s the node still counts, and can confirm a continuation. A disk that gets no I/O is not noticed.

## Monitoring, purges and targets

- **Found by** an independent model tester. With reads hanging on all three nodes no file was readable, yet the status page said Healthy, `admin nodes` said healthy and the block gauges were 0.
- **Cause.** Everything else relied on the exclusion as slow, which is limited and needs three other hosts.
- **Fix.** `BlockCensus`, the node's listed state, `PurgeCheck`, and the choice of members, copy targets and read order test `Node.hasHungDisk`.
- **Tests.** All six of `HungDiskTest` fail without the fix.
- **Cost.** The leader does not know which disk hangs, so the gauges also count the node's replicas on working disks as unavailable.

## Continuations

- **Found by** an independent model tester, by reading. The node confirmed a continuation from memory, so the log moved on while its earlier bytes had two usable copies.
- **Fix.** `MemberConfirmation.confirmLength` is false for such a node, and the writer rebuilds the block.
- **Test.** `HungMemberScenarioTest` fails without the fix.
- **Cost.** That chain change waits for a copy.

## Closes and lease recoveries

- **Found by** a review of the code, and shown in the simulator. With no spare node running, the close of an idle log returned 40 s after a member's disks had hung. A lease recovery kept a member whose reads hung, although a spare was free.
- **Cause.** The check at a close, also that of `CloseRebuilder`, accepted a length from memory. `ChainPlanner` kept every holder that answered.
- **Fix.** Both checks use `MemberConfirmation.queryStoredLength`, which is false for a hung disk. The planner keeps such a holder only for lack of another node. It must then sync a new stamp, so a close on three nodes succeeds if the member's journal works.
- **Tests.** In `HungDiskCloseScenarioTest`, both cases of `closeWaitsForAReplacementOfAMemberThatCannotSync` and `leaseRecoveryReplacesAMemberWhoseReadsHang` failed without the fix.
- **Cost.** Such a close or recovery rebuilds the block. Without a third host that can sync, the close stalls like a flush.
