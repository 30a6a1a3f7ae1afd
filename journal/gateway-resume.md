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
| **A random ID from the writer, in the inode** | Chosen. Both steps of a resume, the recovery and the append, are conditional on it, so an intervention between them refuses the second. It costs each other file 3 bytes. |

- A lease expiry also ends the right to resume, as it does for a Java writer. `append_log.py` therefore notices a lost
  connection while it waits for input.
- Writers without an ID keep working. The inode stores an offset that no earlier writer can have reached. This cannot
  tell two such writers apart if the file was replaced and has grown past the old offset; only the comparison of resent bytes
  then refuses the old one, after it has fenced the new one. Refusing them all would have broken every released client.
- A file that was last opened below feature level 3 has no record, and its first resume is accepted. Otherwise finalizing
  the upgrade would end every running writer at its next reconnect.

## Wrong guess

The leader copied the claim into every recovery command, even an absent one. Code that then tested the field's presence took
each recovery for a resume. The test is the presence of `resume_offset`.
