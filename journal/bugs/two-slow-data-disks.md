# Two slow data disks refused each other's writer

Found by an independent model tester.

- **How it showed:** both data disks of a node took 2.5 s per sync. A 3 MiB write acked no byte and failed after 300 s. With one such disk it finished.
- **Cause:** `VolumeSet` spared a blocked volume only while every other had a blocked write too. An idle one passed for fast, so each attempt was refused just before its write returned.
- **Fix:** an idle volume counts as slow if its last write took over 2 s.
- **Test:** `VolumeFaultTest.slowDiskRefusesNothingIfTheIdleOneIsSlowToo` failed without the fix.
- **Cost:** if the last write of every other disk was slow, a hung disk refuses its writers after 30 s instead of 2 s. The node reports itself as slow meanwhile.

## A hung directory blocked bulk writes to the others on its file system

An independent model tester reported this as a regression of the fix above. The stall is older than that fix, and 0.3.0 has it too.

- **How it showed:** on three nodes, both data directories of one node, which shared a file system, took 2.5 s per sync for a while. Then one recovered and the other hung. Four new files of 3 MiB failed after `client.write.timeout=60s` with "no disk progress", although the hung volume left service after 30 s.
- **Cause:** volumes on one file system share a `Device` and its `FairQueue`, where bulk writes get half of `storage.disk.threads`, so two slots by default. A hung write kept its slot even after its volume had failed; only hung reads released theirs (`detectHungReads`). After two hung bulk writes, none started on the healthy volume.
- **The regression:** `WriteLatencyMeter.lastDurationNanos` never expires, so the recovered volume stays slow until its next write, and the hung one is not marked as blocked after 2 s. This is from reading the code. Whether it makes the stall more frequent was not measured: without the fix, the tester's case already fails in its slow period.
- **Failed attempt:** also marking a failed volume as blocked in `VolumeSet.checkBlockedWrites` did not make the tester's case pass. It frees no slot.
- **Fix:** `FairQueue` stops counting the writes of a failed volume, and dispatches its queued requests at the failure.
- **Cost:** none measured. Bulk writes to the other directories still wait up to 30 s, until the volume fails. An earlier release would add load to a device that is only slow.
- **Test:** `VolumeFaultTest.hungWritesOfAFailedVolumeDoNotBlockItsDevice` and `queuedWriteStartsWhenTheHungVolumeOfItsDeviceFails` failed without the fix. The first needs no slow period, and also fails on the parent commit of the fix for two slow disks. `hungWritesOfAFailedVolumeDoNotBlockAnotherDevice` runs the same steps on separate file systems and passes.

Runs with real processes before the slots were released, all with both directories on one file system. "The fix" is that for two slow disks. They were not repeated.

| Case | Code | Failed runs |
|---|---|---|
| Slow period, 4 files | With the fix | 3 of 3, two of them the tester's |
| The same with 1 GiB of direct memory | With the fix | 1 of 2 |
| The same with 1 GiB and `storage.disk.threads=32` | With the fix | 0 of 3 |
| No slow period, 16 files | With the fix, before it, and 0.3.0 | 1 of 1 each |
