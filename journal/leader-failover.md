# Clients during elections, partitions and bursts

## Problem

A client that could not reach the leader lost its leases, and a leader that reached no storage node kept leading.
Reads stalled while 2,000 logs rolled. An outside test also saw the last of 2,000 clients resume 3 to 8 s after a leader kill.

## Relay and handover

| Option | Outcome |
|---|---|
| Followers always relay | A client never learns that the leader has moved. |
| A long poll for the next leader, and a separate relay | Two mechanisms. Not built. |
| A flag in the method ID asks for relaying; the follower holds the call during an election | Chosen. A server without a relay ignores the flag. |
| Hand over when many heartbeats arrive relayed | Misses one-way cuts, and alternates forever if each member reaches half of the nodes. |
| Leader and followers probe the same 16 nodes | Chosen. |

The first relay took a handler's `UNAVAILABLE` for a dead leader, so one call could hold up all others; errors now travel
inside the response.

One run each on 8 machines with a 2 ms round trip, commit 1438680, no TLS, with
`bench wal --writers 100 --interval 20ms --roll-interval 5s`:

| Cut | Result |
|---|---|
| Client from the leader, 80 s | 1,750 rolls, no error, longest flush stall 142 ms. An idle writer kept its lease. |
| Leader from all storage nodes | A new leader after 1.3 s. 650 rolls, no error, longest flush stall 38 ms. |

## Bursts and failover

A profile of the leader's loop during a burst showed no single cause: 40% of its Java samples applied entries and 26%
handled input. A read needs about three iterations of that loop, and each could apply and answer 2,560 commands. Entries
are now short, and the loop returns to its sockets after 1 ms of applying. A second thread for reads would need versioned
caches, and was not built.

[LeaderLoad.java](programs/LeaderLoad.java), 32 cores, 12 storage nodes, three alternating runs, in ms. The second commit
also has the other changes of that day, so no gain is isolated.

| | e5083e0 | e9da989 |
|---|---|---|
| Open and read while 2,000 logs roll, p50 | 150, 66, 86 | 33, 35, 35 |
| The same, p99 | 500, 298, 336 | 87, 85, 91 |
| Slowest roll | 855, 644, 617 | 694, 685, 646 |
| Slowest `mkdir` of 2,000 clients at 5/s each, leader frozen | 1,847, 1,613, 1,575 | 1,160, 2,182, 1,092 |
| The same, leader killed | 1,442, 1,126, 1,145 | 920, 1,477, 1,349 |

The guess for the 3 to 8 s was the polling of 2,000 clients during the election. This load does not reproduce it on e5083e0.

With `-Dfiles=true` the clients write small files without pause. In one functional run on 8 shared cores, e5083e0 then needed
three terms for one election, so the second guess was split votes behind slow syncs. Deferring a member's candidacy after it
grants a pre-vote was tried with 100 ms directory syncs: 50 of 50 elections took one term both with and without it, so it was
dropped. That mode has not been timed, and the cause of the 3 to 8 s, and of the one 2,182 ms above, is not established.

## Handshakes, and a leader that refuses connections

With TLS on separate machines, 0.2.0 does show long stalls: 3.1 to 4.6 s after a freeze ([metadata-bursts.md](metadata-bursts.md#2000-clients)). Its first calls
return after 0.9 s, so the election is not the cause. Every client needs a handshake with another member. ea18aee spreads those over both.

12e9e00 starts the election after a quarter of the timeout if the leader refuses connections. A majority must both miss heartbeats and be refused, so a
paused leader or one cut link changes nothing; `LeadershipTest` checks that. A firewall that rejects a majority's connections for that long does cause an election.
After a kill, the first calls returned after 0.42 to 0.49 s in five of seven runs, and after 0.83 and 0.93 s in the others. 0.2.0 needed 0.82 to 0.89 s.
The two slow elections were not diagnosed. One candidate is a snapshot, which runs on the thread that starts elections.

| Further option | Outcome |
|---|---|
| Connect to the next member in the last 250 ms of a ping, and send the ping on time | [A patch](programs/relay-preconnect.patch) with a test. It was never timed, so it is not applied. |
| A standing connection to a second member | Not built: it doubles the idle connections. |
| X25519 without ML-KEM | Not built: it gives up post-quantum key exchange. The hybrid exchange is 22% of a member's handshake samples, and 36% of a client's. |
| No certificate compression | Not built: 9% of a member's handshake samples. |
