# One hung data disk kept its node from registering

Found by an independent model tester.

- **How it showed:** one of two data disks had read errors, and then its syncs hung. The node registered again and never returned to service. On three nodes, all logs failed.
- **Cause:** the registration waits for each marker. A marker write was not timed, so its volume never counted as blocked or failed.
- **Fix:** running marker writes are timed, and the registration stops waiting for a blocked or failed volume.
- **Failed attempt:** adding their durations to the mean latency, which broke `VolumeSelectorTest.slowDiskIsAvoidedUntilItHasRecovered`.
- **Test:** `VolumeFaultTest.hungMarkerWriteDoesNotBlockTheRegistration` failed without the fix.
- **Cost:** none measured.
