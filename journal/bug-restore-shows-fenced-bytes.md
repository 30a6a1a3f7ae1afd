# Bytes of a fenced writer appeared after a restore

**Found by** an independent model tester, in [the fix of repeated restores](bug-restore-deletes-replicas.md). A lease recovery sealed two members at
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

**Limits.** If every sealed member has lost its replica or was given up, the open one decides: seals in the quarantine are not consulted. Until that recovery ends, a reader can get the longer member's unflushed bytes, as from any open block. The restored state has no record of the earlier recovery.
`bytesOfAFencedWriterStayInvisibleIfAllSealsAreInTheQuarantine` and `bytesOfAFencedWriterStayInvisibleDuringTheRecovery` show these two cases, and are expected failures.

**Also checked.** [The export](bug-export-stale-seal.md).

**Tests.** In `RestoreScenarioTest`, `bytesOfAFencedWriterAreQuarantined` and `replicaOfAFencedWriterIsReplacedOnItsOwnNode` failed before.
So did the three `bytesOfAFencedWriterStayInvisible` tests before the second fix.

**Cost.** One copy of the block, and a second call to each open member of a restored block. A file with a member that is gone stays open, but readable, until an operator says so.
