# A damaged member from before a restore erased its directory

Found by an independent model tester.

## How it showed

After a restore from a backup, a member started on its old directory with one wrong byte in a snapshot. It rejoined, and deleted the log with the
namespace since the backup.

## Cause

Only the witness check compared a directory with the peers' founding index, and a damaged member took a new ID before that check.

## Fix

A joiner that holds an earlier ID makes the comparison before it requests its promotion, so it also applies if the peers start later. The earlier ID's index
comes from file names, which damaged content does not affect.

## The same mistake elsewhere

A damaged member also skipped the comparison of cluster UUIDs. The same query makes it, and `DamagedDirectoryTest.damagedDirectoryOfAnotherClusterStopsAndKeepsItsFiles` fails without it.

## Test

`GroupOperationsTest.damagedMemberFromBeforeARestoreStopsAndKeepsItsFiles` failed without the fix.

## Cost

One more query per promotion request until a leader has called. A hung peer delays it by the query timeout of 2 s.
