# One bad file or disk took healthy data out of service

Found by an independent model tester.

| How it showed | Cause | Fix |
|---|---|---|
| One immutable replica file failed its volume after every return. | Any error of a deletion batch counted against the disk. | The file alone is retried every second. A failed directory sync still fails the volume. |
| After reads of a hung disk, a client could read nothing from the node's other disk. | The reads never ended, and kept their connection's 32 slots and the read buffer. On one file system they also kept the shared queue. | A read that takes 2 s leaves the queue's count. While such reads occupy all threads of a volume, its reads fail with `OVERLOADED`. |

No replica becomes unavailable for a hung read, because a timeout proves nothing about it.

## The same mistake elsewhere

A read error, and a missing or short file at a write, already concern one replica. Blocked writes have their own detection.

## Test

`VolumeFaultTest.undeletableFileAffectsNoOtherReplica` and `readsOfAHungDiskFailUntilItAnswersAgain` failed without the fix.

## Cost

On a disk whose reads all take over 2 s, they fail and are repeated instead of waiting.
