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
