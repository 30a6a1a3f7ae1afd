# Two slow data disks refused each other's writer

Found by an independent model tester.

- **How it showed:** both data disks of a node took 2.5 s per sync. A 3 MiB write acked no byte and failed after 300 s. With one such disk it finished.
- **Cause:** `VolumeSet` spared a blocked volume only while every other had a blocked write too. An idle one passed for fast, so each attempt was refused just before its write returned.
- **Fix:** an idle volume counts as slow if its last write took over 2 s.
- **Test:** `VolumeFaultTest.slowDiskRefusesNothingIfTheIdleOneIsSlowToo` failed without the fix.
- **Cost:** if the last write of every other disk was slow, a hung disk refuses its writers after 30 s instead of 2 s. The node reports itself as slow meanwhile.
