# Quarantine, and replicas that return

## Problem

Restoring an old backup deleted every newer replica within 9 s, because inventory comparison deleted
whatever was issued and unreferenced. One start of three nodes on old or empty journals invalidated an
open block for good. `WrongRestoreIT` and `LastCopiesScenarioTest` reproduce both.

## Where the quarantine lives

These were decided by counterexample.

| Option | Result |
|---|---|
| Nodes move unknown files aside | Rejected. Bytes in a shared log have no file to move, and each node would need a clock and a way back. |
| Quarantine only IDs in the gap that a restore skips | Rejected. A state that silently lost rows still has high counters, and would delete at once. |
| A metadata table; nodes keep the replica untouched | Chosen. The right metadata has no such rows, so undoing a restore needs no code. |

## What the first design missed

- **A wrong history commits real deletions.** A backup holds a pending pipeline that was filled later. The
  restored leader expires the lease after 60 s, drops the "empty" block and deletes three full replicas.
  Replicas of blocks that were open at the restore now go to the quarantine.
- **Expiry could take the last copy** of a block whose replicas had all moved since the backup. Such a block
  now adopts them.
- **Reissued IDs.** A restore added at least 2^32 to the source's index, which is 70 minutes of the clock
  term. Two restores within that time of an earlier one got overlapping ranges. The clock now wins
  whenever it is ahead, and quarantining a replica raises the counters above its IDs.
- **Seals of the wrong history** cannot be extended, so lease recovery takes a sealed member's length.

## Keeping ordinary work out

A deleted replica is also unreferenced. The deletion queue is ordered by position, so a comparison waits
for it to drain and lists the page again. A delayed request could also create a replica after its
deletion; `RepairTest` showed that with an abandoned copy. Tombstones in metadata would cost a row per
rebuild for hours. The node instead remembers its last 4,096 deleted unsealed IDs.
That was too few when 2,000 writers retried their first pipelines on an overloaded host, so the node also creates no replica
up to the highest ID that it has forgotten. See [independent-check.md](independent-check.md).

## When an open replica is provably intact

Its stamp and the committed length prove nothing, because flushes do not reach metadata. "The journal is at
the recorded sequence" is wrong too: registration raises the old disk's sequence by 2^32, so the old disk
passes from then on and the intact one fails. Each invalid replica therefore stores the range between the
recorded sequence and that raise. Only a journal inside it continues the history that acknowledged the bytes.

## Export

The first export used the ordinary read call with a token from the leader. Its test failed on the last block of an open log: a
node withholds the open replicas that the metadata does not know. Administrators now have a storage call that reads any stored
replica. The export keeps the longest replica of each block, because all replicas of a block are prefixes of one writer's bytes.
