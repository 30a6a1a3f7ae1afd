# Repair repeated a target that could not reach the sources

- **Found by** an independent model tester. The only node left in the second rack reached the leader, but not the first rack. In 2.5 minutes 4,144 copies to it failed, and the blocks stayed at two replicas beside two free nodes.
- **Cause.** The rack rule allowed only that node, and a failed copy only delayed the block.
- **Fix.** A block's backoff records its failed targets. A retry avoids them, and racks with three of them, while another target exists. `LinkGraph` is not used, because a target can also fail for other reasons.
- **Failed attempt.** Forgetting the failures as soon as every rack had three broke `RepairTest.repairFindsTheOnlyTargetThatWorks`. Untried nodes of such racks now come first.
- **Test.** `CopyTargetTest.repairUsesTheSameRackWhileCopiesToTheOtherRackFail` fails without the fix.
- **Cost.** A transient failure can cause a second copy, first within the rack and then out of it. Until that one succeeds, `fsck` reports a misplaced replica and exits 1, and the copy is retried every 30 s.

## A backlog queued behind a silently partitioned target

- **Found by** an independent model tester. With bytes withheld instead of refused, 4 of 20 blocks were repaired after 121 s.
- **Cause.** Failures were recorded only per block, so each block waited for the target's slots and then for its own timeout.
- **Fix.** A repair that fails after 10 s or more marks its target as stalled, and all blocks prefer other healthy targets. Faster failures still count per block, so that an unreadable block does not divert the others.
- **Test.** `CopyTargetTest.backlogAvoidsATargetWhoseCopiesTimeOut` repaired 4 of 200 blocks without the fix.
- **Cost.** The backlog still waits for the first failure, and a running copy for its own. A stalled source also marks its target.
