# The snapshot scrubber verified the page cache

**Found by** a review of the code, after `scrubber-reads-page-cache.md`.

**Symptom** (from reading). Damage on the device below a cached table passed every scrub, so it could reach a second member before it was noticed.

**Cause.** `SnapshotScrubber` used the buffered reads of snapshot transfers.

**Fix.** It reads with `O_DIRECT` where the file system has it. `DirectIo` holds that logic for storage and metadata nodes.
Transfers and backups keep the cache, because they verify the bytes that they deliver.

**Test.** `SnapshotScrubberTest.scrubBypassesThePageCache` failed without the fix. It checks that a scrub leaves an uncached table uncached; no device was damaged.

**Cost.** Each pass reads the whole snapshot from the device, through 1 MiB of direct memory. Not timed.
