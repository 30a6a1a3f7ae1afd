# A follower was told of a complete rotation before it had all bytes

Found by an independent model tester.

## How it showed

`FOLLOW` ended with `FILE_NOT_FOUND` after a concat or a deletion, so a consumer went on to the next file and skipped flushed records.

## Cause

One code meant both "fully sent and rotated" and "the file ID is gone".

## Fix

`FILE_NOT_FOUND` now needs a fresh length of the renamed, closed file. A file that is gone gives `FILE_TRUNCATED`, which already meant that bytes
are no longer available.

## The same mistake elsewhere

A reconnect with `fileid` got the same signal for any rotated file. It now opens the file by ID and sends the rest. The ID survives a truncate,
so the first event has a `truncation_count` that a reconnect can pass.

## Test

`StreamEndpointIT.followerOfRemovedFileGetsNoRotationSignal`, `reconnectingFollowerGetsRestOfRotatedFile` and `reconnectingFollowerNoticesTruncate` failed without the fix.

## Cost

The follower of a deleted file gets `FILE_TRUNCATED` even if it had every byte, because the final length is no longer known.

## The example skipped a file

**How it showed.** `follow_log.py` promised a log and its successors, but printed the first and the third file of a log that was rotated twice while its gateway was down. Found by an independent model tester.

**Cause.** It took the current file at the path for the successor, as the manual advised. A follower that merely lags has the same gap.

**Fix.** The example follows one file, and exits after its rotation. Nothing records which files have had a path, so one rotation cannot be told from two.
Rejected: searching the directory by file ID, which finds unrelated files and misses one that was moved elsewhere or deleted.

**Test.** `OutsideProgramsIT.pythonFollowerFinishesAFileThatIsRotatedWhileItIsDisconnected` rotates twice, and failed without the fix.

## `awaitData` reported a close that an append had already followed

**How it showed.** A model tester's `awaitData` returned false for a close 1.15 s earlier, although the file had been reopened and had grown. The next call delivered the rest.

**Cause.** All waits share one poll, which outlives a wait that times out. The poll ended every wait when it saw the file change from open to closed, also one that began after its metadata read.
For the same reason, a wait on a file already known to be closed could end at once, instead of waiting for an append.

**Fix.** A close ends only a wait that has seen the file open, and only if the metadata read began after the wait. That costs at most one more read per close.

**Test.** In `FollowerTest`, `lateReportOfACloseDoesNotEnd…` and `waitOnAFileKnownToBeClosed…` failed without the fix.
