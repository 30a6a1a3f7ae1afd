# A directory follower stalled its healthy logs, and its JVM's writers

Model testers found both on the released 0.5.0.

**Unreadable files.** Sixteen files of 1 MiB without a reachable replica stopped a healthy log for over 100 s. Each read held its share of the follower's 8 MiB for the whole read timeout.
A pass now starts with a read of 64 KiB, and each further one is four times as large, up to 1 MiB. After 2 s, a small read or an open continues without its permits, and a large read is ended.
Releasing the permits of large reads too would have unbounded the memory on a slow link. The cost is up to two more round trips for each file above 64 KiB. `unreadableFilesDoNotStopAHealthyLog` failed before.

**Directory events.** Each rename or deletion of a directory scanned all followed files on a loop that writers share: 1,015 ms for 1,000 deletions beside 100,000 files.
The files and the unlisted directories are now indexed by path, so an event costs only its own files.
