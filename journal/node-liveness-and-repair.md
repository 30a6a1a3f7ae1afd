# Node liveness and repair order

## Probes decide liveness

A heartbeat timeout alone must be long, because idle nodes report every 3 s in a large cluster and
lose the leader during an election. Believing a writer's suspicion is fast, but one client with a bad
link could then exclude nodes for everybody. So both only start a probe, which all callers share. A
killed node refuses it at once; a frozen one is avoided from the moment the probe starts.

Liveness is not durable. That saves a log entry per change, and costs a restart of the repair delay at
each election. A new leader must not trim replicas while it merely presumes that nodes are alive, so
repair waits until each node has reported or been probed.

## Fewest replicas first, per node

A strict cluster-wide order would idle hundreds of nodes behind one busy source. Blocks with one
replica instead get twice the copy budget: they start at once, and while they run, no other copy starts
on those nodes. A block gets one copy at a time, so its second missing replica waits like any other.

Rebalancing has no command of its own. It is a repair in which the source's replica does not count, so
a new leader that finds a half-finished move simply drops the target.

## What tests and review found

- A block with a dead member whose second replica became corrupt kept its priority, because the state
  machine does not know that the node is dead. It waited for the scheduler's cursor. The leader now
  evaluates a block whenever one of its replicas is invalidated.
- After a long outage of all three members, lease recovery took the length of the first node that
  returned: the others had "been unreachable for 10 s", although they were starting at the same moment.
  With an undetected rollback on that node, the file closed at 100 of 500 bytes. The wait now also lasts
  until the answering node has been registered for 10 s.
- With several nodes per host, a copy may go to the dead node's own host. If that node returned, two
  replicas on one host counted. The state machine now counts one replica per host.
- That wait had a second hole (seed 882 of one branch). A member that returned between two polls kept the age of its
  outage, so the length was decided while its fence was in flight. Its wait now restarts when it serves again, and a
  member that returns during the copies starts a new attempt.

## Liveness became durable

After an election with one dead node, the new leader placed blocks there and caused 532 rebuilds. Sending heartbeats
to all members would triple their number; one log entry per change is nearly free, and also carries the repair delay over.

## Background work and the namespace thread

A second event loop for all of cluster management was designed and not built. Placement and lease recovery would pay
two handoffs and then queue behind repair's disk reads, and heartbeats arrive on the namespace's sockets anyway. What did
block the loop was waiting for the block records of repair and inventory pages, so those reads moved to background threads.
A periodic inventory now reads none while IDs match, which allows 20,000 replicas per second: 4.2 h for 300 million, computed.
Neither was timed on a large state.

The guess that this thread caused 1.3 s reads during mass rolls was not confirmed. With 2,000 writers at 20 ms that all roll
every 8 s, and a drain, the slowest open took 71 ms (a548e33, one run). Applying entries was 42% of the loop's samples, and
cluster management's own tasks under 8%.

Lease recovery of 2,000 files took 544 to 1,020 ms at afac1f0. In the two faster runs the leader's loop was the limit: 60 to 120 ms
to start them, 230 ms for 6,000 fence calls, and 130 to 190 ms to finish. One fence call per node and batch is the next step.

That guess was wrong. In a wall-clock profile of the loop (about 700 busy samples), applying entries took 38%, sending 16%,
logging 6%, exceptions 6% and issuing fences 5%. The benchmark's writers are alive, and each reacts to its fence by asking for a
new pipeline on its own connection. Each such request went through the log only to be refused, ahead of the commands that close
the files. A lost lease never returns, so 0275985 refuses it after a read barrier. Fence calls were not batched.

| 12 nodes, three alternating runs, ms | Before | After |
|---|---|---|
| 200 files | 117, 56, 52 | 54, 55, 46 |
| 2,000 files | 1,067, 596, 654 | 525, 486, 446 |
| 2,000 files, fourth time on the same cluster | 391, 308, 346 | 384, 311, 351 |

It helps only a cold leader, and 300 ms is still missed. The rest of the profile is flat.
