# A length query failed when a member's node was removed meanwhile

**Found by** simulator seed 1688 on 4229647d: a follower got `INTERNAL`.

**Cause.** `ReplicatedLengths` asks the head, and then all members of the same block record. A node can leave the cluster between the two.

**Fix.** A removed node gives no answer, like an unreachable one.

**Test.** Only that seed of `SeededRunTest`, whose schedule later changes will shift.
