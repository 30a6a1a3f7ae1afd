# `declare-lost ADDRESS` named the replacement of the lost node

**Found by** an independent model tester, as a lead.

**Symptom.** After a node was wiped and replaced, the command declared 0 replicas and succeeded, and the file kept waiting.

**Cause.** An address or host names only nodes that have not been replaced.

**Fix.** The command is refused, with the storage IDs, while a node that was replaced there has undeclared replicas of open blocks.
It does not choose the old node, whose disks may only be unmounted.

**Test.** `LengthDecisionScenarioTest.addressOfAReplacedMemberIsRefusedUntilThatMemberIsDeclared` failed without the fix.

**Cost.** Until then, the replacement too must be named by its storage ID.
