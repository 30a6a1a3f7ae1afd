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
