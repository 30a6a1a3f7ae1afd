# Bytes of a fenced writer appeared after a restore

**Found by** an independent model tester, in [the fix of repeated restores](restore-deletes-replicas.md). A lease recovery sealed two members at
1,000 bytes, and the old writer then sent 1,000 more to the partitioned head. After a restore, the file had 2,000 bytes.

**Cause.** A restored block took its longest answer, whatever the seals said.

**Fix.** A fence answers with the replica's stamp from before the fence. An open replica that still has the block's own stamp was in no later
pipeline or recovery, so a seal outranks it. It is replaced and quarantined without truncation.

**Second fix.** The fence itself destroyed that evidence. A repeated one, after a lost response, a leader change or another restore, found the stamp
already raised, and nodes of 0.3.0 answer with the request's stamp. `BlockFence` now first sends the block's own stamp, which every release accepts without
a change, and refuses if the replica has a higher one. It raises a stamp only once the length is chosen, and never that of an outranked replica.

**Third fix.** A review of the code found that the longer member still won if both sealed ones stayed away for 30 s. Without a sealed answer, the recovery now waits for each
member until it answers, is decommissioned or is declared lost. A deletion does not wait with it, because a node that has registered since the restore runs no earlier stream.
`bytesOfAFencedWriterStayInvisibleHoweverLateTheSealedMembersReturn` and `recoveryWithoutASealWaitsUntilASilentMemberIsGivenUp` failed before.

**Fourth fix.** An independent model tester found that a sealed member with read errors was not awaited, because it was invalid. An unavailable member is now awaited, and the seal of a
damaged one counts. `bytesOfAFencedWriterStayInvisibleIfTheSealedMembersAreInvalid` failed before.

**Also checked.** [The export](export-stale-seal.md).

**Tests.** In `RestoreScenarioTest`, `bytesOfAFencedWriterAreQuarantined` and `replicaOfAFencedWriterIsReplacedOnItsOwnNode` failed before.
So did the three `bytesOfAFencedWriterStayInvisible` tests before the second fix.

**Cost.** One copy of the block, and a second call to each open member of a restored block. A file with a member that is gone stays open until an operator says so.

## A reader got those bytes during the recovery

- **Found by** a review of the code.
- **Cause.** `RecordVisibleLength` accepted the answer of a member that a seal would outrank.
- **Fix.** The leader refuses an answer with the stamp of a restored block. The recovery raises that stamp once the length is decided. A length that the head has acked needs no leader, and no seal is below it.
- **Tests.** `bytesOfAFencedWriterStayInvisibleDuringTheRecovery` and `restoredLogIsReadableOnceItsLengthIsDecided` failed before.
- **Cost.** While the recovery waits for a member, a reader of a restarted member also waits, and then fails with the recovery's reason.

## All seals were in the quarantine

- **Found by** a review of the code.
- **Cause.** The quarantine was searched only if no member answered.
- **Fix.** It is also searched if a member is missing and one with the block's own stamp would decide. A shorter seal there outranks that member.
- **Rejected.** Trusting every quarantined seal. A restore of an older backup can seal a stale member and its copies below the flushed length.
  A seal counts only if its replica ID is above the members' IDs, and no restore's jump can lie in between.
  `quarantinedSealOfAnEarlierWrongRestoreOutranksNoFlushedByte` loses 1,000 flushed bytes without that condition.
- **Tests.** `bytesOfAFencedWriterStayInvisibleIfAllSealsAreInTheQuarantine`, `recoveryWithoutASealWaitsWhileThreeNodesMayHoldOne` and
  `sealInTheQuarantineAlsoOutranksAMemberThatAFailedAttemptInvalidated` failed before.
- **Cost.** Such a recovery waits for the inventories of all reachable nodes, and while three other nodes are down and not decommissioned.

## Open cases

- **No seal is reachable** (`bytesOfAFencedWriterStayInvisibleIfNoSealIsReachable`). The sealed members were given up, and the other holders are down. The leader sees the same as after
  the loss of two members without any seal, where `sealOfAnEarlierWrongRestoreTruncatesNoReplica` requires the declarations to end the wait.
  A quarantined seal is also ignored if it is damaged, or if a cluster that was restored before has issued over 8 million replica IDs between the pipeline and that copy.
  A restore between them has the same effect. The two tests `bytesOfAFencedWriterStayInvisibleIfTheQuarantinedSeals…` are expected to fail.
- **The writer's pipeline is newer than the backup** (`bytesOfAFencedWriterStayInvisibleIfItsPipelineIsNewerThanTheBackup`). Its members have a newer stamp, so no seal outranks them.
  The seal might come from an earlier wrong restore, and the longer replica would then hold flushed bytes. A sealed replica does not record which history sealed it, so the recovery keeps the bytes.

**Regression.** An independent model tester found that readers waited for a lease recovery that did not exist: a restore by 0.3.0 keeps the leases.
They now wait only for a file under recovery. `RestoredBlockScenarioTest.logThatKeptItsLeaseInARestoreOfThePreviousReleaseIsReadable` failed before.
