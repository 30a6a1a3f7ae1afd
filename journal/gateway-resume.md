# Resuming a stream

## Problem

In 0.2.0 a resume always recovered the lease and appended. A writer that `recover-lease` had fenced therefore continued,
and fenced its successor (P3). The history checker missed it, because each gateway log had one writer. With competing
writers and recoveries, one run of `GatewayHistoryIT` against the 0.2.0 gateway gave 110 violations of
`P3_OLD_WRITER_IS_FENCED` and 38 of `P1_CLOSED_LENGTH_IS_FINAL`. It now gives none.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Compare the offset with the length | An idle writer's offset equals the length after a recovery too. |
| Pass the lease epoch | A closed file has no lease, and the end of a connection closes the file. A resume whose answer is lost also leaves the writer with an old epoch. |
| A token from the gateway | The gateway cannot tell whether a client will return it, so every file would also accept resumes without one. |
| **A random ID from the writer, in the inode** | Chosen. Both steps of a resume, the recovery and the append, are conditional on it, so an intervention between them refuses the second. Other files store nothing. |

- A lease expiry also ends the right to resume, as it does for a Java writer. `append_log.py` therefore notices a lost
  connection while it waits for input.
- A resume without an ID is refused, and so is every resume at feature level 2. `Resume` is a method of its own, because a leader of
  0.2.0 would ignore a new field of `Append` and grant the lease.

## Compatibility rules that were removed

The first version (until 28fe848) kept 0.2.0's clients working, and each of its rules broke P3.

| Rule | Counterexample |
|---|---|
| Without an ID, the inode stores an offset that no earlier writer can have reached | The file is replaced and grows past the old offset. The old writer fences the new one, or appends behind it. |
| `offset` without `recover` appends to any closed file | The same, and a writer continues after `recover-lease`. |
| A file last opened at level 2 accepts its first resume, and level 2 accepts all | B13 itself |

Nothing in such a request differs from that of the successor's own resume, so no rule on the server can be right. The cost of refusing
is that every stream ends once during the upgrade.

## Wrong guess

The leader copied the claim into every recovery command, even an absent one. Code that then tested the field's presence took
each recovery for a resume. The test is the presence of `resume_offset`.

## Comparing the bytes of a writer without read access

Such a writer got acks for resent bytes that nobody had compared. The plan was to compare a CRC32C on the storage nodes, but any comparison is an oracle: a user could resume at offset 0 and
guess a private file byte by byte. The inode therefore records the offset at which its writer ID started. From there on all bytes are that writer's own, and the gateway reads them with its own identity.
Resending earlier bytes needs read access. `GatewayAuthorizationIT.writerWithoutReadAccessIsComparedOnlyWithItsOwnBytes` tests both.
