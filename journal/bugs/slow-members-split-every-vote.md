# Three slow members split every vote

**Found by** a profile of [1,000 local nodes](../large-cluster-wake-ups.md) on 3e688dd7. The leader lost its term, and the group had none for over a minute:
19 votes ended as `TIMED_OUT` and 5 as `LOST`, in 13 terms.

**Cause.** A candidate syncs its own vote before it requests the others. If that takes seconds, the timers of the other members expire meanwhile, their pre-votes succeed, and each votes for itself.
The rounds then time out within 200 ms of each other, and all start again at once. The random part of the timeout is far shorter than the window for a collision.

**Fix.** After a vote that it did not win, a member delays its next pre-vote by three times the duration of its own syncs for each voter with a lower ID. It grants votes meanwhile.
A transfer and `ElectionStarter` do not wait. The rules for votes are unchanged.

**Option not taken.** A random delay of up to six sync times, which by calculation still collides in about a third of the rounds.

**Test.** `SlowVoterTest.threeSlowMembersDoNotSplitEveryVote`, with syncs of 1.5 s. Without the fix, its first version, which waited 2 s longer before it healed the partition, had no leader after 60 s.

**Cost.** After a split vote, the second of three members waits three sync times and the third six.

**Open.** The first split vote is not prevented. Why the members' syncs took seconds while the device's writes took under 6 ms was not measured.
The guess is that a rename waits for a commit of the file system's journal, which waits for starved storage threads.

## The first fix delayed later elections

**Found by** a model tester, on real processes. After one disk stall of 20 s during its vote, a member did not stand for six times as long, even after it had followed a leader.
When it then had the longest log, a healthy majority had no leader for 51 and 94 s.

**Fix.** A leader's request ends the backoff, and a sync counts for at most 3 s. The third member thus waits at most 18 s, and only until it hears a leader.

**Test.** `SlowVoterTest.stallDuringALostVoteDoesNotPostponeTheNextElectionByMinutes` covers the limit. The tester's script now exits 0, with 14.5 s on a busy host, which does not show that a leader's request ends the backoff.
