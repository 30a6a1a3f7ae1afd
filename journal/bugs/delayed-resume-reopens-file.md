# A delayed resume made a closed log incomplete

**Found by** a model's review of the Python writer.

**Effect.** A writer abandons a resume, continues at another gateway, and closes its file. The abandoned request then opens the file again, and its lost connection suspends it.
For `lease.timeout`, the log counted as open, and S3 refused to delete it. No byte changed.

**Cause.** A resume must succeed after the writer's own close, whose answer may have been lost, and the two requests are equal.

**Fix.** From level 6, such a resume stores the file's length in its lease. If the lease ends at that length, the file is complete again.

**Test.** `WriterRecordsTest.abandonedResumeLeavesACompleteFileComplete` failed before.

**Remaining.** The file is open until the gateway notices the lost connection, or until the lease expires if that gateway dies or cancels the call. Followers get a second `close`.
