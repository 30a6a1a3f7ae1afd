# Flush and close returned with two copies, or none

Found by independent model testers, on real processes.

## How it showed

- A log flushed 48 MiB, one member died, `flush` and `close` returned, and the other two died. The closed file was unreadable.
- All three members died together. The writer continued on other nodes and closed a file with a gap at its start.
- Also with `client.write.log.recovery=copy`, a `close` without new bytes abandoned the running rebuild and returned.

## Cause

A continuation sealed the old block without asking any of its members: `ChainPlanner.listHolders` used cached liveness, and
`Continuations.commitPending` only records. The writer also took "every byte was acked" for "the block is complete", although it had left the chain that acked them.

## Fix

- `ContinuationGuard` asks the members for their length before the allocation, to choose between a continuation and a rebuild, and again before the commit.
  All three must confirm. A refused commit also forbids continuations of that block, so the next attempt is a rebuild and cannot loop.
- `next-block` is no longer the default. It sets a new request flag, with which the members that stay, and at least one, must confirm. Clients of 0.3.0 lack the flag.
- If no member confirms, the allocation fails, and a chain that is only paused is kept.
- A flush or close waits for a running change of its block's chain, even without new bytes.

The leader decides before the log entry, so no format changed, and the fix holds before finalization. The default asks through a new field, so a leader of 0.3.0 gives it a rebuild.

| Other place | Finding |
|---|---|
| Rebuild | Its first ack is a new answer from all three members. |
| Planned move of a bulk stream | It was unconfirmed too, and now needs all three under either setting. |
| A later block that had acked and then lost its chain | Its bytes counted once the earlier block was complete. Flushes now wait for its change. |
| Close of an idle stream whose member has frozen unnoticed | It returned with two running holders, until [a later fix](close-after-silent-member-loss.md). |
| Flush or close without new bytes by a client of 0.3.0 | The flush makes no call, so it still returns during a change. The leader [checks the close](close-after-silent-member-loss.md). |

## Tests

`ChainChangeScenarioTest`: 23 of its 29 cases failed before the fix. It has `fileSurvivesCrashesBeforeDuringAndAfterClose` without the 500 ms that hid the bug.
The invariant `ConfirmedContinuations` checks every seed, and finds a planted bug. `ContinuationScenarioTest` and `SuspicionScenarioTest` keep their bounds under `next-block`.
`pauseOfAllMembersDelaysNoFlushUntilItsEnd` required a flush to return while all three members were paused, which is this bug. It is `pauseOfAllMembersChangesNoChain` again.

A first version answered with a rebuild when no member confirmed. That would have ended every chain in a pause of all its members.

## Cost

One host with 32 vCPUs and one disk, 12 storage nodes, three alternating runs. Every byte was verified, without an error.

```sh
bin/chainfs bench wal --directory D --writers 60 --prefill full --block-size 128MiB --roll-interval 0s --warmup 4s --duration 16s --fault kill@1s --fault freeze@8s
bin/chainfs bench wal --directory D --writers 2000 --warmup 15s --duration 18s --fault kill@2s --fault freeze@10s
```

| Highest latency, ms | e45dcf6 | b59fcf6 |
|---|---|---|
| Full blocks, 15 chains per node: kill | 134, 43, 54 | 1,032, 1,122, 1,303 |
| Freeze | 56, 50, 35 | 1,499, 1,819, 2,023 |
| 2,000 writers: kill | 942, 664, 463 | 918, 705, 995 |
| Freeze | 840, 514, 287 | 1,360, 1,581, 2,064 |

The first run of e45dcf6 had 5 to 6 cores of steal time, and no other had more than 1.2.

With `--duration 12s --fault pause@1s,pause=200ms,period=250ms,duration=11s`, and 10 s of warm-up for 2,000 writers, b59fcf6 dropped the slow node in all six runs.
With full blocks, the highest latency was 270, 232 and 247 ms, and latency settled after 2.3, 1.0 and 1.1 s. With 2,000 writers every change was a continuation, but the
highest latency was **3.4, 4.8 and 3.8 s**, and it settled after 5.5, 6.0 and 4.9 s. e45dcf6 was not measured in this case, and the cause of those stalls was not examined.

Availability: without a spare machine, a `close` after a lost member now stalls and fails, as a flush does. A draining node that exits before its last confirmation causes a copy.
