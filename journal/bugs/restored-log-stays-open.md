# A restored log stayed unreadable although its bytes were intact

**Found by** independent model testers, in three forms.

**A retired member.** The block had moved since the backup, and a former member was down and decommissioned. `BlockFence` searched the quarantine only after
that member's answer or `declare-lost`. It now accepts the decommission, as the search itself does, and its message names that command.
Uncertain answers still wait for `declare-lost`.

**A dropped block.** The backup had a prepared next block, which a later close or truncation deleted. The recovery waited for its length forever.
It is now empty if it follows another open block, has no recorded length, and the inventories of all nodes lack it.

If it was the file's only open block, the recovery also needs `declare-lost` for its members, and says so. The backup does not show whether that block had flushed bytes,
and they may be on a node that joined later and has not registered yet. `logWhoseOnlyOpenBlockWasDroppedIsRecoveredAfterTheDeclarations` covers that.

**A truncated block.** The backup recorded flushed bytes in the open block, which a later truncation freed. The first fix required a recorded length of 0,
and `FinishRecoveryCommand` refused a length below the committed one. Both now drop the block once its members are declared lost; the leader proposes that only if all inventories lack it.
A member on a known old disk takes no declaration, so it needs none. Declarations exist only from feature level 4, so older logs apply as before.
`logWhoseFlushedOpenBlockWasTruncatedIsRecoveredAfterTheDeclarations` failed before, and shows that neither time nor two declarations suffice.

**Tests.** In `RestoreScenarioTest`, `decommissionOfAFormerMemberStartsTheRecoveryFromTheQuarantine` and
`logWhosePreparedBlockWasDroppedAfterTheBackupIsRecovered` failed before.

**A flushed successor.** Found by a review of the code. A backup that is taken while the previous block's seal is in flight shows a block with flushed bytes as only prepared.
If that block had moved to nodes that registered late, the recovery dropped it. So every absent block now needs the declarations, which
`logWhosePreparedBlockWasDroppedAfterTheBackupIsRecovered` asserts. It failed before; the late registration itself was not reproduced.

**A first block.** Found by an independent model tester. A file that was deleted or truncated to 0 after the backup stayed open even after the declarations, because only later blocks could be dropped.
It is now closed at length 0. `logWhoseFirstBlockIsGoneIsClosedAfterTheDeclarations` failed before.

**Cost.** Each of these files needs an operator, and feature level 4 for the declarations.
unless it was taken while the previous block's seal was in flight.
