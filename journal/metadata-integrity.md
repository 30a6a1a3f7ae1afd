# Verifying metadata before trusting it

## Problem

Three faults lost acknowledged mutations on e5083e0, and `DamagedDirectoryTest` and `MessageFaultTest` reproduce
them: all 10 of their cases fail there. RocksDB reads a MANIFEST record that runs past the end as the end of the file.
A gap in an unacknowledged log tail looked like corruption, so a majority gave up its IDs, and a restore then read the
new, empty incarnation. A late snapshot request reverted the voters ([raft-transport.md](raft-transport.md)).

## Snapshots

| Option | Outcome |
|---|---|
| RocksDB's `verifyChecksum` after opening | Checks only the tables that the damaged MANIFEST still names. |
| Checksum all files for each snapshot, and at each start | Reads the whole state every 3 s of applying, and cannot restart a large member in 10 s. |
| A manifest that inherits the checksums of unchanged tables; a start reads at most 512 MiB of them | Chosen. Tables have block checksums anyway, and a scrub reads the rest. |

Version 1 has no manifest. A checkpoint holds exactly the live tables, so a table that its MANIFEST omits proves damage.

## Log tail

| Option | Outcome |
|---|---|
| Always cut at the first bad record | A sole member, or one with a lagging peer, silently loses commits. |
| Sync the acknowledged index before each reply | Exact, but a second sync per commit. |
| Write it before each reply, and sync it every 50 ms | Chosen. Exact after a crash, and a lower bound after a power loss. |

The last option mistakes corruption for a torn tail only if it hits the last 50 ms before a power loss. That equals a
rollback, so two gaps of the witness check were closed. Storage nodes now record a term. Before, a deposed leader with 50
uncommitted entries passed for holding 5 later commits. And a restarted member prefers the latest log among those who
answered, because after a full restart nobody knows the commit index. That preference expires: Ratis never lets a member
that restarts in a joint configuration stand for election, so it could block the others for good. Padding each term with
more empty entries than a tail can hold would have avoided the stored term, at a cost in every election.

## Digest

A hash of the content needs the old value of every write, and a full scan at the upgrade. A chain over each entry's writes
needs neither, and manifests already cover stored data. Its price is that members must write the same records, not
merely reach the same state; the simulator asserts that for every entry. Members upgrade from snapshots at different
indexes, so an empty log entry starts the chain. If no majority agrees, reads stop and an operator must choose a member.

## Runs

Seeds 2 to 11 of the file damage tests, and of both fault tests with 20 rounds each, passed on 7331e3e.
