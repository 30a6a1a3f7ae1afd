# A member on an old disk decided a length after 10 s

**Found by** an independent model tester. The simulator had found it before, in seed 899825, but its fault budget was narrowed instead.

**Symptom.** 2,000 bytes were flushed, and one member restarted on a disk image with 1,000. A reader got 1,000 without an error, and
lease recovery closed the file there, although the two intact replicas returned. While a recovery was pending, every open waited 10 s.
A recovery also said that it needed a node, and then finished without it.

**Cause.** `BlockFence` and `LengthResolution` took 10 s of silence from the other members as permission to trust a restarted one.

## Fix

- Both timeouts are gone. `MemberQueries` says who is awaited, for recoveries and, through `LengthService`, for readers.
- A node proves a loss only under its own storage ID, and an absence only while all its data directories work. `REPLICA_UNKNOWN`
  no longer counts as proof: a withheld replica or another node at the address gives it too.
- `LengthWitness` keeps a stamp and a length per replica in `/dev/shm`. One sequence number per journal would also have needed a list of
  the certain replicas. Stamps tie it to a registration, because each registration ends all streams. Unlike a boot ID, that needs no
  handshake which a kill could interrupt.
- `admin declare-lost` marks a node's open replicas. A block that drops one does not delete it, so its quarantine period starts when it returns.
- The leader checks the `restart_settled` request of a 0.3.0 reader like any uncertain length, and never reports a stored one.

## Other places checked

| Place | Finding |
|---|---|
| `ReplicatedLengthPoll` | Takes the head's ack or the shortest of three answers, and reports no EOF. |
| `BlockFence.GRACE_MILLIS`, `listSafeLengths` | Shorten a wait or a length only after a certain answer. |
| Rebuilds and continuations | Use the writer's acked length. |
| `ThreeCopiesChecker` | Excuses a short uncertain replica on a damaged disk, but never a short file. |

## Tests

The first four cases of `LengthDecisionScenarioTest` failed before the fix. Its others, `ReplicaTableTest`, `SharedMemoryFileTest`, `LeaseRecoveryTest`
and `DeclareLostIT` cover the new mechanisms. The two tests in which a restarted member decided after ten seconds are inverted.

The simulator now combines every loss of synced data with every outage. Its earlier restrictions of operator faults stay. A node that
was never formatted has no evidence of its real disk. A copy under another host name puts two replicas of a block on the
disks of one damageable machine, which exceeds two losses.

On real processes with deleted witnesses, the 0.3.0 command line failed after 11 s while one member was down. It read the log
in 0.6 s once all three answered, and in 11 s after a declaration.

## Cost

- After a power loss in which a machine does not return, its abandoned logs wait for an operator. The command needs feature level 4.
- A member whose address an empty node has taken also needs the declaration, if the others have rebooted.
- Each ack adds a map lookup and three stores to memory. Their time was not measured.
- A killed node leaves one file per shard in `/dev/shm`, of 4 KiB for up to 128 open replicas.

**Readers of 0.3.0 failed after 10 s** instead of `client.read.timeout`, as an independent model tester found. The leader refused an undecided length with `BLOCK_UNAVAILABLE`,
but they retry only `PERMISSION_DENIED`. It now uses that code, which is also their error after the timeout.
`LengthDecisionScenarioTest.readerOfAnEarlierReleaseGetsALengthOnlyOnceAllMembersAnswer` failed without the fix.
