# A stalled `chainfs append` ignored SIGTERM

- **Found by** a review of the code.
- **How it showed.** With two storage nodes left, the command still ran a minute after the signal.
- **Cause.** Its shutdown hook closed the stream, which waits for up to `client.write.timeout`.
- **Fix.** The hook waits 10 s for the close. It then aborts the stream, and says so.
- **The same mistake elsewhere.** The hooks of `put` and `cp` abort their stream first, and wait only for metadata calls.
- **Test.** `StalledUploadIT.stalledAppendCommandEndsAfterSigterm` failed without the fix.
- **Cost.** After a signal, bytes that need over 10 s to be flushed are dropped, and the file stays open until its lease is recovered.
