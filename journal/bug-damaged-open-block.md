# One flipped bit in each replica made an open block unrecoverable

**Found by** an independent model tester. Each replica of an open log had a flipped bit in another chunk. One read invalidated all three.
The log was then unreadable and its lease recovery stayed pending, although every chunk had two intact copies.

**Cause.** A damaged open replica gave neither its length nor its chunks. Only [sealed ones](bug-repair-ignores-intact-chunks.md) were sources.

**Fix.** A copy may read a damaged replica that has the committed stamp or a higher one.

- Lease recovery without an answer from a valid member takes the shortest length that a damaged member's witness vouches for.
  Damaged members ack nothing, so their stamps are not raised.
- A live writer knows its length. From feature level 4 it rebuilds the block once two members have reported their damage to the leader.

**Failed attempt.** Rebuilding from all invalid members, without that report, also rebuilt blocks that were only unavailable.
`ReturningDiskScenarioTest` and `PipelineCommitTest` failed.

**Tests.** The recovery cases of `DamagedOpenBlockScenarioTest` failed without the fix, and `idleWriterRebuildsTheBlockFromTheIntactChunks` fails without the rebuild. Another case checks that a member that lost its last write decides nothing.

**Limits.** Damage can shorten a replica, so a damaged member without a witness proves no length. If the writer is gone and all three hosts have
rebooted, or the metadata was restored, recovery stays pending. Readers wait for the rebuild or the recovery.
`leaseRecoveryCombinesTheIntactChunksAfterAllMembersReboot` shows the first case, and is expected to fail.

**Cost.** Three new protocol fields. Nodes of 0.3.0 serve no damaged open replica.

## A dead member prevented the rebuild

- **Found by** an independent model tester. One member was dead, and each survivor had a flipped bit in another chunk. The flush failed at `client.write.timeout`.
- **Cause.** A writer used damaged members only if no replica was valid, and a dead node's replica stays valid.
- **Fix.** Damaged members are sources if no valid member confirms the acked length. Two of them must still report damage.
- **Test.** `DamagedSurvivorsScenarioTest` fails without the fix.
- **Cost.** With two invalid members, an allocation first queries the valid one.
