# A follower needed the head or all members, and took silence for an idle log

Model testers found all three on 0.5.0.

| Case | Cause | Fix |
|---|---|---|
| No node answers, and `awaitData` returns false for ever | A failed poll counted as one without bytes | After `client.read.timeout` of unanswered polls, a wait fails with `BLOCK_UNAVAILABLE`. The time adds up over calls, and the stream stays usable. |
| The head is down, and no spare node exists | Only the head and the writer know the acked length | The leader remembers the `acked_length` of the writer's refused `AllocatePipeline`, and answers `GetReplicatedLength` with it |
| With fan-out, the follower lacks one link | It needed three answers | The leader asks the members for it |

The follower asks only about bytes that a member has reported with a signature, at most five times a second, and polls on meanwhile. Nothing enters the log, so the fix needs no feature level, and works with writers of 0.5.0.
A restored block gets no answer, because its writer may belong to the discarded history.

At first the follower accepted the length of a newer chain than it had located. Those bytes were safe, but seed 86 showed that it then listed a member without them. The answer now has the stamp.

Two answers of three were rejected as a proof: the head forwards a packet while it writes it, so it may return alone without those bytes. For that reason a follower still waits for the lease recovery if the writer and a member are both lost.

**Tests.** `FollowerScenarioTest` and `HeadlessChainScenarioTest` had an expected failure for each row.

**Cost.** `tail -f` now exits when its block's nodes are gone for the read timeout, as a read does.
