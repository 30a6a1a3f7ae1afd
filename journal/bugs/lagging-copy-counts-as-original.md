# A member on a copied directory counted as an original before it had caught up

**Found by** a model, in the code of Ratis, after a member behind a slow link was ready at index 12 of 1,529.

**Cause.** Ratis limits `leaderCommit` to the last entry of the request. A follower therefore always seemed to hold all that its leader had committed, and in an unchanged term it cleared its `CopyMarker` with the first accepted request.
If it then elected another lagging member, that leader needed three hosts' confirmation instead of every node's. That consequence is from reading.

**Fix.** The follower takes the leader's commit index from the request's commit infos, which every release sends.

**Test.** `CopiedDirectoryTest.followerOnACopyHasNotCaughtUpWhileItLacksACommittedBatch` failed before.
