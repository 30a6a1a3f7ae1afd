# Hadoop's vectored reads failed with the client's own exceptions

- **Found by** a review of the code. A range of a deleted file failed with a relocated `PathNotFoundException`, where other reads throw `FileNotFoundException`.
- **Cause.** `HadoopErrors` wrapped only blocking calls.
- **Fix.** `BufferFill` translates the error of its source. A dependent future would not have passed a cancellation on.
- **Test.** `ChainFileSystemIT.vectoredReadFailsLikeAPositionedRead` failed without the fix.
- **Cost.** None.
