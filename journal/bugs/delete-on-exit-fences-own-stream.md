# Closing a Hadoop file system fenced its own stream

**Found by** an independent model tester. `FileSystem.close` threw `LEASE_LOST` if an open file was below a path of `deleteOnExit`.

**Cause.** The deletion ran before the streams were closed.

**Fix.** The streams close first. The deletion and the client's close still run if that fails.

**Test.** `ChainFileSystemIT.closeEndsTheStreamsBeforeItDeletesTheirFiles` failed before.

**Cost.** The remaining bytes of such a file are written before it is deleted.
