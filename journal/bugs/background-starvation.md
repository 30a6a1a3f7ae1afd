# Background work starved beside a few logs

Found by an independent model tester, and by runs on separate machines.

- **How it showed:** beside five logs, the scrubber read 1.7 to 3.6 MiB/s instead of 16, and `fsck --verify` took 19 times as long. Beside 15 chains per machine, repair copied 4 to 11 MB/s per node instead of 50.
- **Cause:** the throttle's margin was so narrow that its share stayed near 3%, of which scrubbing and verification got a tenth, and repair half.
- **Fix:** a floor of device time for each class, and a latency budget relative to the whole flush ([device-allocation.md](../device-allocation.md)). The scrubber also makes up for short delays.
- **Test:** `BackgroundStarvationTest.scrubberReachesItsLeastRateBesideALog` was an expected failure. `FairQueueTest` has the floors and the budget.
- **Cost:** flushes are slower beside that work; the same page has the figures.

## An idle data directory stayed slow forever

- **How it showed:** by reading. While every other directory counts as slow, a hung one refuses its writers after 30 s instead of 2 s.
- **Fix:** the duration of a directory's last write expires after 10 minutes. Until then, the delay remains.
- **Failed attempt:** an expiry after 30 s brought back [the refusals between two slow disks](two-slow-data-disks.md). With 10 minutes, a writer on such disks can be refused once in that time.
- **Test:** `WriteLatencyMeterTest.slowWriteExpiresOnAnIdleVolume` was an expected failure.
