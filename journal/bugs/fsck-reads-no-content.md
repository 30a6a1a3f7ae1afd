# fsck printed "0 corrupt" without reading

**How it showed.** A model tester corrupted all three replicas of a file. `fsck` exited 0, and a read then failed.

**Cause.** Holders confirm a replica from their index. The output did not say so, and no command read the content.

**Fix.** The output says so. `--verify` uses the verification that precedes the removal of an excess replica, which bypasses the page cache and compares the stored checksums.

- The design suggested the checksum call of readers. It needs tokens and paths, which staged files and the trash lack, and it may be served from memory.
- The reads have the scrubber's priority, so one block can outlast any attempt of a call. The leader answers with an empty page after 2 s, and the repeated request joins the running reads.
- A directory is read by the scan in block ID order, 64 blocks at a time. Reading in the walk would miss renamed files, and reading in both would double the work. `fsck --verify /` still reads the trash twice.
- A node called a replica damaged if it was deleted during the read. Ignoring damage on released replicas would instead hide what repair had just replaced, so the node now omits a deleted replica.
  A node of 0.4.0 can still cause that false report during a rolling upgrade.

**Tests.** `FsckVerifyIT` and `FsckVerificationScenarioTest`. Its throughput was not measured.

## `--verify` read a young log from memory

An independent model tester corrupted all three journals of a closed and an open log. `fsck --verify` exited 0, and after a restart both were unreadable.
A verification ran as the scrubber's class of work, and so inherited its rule that the cached bytes of a replica younger than an hour are not read from the journal. The check before the removal of an excess replica had the same gap.
Verifications now have their own class, and only the periodic pass omits those bytes. `logsCopyOfANewCachedReplicaIsRead` failed before.

## `--verify` did not end beside rolling logs

The same tester limited reads to 25 MB/s. With 20 logs that rolled every 20 s, a check that takes 15 s had read 1,290 MiB of 300 after a minute. A poll joined the running reads by the page's block IDs,
which it computed again, so each new or deleted block started them anew. It now joins by caller and request. `slowPageEndsAlthoughBlocksAreAddedBetweenItsPolls` failed before.
