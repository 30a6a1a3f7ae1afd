# A returned data directory made its node delete sealed replicas

Found by an independent model tester.

## How it showed

A directory with a stale `.open` file was listed before the one with the sealed file. `fsck` was clean, and the second restart removed the
closed file from all three nodes.

## Cause

The start removed the stale file by deleting its instance, which logs a Delete record. The next start applied that record to the sealed file
of the same instance.

## Fix

- A stale open file is removed without a record.
- A start removes a sealed file only for a confirmed deletion: a Delete record followed by a Stamp record of -1. Release 0.3.0 ignores that
  Stamp, so a rollback still reads the journal, and never wrote one, so its wrong records delete nothing.
- Two directories with one volume ID are refused.

Rejected: a new record type, which 0.3.0 takes for corruption; and ignoring every Delete record at start, which would put deleted replicas
into the quarantine after each crash.

## The same mistake elsewhere

- A sealed file lost to any other instance with its replica ID, and was deleted. It now stays on the disk, unused.
- With a lost journal, an unrecorded open file became a damaged replica that superseded a sealed file. The sealed file now wins.
- `ShardStore.deleteReplica`, the only other writer of the record, acts on a committed deletion.

## Test

All five tests of `StaleFileTest` failed without the fix. The simulator's fault "stale replica files" and its invariant
`NoUnrequestedDeletions` found the bug in one of 600 seeds with the fix reverted, and nothing with it.

## Cost

17 more journal bytes per deletion. A deletion that 0.3.0 had logged but not finished at the upgrade leaves its sealed replica to the
quarantine.
