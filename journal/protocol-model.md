# A Promela model of the write protocol

## Problem

Two shortcuts on the path of a chain change had lost flushed bytes: [a continuation without its old members](bugs/unconfirmed-continuation.md) and [a timeout that decided a length](bugs/timeout-decides-length.md).
[Standby replicas](standby-replica.md) change the same path. Random seeds sample interleavings, so the standby was activated only after an exhaustive search of a model had passed.

## The model

One process chooses among all enabled steps. A step is one log entry or one handler, named after its Java counterpart. A message has no queue: its handler is enabled from the time of sending.
That gives every delay, reordering and loss, and makes dead, frozen and partitioned processes free. `FollowReplica`, fences and deletions can arrive many times, and `OpenStream` and `CopyReplica` once.

A *fault* is a kill or reboot of one node on the same disk, on an older one, or on one that the registration detects; or a power loss of all nodes.

| Abstraction | Why it hides no violation, or what it omits |
|---|---|
| Members ack independently | Includes fan-out and every order of a chain |
| A copy obtains any byte that was sent | Includes delayed responses. A block has one writer, so a source cannot change the content; the choice of sources is not checked. |
| A byte is synced as it is appended | An unsynced byte that is lost equals a lost packet. An ack before the sync cannot be expressed; the simulator plants that bug. |
| The writer leaves its chain at any time | Includes every timeout and wrong suspicion |
| The witness has no stamp | More replicas are certain than in the code |
| The leader's `ConfirmLength` is one step | Its queries do not interleave with other steps |

**Not modelled:** liveness, a file's other blocks, the first pipeline's setup, seals on nodes, damaged chunks, `declare-lost`, `discard_standby`, metadata restores, Raft, and readers that follow.
With four nodes a recovery cannot finish from one answer while both other members stay valid, so the length rule is an invariant of its own. Nothing checks mechanically that the model matches the code.

## Making it fit

The first version had 5.5 million states for one byte, one change and one recovery, without a fault. `REDUCED=1` has these reductions. They are argued, not proved, so two small searches run without them.

| Reduction | Effect |
|---|---|
| Released replicas vanish at once, the writer stops at the decision, the search at the seal, and an append acks at once | That search: 5.5 million to 342,000 |
| No restart without a loss, unless a reader runs; the first fault never hits node 1, which is symmetric to node 0 | One change, two faults: 5.8 to 1.6 million |
| A refused request equals a lost one; `OpenStream` acks at once; unusable acks are dropped | Two changes, one fault: over 19 million, unfinished, to 3.4 million |

The last is partly in both modes, and so is the symmetry of the first three nodes. I expected the standby to dominate the state count. The members' independent steps and the faults do.

## Searches

Each stores whole states, without bitstate hashing or hash compaction, and ran to its end without a violation. spin 6.5.2 visits about 170,000 states per second.

| Search | Bytes | Allocations | Recovery attempts | Assigned standbys | Faults | Reader | Million states |
|---|---|---|---|---|---|---|---|
| `change` | 2 | 1 | 0 | 1 | 2 | No | 3.87 |
| `two-changes` | 1 | 2 | 0 | 1 | 1 | No | 3.52 |
| `recovery` | 2 | 0 | 1 | 1 | 2 | No | 6.86 |
| `two-recoveries` | 1 | 0 | 2 | 0 | 1 | No | 0.82 |
| `change-and-recovery` | 1 | 1 | 1 | 1 | 1 | No | 1.85 |
| `reader` | 1 | 0 | 0 | 0 | 2 | Yes | 0.03 |
| `reader-and-change` | 1 | 1 | 0 | 1 | 1 | Yes | 0.75 |
| `reader-and-recovery` | 1 | 0 | 1 | 0 | 1 | Yes | 0.36 |
| `unreduced-change` | 1 | 1 | 0 | 1 | 1 | No | 1.88 |
| `unreduced-recovery` | 1 | 0 | 1 | 0 | 2 | No | 1.98 |
| Not in CI; 4 to 8 GB | 1 | 2 | 0 | 1 | 2 | No | 46.29 |
| Not in CI; 4 to 8 GB | 1 | 1 | 1 | 1 | 2 | No | 31.65 |
| Not in CI; 4 to 8 GB | 1 | 1 | 0 | 1 | 2 | Yes | 19.78 |
| Not in CI; 4 to 8 GB | 1 | 0 | 2 | 0 | 2 | No | 14.93 |

Two allocations cover a promotion, a demotion and the promotion of the demoted bytes. A search without a reader still checks in every state that each certain member covers every flush.
No search combines two allocations with a recovery, or with a reader.

## Findings

- **A reader's length could shrink**, in code older than the standby. See [monotonic-length.md](monotonic-length.md#a-survivor-on-an-old-disk).
- Writing the model showed two gaps in the protocol's text, which the code does not have. `SetStandby` must refuse the node of a pending member. A demotion must respect the new ID's tombstone, or a delayed one leaves a replica behind.
- A fence that accepts a stale replica loses no byte in the model, because the witness makes that replica uncertain. It violates only P6.
- One counter-example was the model's own: it forgot a fault when a fenced writer reopened the replica.

## Standbys in the simulator

`StandbyIsolation`, `StandbyContent` and `StandbyRecords` check the protocol's seven invariants on the production classes. The last also fails on a quarantined standby, because the quarantine's expiry would hide a leak from `Liveness`.
Seeds of 40 that found each planted bug:

| Bug | Found by | Seeds |
|---|---|---|
| Listed for readers | `StandbyIsolation` | 29 |
| Its length goes to a reader | `Visibility` | 15 |
| Its length goes to a lease recovery | `Durability` | 4 |
| Counted without its ack | `StandbyIsolation` | 8 |
| Following raises its stamp | `StandbyIsolation` | 35 |
| A demotion keeps the stamp | `StandbyIsolation` | 3 of 32 |
| A batch is appended twice | `StandbyContent` | 35 |
| Never deleted | `StandbyRecords` | 28 |

A demotion under the old ID could not be planted by rewriting a frame: the node refuses it. No planted bug exercises the checks of the block record, or that following ends no stream.

In seeds 1 to 2,000, a standby followed in 1,592, was promoted in 451, took over a demoted member's bytes in 309, and was promoted after that in 68. A fifth of the seeds has three nodes, and so no standby.
The first count includes the log with which each seed ends; the others come from the workload and its faults.

| Failed seed | Cause |
|---|---|
| 1162 | [A stale overload signal](credits.md#an-idle-node-stayed-overloaded) kept a standby from following |
| 906, 3818 | The simulator restored from a store that lacked an acknowledged entry, after the leader's crash. It now replays the most recent member's log, as the command does. |
| 1515 | The checker did not allow a restore to fail a running read |

Seeds 1 to 6,000 have run, on three commits, and 1 to 2,000 passed again after these fixes. Four busy cores run about six seeds per second, so the goal of 100,000 is still open.
