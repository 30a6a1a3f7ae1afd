# Abandoning slow copies

## Problem

The leader and the writer saw only the start and the end of a copy, so they could not tell a throttled one from a stuck one. Five fixes had each added a rule:
a timeout per length, a factor per block, a learned factor per target, a slot budget that halved, and a table of stall times. The first copies to a throttled target still timed out,
and a copy at 99% was abandoned like one at 1%.

## Design

`CopyReplica` is a long poll of 1 s. Its response has the copied length, and whether the copy waits for the rate limit. An empty response means that the copy is durable,
so nodes and leaders of 0.4.0 interoperate: such a node answers only at the end, and gets one fixed timeout below level 5.

Acks have no free field. A copying member reports its length as its send limit, which is true as credit too. Upstream members, also of 0.4.0, pass the least limit on, and writers of 0.4.0 ignore it until the first ack.

`CopyProgress` has the one rule. It abandons a copy that has exceeded the time of a healthy one, doubled for each earlier abandonment, and whose estimated remainder is at least half of that time.
A stall counts as a remainder of its own length, which covers a hung final sync. Repair avoids a target while one of its running copies is behind schedule.

The factors per block and target, the slot limits and the stall table are gone. The change adds more lines than it removes, because a node now keeps its running copies, and the rule has a class.

## What failed

| Attempt | Counter-example |
|---|---|
| Abandon a repair only if another target exists. | `backlogAvoidsATargetWhoseCopiesTimeOut`: four copies to the only node of another rack crawled, and held its slots after the node had recovered. A repair therefore restarts also on the same target, up to ten times. |

Dropping the doubling was considered and not tried: when many copies queue on one device, none progresses at first, and a fixed limit would restart them all three times.

## Limits

- A lease recovery still has a second rule, for a target that heartbeats show as blocked. It acts after about 1 s, where the rate needs 5 s.
- A rebalancing move had no history, so one below 250 kB/s never finished. Its limit now doubles with each abandoned move to the same target.
- The `Slow*` and `Throttled*` scenarios pass without a change for this. No real processes were timed.
