# Reports that misled an operator

An independent model tester installed 0.5.0 from its archive and followed the manual. No byte was lost, but these outputs pointed the wrong way. Each named test failed before its fix.

## `fsck` did not report an undecided length

**How it showed.** After a power loss, four open logs were unreadable and waited for one node. `fsck` listed them as under-replicated and ended with `0 missing, 0 corrupt`, so the tester replaced that node's disks.

**Cause.** `fsck` counted replicas, and two were present. Whether their answers decide a length was known only to readers and lease recoveries.

**Fix.** For each open block with a problem, the leader asks the members and applies `LengthRule`. The reason follows the block's line, and a count follows the totals. The kinds and the totals are unchanged, because scripts read them.
Listing the pending recoveries instead would miss the first `lease.timeout` after a restart, when readers already fail but no recovery has started.

**Test.** `DeclareLostIT`. **Cost.** One query per member of an open block that has a problem; a hung member delays the page by 2 s.

## A removed member looked like an empty cluster

**How it showed.** With only the removed member in the URI, `admin members` printed one `non-voter` at log index 1, and other commands timed out with `has no metadata yet`.

**Cause.** A removed member takes a new ID and an empty state, so that it can be added again. Its status came from that state's configuration, which names nobody.

**Fix.** Its status has `removed` and the addresses that it asks for a promotion. `admin members` follows them, and a client's error names them. A client does not follow them: they can be outdated, and the member has no cluster UUID to check them against.
The flag is not stored. A restart derives it again from the previous ID's log; once that ID is retired, the error can say only that the member "has not joined the group or was removed from it".

**Test.** `RemovedMemberIT`.

## A fatal start error was not in `--log-directory`

**Cause.** Only the command line's error handler printed it, to standard error. **Fix.** `ServerCommand` configures the log before it reads the settings, and logs every error that ends the server. **Test.** `StartErrorLogIT`.

## Errors that named no remedy

A `crl.pem` with a list of an untrusted CA blamed the list, although `ca.pem` had been overwritten. A refused handshake did not mention revocation, an unreadable key or data directory did not mention the owner, and a sync did not say how to close
a crashed writer's file. The report of a restore announced undone changes also for a source that lacked none.
