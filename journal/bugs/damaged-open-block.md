# One flipped bit in each replica made an open block unrecoverable

**Found by** an independent model tester. Each replica of an open log had a flipped bit in another chunk. One read invalidated all three.
The log was then unreadable and its lease recovery stayed pending, although every chunk had two intact copies.

**Cause.** A damaged open replica gave neither its length nor its chunks. Only [sealed ones](repair-ignores-intact-chunks.md) were sources.

**Fix.** A copy may read a damaged replica that has the committed stamp or a higher one.

- Lease recovery without an answer from a valid member takes the shortest length that a damaged member's witness vouches for.
  Damaged members ack nothing, so their stamps are not raised.
- A live writer knows its length. From feature level 4 it rebuilds the block once two members have reported their damage to the leader.

**Failed attempt.** Rebuilding from all invalid members, without that report, also rebuilt blocks that were only unavailable.
`ReturningDiskScenarioTest` and `PipelineCommitTest` failed.

**Tests.** The recovery cases of `DamagedOpenBlockScenarioTest` failed without the fix, and `idleWriterRebuildsTheBlockFromTheIntactChunks` fails without the rebuild. Another case checks that a member that lost its last write decides nothing.

**Limits.** Readers wait for the rebuild or the recovery.

**Cost.** Three new protocol fields. Nodes of 0.3.0 serve no damaged open replica.

## Recovery stayed pending after a reboot or a restore

- **Found by** a review of the code, as a limit of the first fix.
- **Cause.** Damage can shorten a replica, so a damaged member without a witness gave no length. A restored block used no damaged member, because the discarded history may have replaced it.
- **Fix.** A replica is shortened only when its node discards its logged bytes, and the node now records that this has not happened. Such a member is as good as an intact
  uncertain one: the longest length decides once every member is accounted for. A restored block uses damaged members after the search of all inventories, unless that finds
  a sealed replica or one that is at least as long. Before, an unfinished copy in the quarantine decided the length there.
- **Rejected.** The shortest length, which a rolled-back disk would decide. A new record type, which 0.3.0 could not read after a rollback.
- **Tests.** Six cases of `DamagedOpenBlockScenarioTest` fail without the leader's change. `replicasWithoutLoggedBytesKeepTheirLengthAcrossReboots` covers the record, and
  `membersThatDiscardedTheirLoggedBytesDecideNoLength` fails if a shortened member may answer.
- **Limits.** Recovery stays pending if the longest uncertain member is damaged in bytes that only it holds, because they may have been flushed.
- **Cost.** One protocol field, and 9 journal bytes per damaged open replica.

## An uncertain member outranked longer damaged ones

- **Found by** an independent model tester. One member lost its last batch at a reboot, and the other two each had a flipped bit. The file was closed 500 flushed bytes short.
- **Cause.** Damaged members counted only if no valid member had answered.
- **Fix.** They also count if their length exceeds every answer, and all answers are uncertain.
- **Test.** `intactMemberThatLostItsLastWriteDecidesNoLength` failed before.
- **Cost.** If the additional bytes have no intact copy, the recovery waits for `declare-lost`, even if they were never flushed.

## A file that disappeared from a running node blocked the recovery

- **Found by** the simulator (seed 31002978). All members had rebooted, and one then lost its replica file.
- **Cause.** A node reported a file as missing only if its start had found that. The uncertain members waited for it without a limit.
- **Fix.** A read that finds no file counts too. An unmounted directory gives another error, because a failed open verifies the path.
- **Test.** `memberWhoseFileDisappearsAfterItsStartIsNotAwaited` failed before.

## A dead member prevented the rebuild

- **Found by** an independent model tester. One member was dead, and each survivor had a flipped bit in another chunk. The flush failed at `client.write.timeout`.
- **Cause.** A writer used damaged members only if no replica was valid, and a dead node's replica stays valid.
- **Fix.** Damaged members are sources if no valid member confirms the acked length. Two of them must still report damage.
- **Test.** `DamagedSurvivorsScenarioTest` fails without the fix.
- **Cost.** With two invalid members, an allocation first queries the valid one.

## Damaged replicas in the quarantine were ignored

- **Found by** a review of the code. The block was rebuilt after the backup, and each new replica had a flipped bit. After the restore the file stayed open, or an unfinished copy decided its length.
- **Cause.** The search of the quarantine returned only intact replicas.
- **Fix.** It returns the longest ones. If those are damaged, or refuse their fence, they are queried like damaged members. Every quarantined replica of the block is a source.
- **Tests.** `leaseRecoveryCombinesTheIntactChunksOfQuarantinedReplicas`, `leaseRecoveryCombinesQuarantinedReplicasThatAreDamagedAfterTheirInventory`,
  `unfinishedCopyDoesNotOutrankDamagedReplicasInTheQuarantine` and `damagedReplicasInTheQuarantineDoNotWaitForDecommissionedMembers` failed before.
- **Cost.** If the longest replica is unavailable, or damaged in bytes that only it holds, the recovery waits for an operator, as the next section describes.

## Declarations gave up quarantined replicas that could be combined

- **Found by** an independent model tester. All members died after the backup, and each successor had a flipped bit in another chunk. After the restore, `declare-lost` for the members left the recovery
  pending with a reason that named no command. Their decommissions then closed the file at 0 bytes.
- **Cause.** Once the members were declared lost, the search ignored every damaged replica, without an attempt to combine them.
- **Fix.** The declarations give up a replica only after a copy has failed on a chunk of it that every source has reported as unreadable, or after its node has reported it as lost, with no length that covers its inventory.
  A timeout or a reset is no such report. The next longest replicas are then tried. Each pending reason names its command.
- **Tests.** `declarationsKeepQuarantinedReplicasWhoseChunksCanBeCombined`, `declarationsGiveUpOnlyTheQuarantinedReplicasThatContainTheLostChunk` and
  `restoredBlockWithoutAnyReplicaNamesTheDecommissionOfItsDeclaredMembers` failed before.
- **Cost.** Giving up takes one more failed copy for each length, which needs three nodes. A successor that gives no answer is given up only when its node is stopped and decommissioned.
  `CopyReplica` from damaged sources has one more error code.
- **A gap.** Another independent model tester lost the block because a temporary outage of one data directory counted as such a report. `DISK_FAILED` no longer does, so lasting read errors
  need the decommission too. `declarationsKeepQuarantinedReplicasDuringReadErrors` failed before. No tester has tried this last change.

## A reader took an uncertain member's length although damaged ones were longer

- **Found by** an independent model tester. One member lost its last batch, and the other two each had a flipped bit. A read ended 1,000 flushed bytes early, without an error.
- **Cause.** `ConfirmLength` counted a damaged member as accounted for, and ignored the length in its answer.
- **Fix.** It refuses a length that a damaged member exceeds. `ContinuationGuard` reads the same answers, but takes the length from the writer.
- **Test.** `intactMemberThatLostItsLastWriteGivesAReaderNoLength` failed before.
- **Cost.** The reader waits for the rebuild or the lease recovery.

## An unknown source counted as a damaged one

- **How it showed.** A model tester suspected it from the code. In the simulator, `recover-lease --longest` ended a file early while two sources answered `REPLICA_UNKNOWN`.
- **Cause.** `ReplicaCopy` took that answer for proof that a source can never supply a chunk. A node also gives it for a withheld replica, and for one whose disk has dropped out since the search.
- **Fix.** It is an ordinary failure. A replica that is really gone is absent from the next search.
- **Test.** `operatorKeepsQuarantinedReplicasThatAreUnknownDuringACopy` failed before. It injects the answer, and removes no disk.
