# A majority with a slow disk elected no leader

**Found by** an independent model tester. Each sync of one follower of three took 1.5 s, and the leader was killed. The survivors' term kept rising, and every call failed after 60 s.

**Cause.** A vote or a candidacy takes several syncs. Ratis abandons a round after 500 to 700 ms and starts the next one in a higher term, so each vote arrived too late.
The voter's own timer also expired while it synced. `OutsiderElection` had the same fixed timeout.

**Fix.** If a vote has been pending for half an election timeout and the voter answers probes, `ElectionExtender` stops the election thread of Ratis, repeats the requests in the same term, and counts the replies.
Meanwhile it refuses the pre-votes of the voters that it counts on. It gives up after a refusal, or when the granted votes and the reachable voters are no majority. It counts on a voter for at most 30 s.
An outsider's round continues in the same way after its timeout.

The rules for casting a vote and the messages are unchanged. `Candidacy` becomes the leader under the server's lock, once no election thread can raise the term, and never in a term that it has led.

**Test.** Four cases of `SlowVoterTest` and `InterruptedChangeTest.leavingMemberIsElectedByASlowVoter` failed without the fix. The fifth case checks that a hung voter does not prevent an election with a restarted member.
In the tester's case, `mkdir` took 12 s. With one survivor on 0.3.0, it took 16 s if that was the slow one, and 32 s if it was the other, which still raises the term in each round. Each figure is one run.

**Failed attempt.** Repeating a failed request in the same term never obtained the vote of a restarted member, whose gate refuses that term. The candidate waited 30 s for a hung voter instead. `STALE_HISTORY` now counts as a refusal.

**Cost.** An extended election costs each voter one more sync. An election whose reachable voters answer within half a timeout is not extended.

## A vote that takes over 30 s

**Found by** an independent model tester. Each sync of one follower of three took 8 s, and the leader was killed. No leader was elected in 120 s, and the group recovered when the delay ended.
In mostly single runs on a busy machine, the first mutation took 18 s at 1.5 s per sync, 39 s at 3 s and 57 s at 4 s. With synchronous writes delayed too, it took 74 s at 4 s.

**Cause,** from reading. The vote exceeds `RaftTransport.VOTE_TIMEOUT`, and the next term starts afresh. `ElectionExtender.countVotes` discards the request that Ratis has pending and sends a second one.
That one queues behind the first, and the voter repeats its syncs.

**Fix.** [One election](../elections.md) replaces `ElectionExtender`. It repeats a request in the same term for as long as the voter answers probes, and the voter syncs only once.

**Test.** `SlowVoterTest.candidateIsElectedAlthoughAVoteExceedsTheVoteTimeout` was an expected failure. It delays only the directory's sync, by 35 s, so that no single vote can arrive in time.
