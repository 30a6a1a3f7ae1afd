# Members with an old disk

## Problem

A member cannot see its own rollback. If it has lost a committed entry, it and a lagging member form
a majority without that entry. Yet a member that only lags must vote, or two of three cannot restart.

## Options

| Option | Outcome |
|---|---|
| No vote before catching up from a leader | A whole-cluster restart has no leader, so it never ends. |
| New ID whenever a witness is ahead | Takes every lagging member for a rolled-back one. With one member down, the group is lost. |
| Vote only for candidates that hold the witnessed index | Chosen. Safe in both cases, so safety does not depend on telling them apart. |
| Put the term into the witnessed index | Orders divergent logs exactly, but a new leader with a short log then looks newer than every witness. |

A new ID is taken only on proof: a peer recorded a higher acknowledged index, or the files are corrupt.
The first version also took a peer that had no configuration yet as proof of removal, and two founders
gave up their IDs at the first start. The group tests found that at once.

## Formatting

IDs derived from addresses would let a reformatted member vote as its predecessor. IDs are random
instead, and founders exchange them at their first start. The price is that this start needs all members.
Restore reuses it: the restored member's snapshot index becomes the vote floor of the other founders.

## The store

RocksDB has no write-ahead log and is rebuilt from the latest checkpoint at every start. Start,
snapshot installation and rejoin are then one code path, and no crash leaves a half-installed store.
A restarted member knows only the storage nodes in its snapshot, so a change of the witness sample
triggers a snapshot.
