# Deterministic simulator

## Problem

The promises concern orders of events that real processes reach rarely and never twice. The
simulator must reach them, report no false violation, and be shown to fail when the code is wrong.

## Choices

- **Faults are triggered by messages.** The steps of a recovery take about a millisecond each, so
  faults at uniformly random times would almost never hit one.
- **Each run uses a random subset of the fault kinds**, so that two particular kinds often coincide.
- **The fault budget excludes the exception to the promises; the checks do not.** A check that
  excused short files after a rollback could also excuse a bug. The cost is that only two hosts per
  run lose synced data, even if repair has finished in between.
- **Some checks read the wire.** A lost fence has no effect that a client can see, because the commit
  of the old writer's next pipeline is refused anyway. Only a check on reported stamps finds it.
- **Clients idle between bursts.** With that and slightly shorter runs, CPU time per seed fell from
  175 ms to 72 ms, both on a host with a load of about 60 on 32 cores. Later runs on that host took
  74 to 128 ms. The profile is flat: no method exceeds 6%.

## Findings in the product

| Finding | Evidence | Outcome |
|---|---|---|
| `OpenStream` and `StreamError` had no checksum. A flipped bit could change a stamp, a replica ID or the start length. | 10 of the first 200 seeds, in which a node parsed a corrupt `OpenStream` | Both frames carry a CRC32C. |
| If the packet that seals a block is lost, the replica stays open until the next inventory comparison, by default up to an hour later. | 4 of the first 200 seeds missed the two-minute liveness limit; one was traced | No promise is affected. The simulator sets `inventory.interval=10s`. |

## Planted bugs

Failing seeds among seeds 1 to 500, by the first check that fails:

| Bug | Seeds |
|---|---|
| Ack before sync | `SingleWriter` 10, `Liveness` 3, `Durability` 2 |
| Ack with two members | `ThreeCopies` 466, `NoUnexpectedErrors` 5 |
| Fence lost on restart | `NoStaleReplicas` 363 (it reads the undecorated store), `SingleWriter` 48 |
| Stale replica accepted | `NoStaleReplicas` 7 |
| Absent replica treated as empty | `Visibility` 24 |
| Flush before the pipeline commit | `ThreeCopies` 498, `SingleWriter` 1 |

## A wrong guess: the planted bugs prove enough

With all six found and 12,000 seeds passing, we removed single safeguards from a copy of the product
and ran seeds 1 to 2,000. Several removals went unnoticed.

| Removed safeguard | First failing seed | After the additions below |
|---|---|---|
| Refusal of delayed duplicate mutations | 9 | |
| Sync of a replica file | 28 | |
| Sync of its directory | 58 | |
| Longest length in lease recovery | 203 | |
| Read barrier of the leader | none | 9 |
| Recovery waits if only restarted members answer | none | 164 |
| Sequence check at registration | none | 517 |
| Readers distrust restarted members | not run | 7 |
| Sync before a fence is answered | not run | 37 |
| A member acks only durable bytes | not run | 1,322 |
| Damage after a rollback of only a data disk | none | none |
| A reader fails beyond the recovered length | not run | none |

Independent faults rarely line up as these safeguards need, so two compound faults were added: a
network split with an immediate election, and a rollback while all other nodes are down and the
writers restart. Seed 1,322 was too close to the limit, so `ThreeCopies` now compares each ack with
the store's durable length.

The last two rows remain gaps. The file length check and chunk checksums probably mask the first.
The second needs an outage of 10 s on the one member that holds unflushed bytes, and occurred once
in 6,000 seeds.

## Findings of the long runs

Neither lost data or gave a wrong answer. `NoUnexpectedErrors` found both.

| Seeds | Commit | Failure | Fix |
|---|---|---|---|
| 32,000 | `03b6f6f` | 1037768: a null pointer while the leader answered a registration whose node was no longer on record | The response no longer needs the node's record. |
| 45,000 | `015dc92` | 2032011: a bit flip turned stamp 976 into 978, another stream of the same link. That stream was ended, and the real one then refused a gap. | A corrupt packet ends a stream only if its offset matches too. Otherwise it closes the link. |

After those fixes, seeds 2,000,000 to 2,199,999 passed on `e6479fb`: 3.2 million simulated seconds. Of the 67
counted events and recovery paths, 65 occurred at least 683 times. A reader beyond the recovered length occurred 5
times, so `DiscardedBytesScenarioTest` scripts it for 100 seeds. No random fault creates a node of another cluster;
`MembershipTest` covers that refusal. Seeds 3,000,000 to 3,200,000 passed on `4dc3deb`.

Seeds 4,000,000 to 4,199,999 on `b6b6f02` had one failure, 4108257: bit flips in transit for 6 s corrupted ten of a
writer's attempts, and it gave up. The attempts must now be consecutive and span 20 s. Seeds 5,000,000 to 5,199,999
passed on `96ef658`, and 6,000,000 to 6,199,999 on `c83384d`.

## Seeds for release 0.5.0

These are the failures of the seeds from 70,000,001 on.

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 70009810, 70014910 | A read failed with `CHECKSUM_MISMATCH`. | Product: [unavailable replicas were taken for corrupt](bugs/unavailable-replicas-taken-for-corrupt.md). | The reader waits for them. |
| 70006184 | `Liveness`: a restore waited for a node forever. | Harness: the node had exited after a failed sync. The restore started it for its survey and stopped it again, which erased the exit cause, so the supervisor never restarted it. | The restore keeps the exit cause. |
| 70013827 | `StandbyRecords`: a standby was left behind. | Checker: the standby had become a member. After a `declare-lost`, lease recovery quarantined it on purpose, in a record without a stamp, which the checker took for a standby's stamp 0. | The checker remembers the committed members. |
| 70016540, 70026900 | `CompleteWatches`: a watch failed with `UNAVAILABLE`. | Checker: the watcher restarted while no member was reachable, and got the documented error of a client without a first contact. | The watcher retries that error until its process has had a response. |
| 70018387 | `NoServiceFromMountPoints`: a node served from a mount point. | Checker: a copy of the node's disks ran at another address, so a new node was allowed. The checker took a response that only names the recorded boot ID for a registration of the original. | Only a completed registration counts. |
| 70028441 | `NoServiceFromMountPoints`: a node served from a mount point. | Product: [a removed node was not compared with its own tombstone](bugs/decommissioned-node-returns.md#with-a-copy-in-one-mount-point). | The leader compares it. |
| 70032672 | `NoUnexplainedWaits`: a node waited with its real disks. | Product: [it had refreshed the marker in an unaccepted copy](bugs/refused-start-writes-to-mount-point.md#a-marker-in-the-copy-outdated-the-real-disk). | Markers wait for the acceptance. |
| 70094242 | `StandbyRecords`: a standby was left behind. | Checker: its node was cut off, decommissioned and removed, which drops pending deletions. When the node returned, all its replicas were quarantined, as `NodeRemover` intends. | The checker forgets the standbys of a node whose record is gone. |

## Checkers that excused too much

- `MonotonicLength` failed 13 of 1,000 seeds before lengths were recorded in metadata, and none of 10,000 afterward. It asks the
  newest member's state whether the lease is live. The clients' view alone would excuse everything after a 4 s lease timeout.
- `NoUnexplainedExits` first failed 17 of 1,000 seeds, all by its own mistakes. A full disk may prevent a start, mixed disks are
  refused with another error code, and each revert of a fault has its own random delay, so the excuse could end before the fault.
- Unrecorded losses now meet long outages in an extra burst that hits only the two damageable hosts. Injecting everything and
  excusing the documented exception afterward was rejected, because that excuse would be the hardest code to get right.
- With a 3 s bound on stalls, the storage split and both partitions of the leader failed on all three seeds of the earlier failure
  handling. One broken link, and a client cut off from two members of its chain, passed.
- The planted bug "absent replica treated as empty" became rare once open logs had no file to damage: `Visibility` found it in 1 of
  1,000 seeds, and one build missed it. A rollback after dropped heartbeats gave 3 of 2,000. Also dropping the inventory requests, and
  rolling back at half of the burst, gave 5 of 1,500. The bug and the seed count are unchanged.
- Three of 58,000 new seeds failed, each because an operator fault exceeded the budget. One unmounted the disk of a node that was not
  yet formatted, which then rightly refused the real disk. In the others, a machine and copies of its disks were members of one chain,
  so at most two damaged machines lost all three replicas. A copy now keeps its original's host name.
- Seed 603750 found a read that the fair queue was delaying when the store closed. It never completed; `close` now waits for it.

## Slow and saturated disks

The simulator had found none of the stalls behind disks, for two reasons. Its random runs bound no stall. And a task ran in one instant, with its latency added around it, so the fair queue and the throttle measured a duration of 0.

`SimulatedDevice` has a sustained rate and a sync latency, and advances the clock inside a task. `SlowDiskRun` draws a layout of directories, a job that saturates them, a fault of one disk or of all, and perhaps a kill.
It bounds every stall of four logs. `-DslowDiskSeedCount` raises its 12 seeds.

| Finding | Outcome |
|---|---|
| A deferred move delayed the replacement of a hung member, and kept one without credit | [Fixed](bugs/stalled-member-stays.md) |
| Without a ready standby, a hung journal costs 1.3 to 2.0 s, although the copy takes 40 ms | Open. A wait for a disk justifies no early copy, and after 1 s the member reports its wait only once a second. |
| A chain change whose target is slow, or has a full journal, took up to 4.5 s | Open. A copy is [abandoned](copy-progress.md) only after 5 s, so such runs have a bound of 8 s instead of 3. |

The devices sustain only 12 MB/s, to keep a run short. One background write of 1 MiB therefore delays a journal far longer than on a real disk.

## The time of `PlantedBugTest`

It took 860 to 950 s of a CI run. A profile of the simulator was flat. 25 of the 27 searches end within 80 seeds, of about 0.4 s each.
The other two ask the unrestricted faults for a rare violation: the first seeds were 895 for an ack before the sync, and 1,067 for an absent replica.

| Change | Result |
|---|---|
| End a search at its first violation, instead of after a batch of 32 | 14 searches need under 10 seeds |
| Order the seeds by their share of the relevant faults, which a cluster's start reveals | Seed 895 became the 37th. Seed 1,067 became only the 923rd, because its rollback is one fault of many. |
| Try the last known seed first | One run for each of the two. Seed 1,067 survived the changes of one rebase. Otherwise the ordered search runs. |

The seeds, faults and invariants are unchanged. So is a weakness: with one hit in about 1,000 seeds, a change of the traffic can leave no seed that finds one of the two.
One run of all 27 searches then took 160 s, with four threads on four cores that a benchmark shared. The old test was not timed there.
