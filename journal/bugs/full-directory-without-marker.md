# A full directory entered service without a marker

- **Found by** the simulator, with seed 42008776 at commit 4c068987: `NoUnexplainedExits` reported a node that refused its mounted disks.
- **How it showed.** A node was formatted while one data disk was full, and started. Its next start lacked that mount, and formatted the bare mount point without a declaration.
  With the disk mounted again, it refused to start, because the volume in the mount point was hidden.
- **Cause.** `VolumeSet` ignored a lack of space in every marker write. That is right for an update, but without a first marker the journal does not record the volume.
  A running node had the same mistake: it committed a replacement disk and used up its declaration without a marker.
- **Fix.** Any error in the first marker write fails the volume. A start then fails with `NO_SPACE`. A running node keeps the declaration and retries.
- **Test.** `MountPointTest.directoryWithoutSpaceForItsFirstMarkerFailsTheStart` and `VolumeFaultTest.replacementEntersServiceOnlyWithAMarker` both failed before.
- **Cost.** A node does not start while a directory without a marker lacks 8 KiB or an inode for one. That includes a full disk whose marker is damaged.

## Open: a failed start on a replacement disk

An independent model tester declared a full replacement disk, whose start failed, and then started without its mount. The node formatted the bare mount point.
From reading, the start's checkpoint drops the replaced volume before the successor's marker is written, so the journal then knows neither.
Keeping the old volume until that marker is durable should fix it; that was not tried. `MountPointTest.failedStartOnAReplacementKeepsItsMountPointKnown` is an expected failure.
