# Elections without the election thread of Ratis

## Problem

`LeaderElection` of Ratis 3.3.1 locks a wrapper object instead of the server. It therefore raises the term, writes the vote file and becomes the leader
without the lock that a vote or an append holds. Independent model testers showed two effects on unchanged processes:

- With syncs of 2 s, two threads wrote `raft-meta.tmp` at once.
- A debugger held that thread between its count and `changeToLeader`. It resumed while the member was a candidate again, and one term then had two leaders.

Release 0.4.0 had three kinds of election: that of Ratis, one for a leaving member, and an extension for [slow voters](bugs/no-election-with-a-slow-voter.md).
The extension had to stop the thread of Ratis, and found it by its name.

## Options

| Option | Outcome |
|---|---|
| Shadow `LeaderElection` with a corrected copy | Not built. It depends on the order of the class path, and keeps all three kinds. |
| Run each election on the lifecycle thread, as that of a leaving member was | Not built. That thread writes snapshots and polls every 50 ms, and a wait for a slow voter would stop its other work. |
| One election on its own thread, with Ratis's paused for good | Chosen. |

Ratis still runs the follower's timer and casts votes. `ElectionRunner` polls for the role of a candidate every 20 ms, and a transfer wakes it.
`ElectionRound` changes the term and the role under the server's lock, after checking that the role, the term and the configuration are still those of its round.
A transfer raises the term in the critical section that makes the member a candidate, because the next heartbeat would otherwise end the candidacy.

`VoteCount` continues a round after its timeout while no voter has refused and a majority answers probes.

- **A request without a timeout** was the first plan. If it were lost, the candidate would wait for ever and refuse that voter's pre-votes. The request has the ordinary 5 s instead, and is repeated in the same term.
  That needed a voter that answers a repetition without a sync, so the directory is now synced once per content of the vote file. A vote took two directory syncs before.
  A voter of 0.4.0 still syncs for each repetition, so during an upgrade one whose sync takes over 5 s elects nobody.
- **A round that times out** is followed by a pre-vote at once, as in Ratis. Becoming a follower would add a timeout to each split vote.
- **The single mode of Ratis** is gone. It elects the old member of a change from one member to two without the new one's vote, although that leader can commit nothing alone.

The election classes did not shrink: `ElectionRunner`, `VoteCount` and `ElectionRound` are longer than the three that they replace, because they also do the work of that thread.

## Failover

Three members and three storage nodes ran as processes on 4 cores of a busy 32-core machine, with real syncs, the default timeout and only the first compiler.
The figure is the time in ms from the signal to the next confirmed rename, and for SIGTERM the slowest rename of a loop.
"Before" is the parent of the commit that changed the elections, and "after" adds only that commit, the copy marker and the fix below.
Each cell has the medians of three alternating runs of five trials, and the slowest trial.

| Signal to the leader | Before | After |
|---|---|---|
| SIGKILL | 415, 437, 417 (456) | 413, 422, 412 (473) |
| SIGSTOP | 799, 707, 770 (815) | 739, 766, 803 (813) |
| SIGTERM | 183, 153, 142 (240) | 183, 189, 200 (252) |

The client's figure after SIGTERM is noisy: an earlier series of the same size had medians of 164 ms before and 167 ms after. In the members' logs of this series, the median time
from the end of one leadership to the start of the next is 80 ms for both.

Earlier series had two slow trials, of 804 and 983 ms. In the one with logs, the candidate gave up within 36 ms. `VoteCount` updated its voters and then asked whether all requests had ended,
so a vote that arrived in between was not counted. It now uses one observation for both. No test forces that interleaving.

An earlier comparison of 0.4.0 with the whole tree of that hour had medians of 364 and 403 ms after SIGKILL, and of 104 and 165 ms after SIGTERM, in 12 trials each.
That comparison includes all other changes and the race above. Its difference was not traced.

## Failed truncations and purges

Ratis logs and ignores an `IOException` of either. The guess was that a follower could acknowledge entries over a tail that it had failed to remove.
That was wrong: the next append fails an assertion, the server closes, and the restart finds the log as it was before the truncation. Only the message hid the cause, and now names the directory.
A failed purge left its segments on the disk until the next start, without a report. The member now repeats the deletion and stops if that fails.

## Tests

`ElectionLockTest` and `DiskErrorTest.failedTruncationStopsTheMemberBeforeItAcknowledges` failed before, the latter only on the message.
`SlowVoterTest.candidateIsElectedAlthoughAVoteExceedsTheVoteTimeout` was an expected failure. `DiskErrorTest.failedPurgeStopsTheMember` fails without the repeated deletion.

The testers' two scripts pass on real processes. The one with the debugger now holds the new thread before `ElectionRound.becomeLeader`.
