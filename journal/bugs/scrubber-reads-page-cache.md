# The scrubber verified the page cache

**Found by** an independent model tester.

**Symptom.** A bit flipped on the device below each replica of a cached file, with 15 scrub passes between the faults. Nothing was repaired,
and after a remount the file was unreadable.

**Cause.** Bypassing the page cache was a rule of disk scheduling, so it applied only to large reads beside a busy journal.

**Fix.** Every read of the class `SCRUB` uses `O_DIRECT`: of sealed files, open files and the journal.

**Elsewhere.** `ReplicaVerifier`, which readmits an unavailable replica, uses the same class. Reads for clients and copies may use the cache,
because they verify the bytes that they deliver. The metadata's `SnapshotScrubber` is in `snapshot-scrubber-reads-page-cache.md`.

A second tester found that the check before the removal of an excess replica read up to 128 KiB as an ordinary read. It now has the class `VERIFICATION`,
which also bypasses the caches (`SuffixVerificationTest.damageBelowThePageCacheIsDetected`).

**Test.** `StoreFaultTest.scrubberDetectsDamageBelowThePageCache`; all four cases failed without the fix.

**Cost.** Cached replicas are read from the device at the scrub rate, without read-ahead. Not timed.
