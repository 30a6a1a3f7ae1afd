# The error for an unknown length had an empty path

**Found by** an independent model tester, as "cannot establish the length of blockId=2 of  within".

**Cause.** For a directory's usage, the leader locates open files below directories that the caller cannot enter, and withholds their paths.

**Fix.** The message then names the file ID.

**Test.** `OpenFileLengthTest.errorNamesTheFileIdIfTheLeaderWithholdsThePath` failed before.

**Cost.** None; only a message changed.
