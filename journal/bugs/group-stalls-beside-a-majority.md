# The metadata group served nothing although a majority ran

Model testers showed five cases on unchanged processes of 0.5.0. No rule for votes has changed: each fix either keeps a working leader, or makes it hand over.
The times below are single runs on an overloaded machine.

## A leader that accepts no connection

**Cause.** The leader opens the connections of its heartbeats and read confirmations, so all of them succeeded.

**Fix.** Each follower connects anew to the leader's Raft port every two election timeouts, and to its client port every 10 s (`LeaderProbe`). A kept connection would outlast a firewall's new rule.
After three failures in a row, or six for the client port, it says so in its replies. If a majority does, the leader transfers to one of them.
A failure counts only if that follower can connect to a majority. Otherwise followers that can open no connection would depose every leader.
The client port gets more time because thousands of clients connect to a new leader at once, and a transfer would only move them.

**Test.** `UnreachableLeaderTest` was an expected failure. The script's `mkdir` now succeeds after 9 s.

**Cost.** One handshake per second and follower. The change needs this release on the leader and on a majority of followers.

## Slow links

**Cause.** Probes waited behind snapshot chunks on one connection, so the leader lost its majority. A batch had 5 s whatever its size.

**Fix.** Chunks, and batches above 64 KiB, use their own connection. The follower counts the parts of a request as they arrive, and returns that count to the probes.
The timeouts of 5 and 30 s restart whenever it grows. A failure closes that connection, so an abandoned request uses no bandwidth.
Such parts also count as heartbeats, for up to 10 s per request. Without that limit, a leader whose own link has almost failed would stay.

**Options not taken.** A timeout that grows with the size would wait minutes for a dead connection. Smaller batches do not help an entry of 4 MiB.

**Tests.** `SlowLinkTest` and `SnapshotTest.chunksShareNoConnectionWithProbes` failed before. In the scripts, 20 MB at 8 Mbit/s are served after 24 s in the same term, and a follower at 5 Mbit/s receives its backlog of 10 MB once.

**Cost.** A large batch needs a handshake if none was sent for 4 s. A leader with a slow link is no longer deposed by a request that arrives within 10 s.

**Open.** A change of the leader still restarts a snapshot's transfer. Below about 1 Mbit/s, a smaller batch can still delay the probes for an election timeout.

## Syncs of seconds

**Cause.** A term's first entry needs three syncs: the segment's header, the directory and the entry. Only the last counted as progress, so each winner was stalled after 10 s.

**Fix.** Each of them counts. A single sync of 10 s is still a stall.

**Test.** `SegmentProgressTest` failed before. With syncs of 4 s, the script's `mkdir` succeeds 49 s after the kill, with one election.

## A winner with an apply backlog

**Cause.** Votes compare logs, and a follower stores entries long before it has applied them. `/ready` and the choice of a successor ignored that too.
That probably also explains a SIGTERM that once handed the leadership to a restarted member, after which nothing was served for 18 s.

**Fix.** Followers report their applied index. A leader that has not applied its term's first entry asks a follower that has had it for a second to stand for election.
It sends that request itself, because Ratis transfers only after applying.
`ApplyBacklog` times how long a follower needs for its leader's commit index. Until that is below 5 s, the member is not ready, no working leader gives way to it, and a stopping one prefers another successor.

**Option not taken.** Adding the applied index to `CANDIDATE_ORDER` saves the second election. But it does not help if the lagging member has the longest log or its timer expires first, and members of two releases would disagree about the candidate.

**Tests.** `BackloggedLeaderTest` failed before. `ApplyBacklogTest` covers the measurement. The choice of a successor has no test.

**Cost.** Such a failover takes a second and one election longer than an ordinary one. A rolling restart waits for each member's backlog.
