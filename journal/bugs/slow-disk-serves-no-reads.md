# A slow disk served no concurrent reads

Found by an independent model tester. It was a regression from the detection of hung reads.

- **How it showed:** with 3 s per read and the other holders down, 8 of 8 concurrent reads failed after 60 s.
- **Cause:** once all read threads had been busy for 2 s, `ReplicaReader` failed the running reads too. The retries filled the threads again, so every result was discarded.
- **Fix:** a volume that has completed a slow read in the last 30 s counts as slow, not hung, and its running reads are awaited. Queued reads still get `OVERLOADED`.
- **Rejected:** a longer timeout for all running reads, which would delay the detection of every hung disk.
- **Elsewhere:** not examined beyond `ReplicaReader` and `FairQueue`.
- **Test:** `SlowReadTest` failed without the fix.
- **Cost:** the first slow reads are still repeated. A disk that hangs right after a slow read holds its running reads for up to 30 s. Concurrent reads that each take over 30 s still fail.

## A slow last holder was never copied

Found by an independent model tester.

- **How it showed:** with 1.5 s per `pread` on the last holder, 101 copies failed in 200 s and none finished.
- **Cause:** a copy requests eight ranges, and the disk refuses those that wait for its four threads. `ReplicaCopy` repeated a refused read once, at once, and then discarded its received ranges.
- **Fix:** a refused range is retried with a delay, until the copy has received nothing for 15 s (5 s for a rebuild or a lease recovery), or four times as long once it has received a range.
- **Rejected:** queuing the reads at the source, where their timeouts would discard completed reads.
- **Tests:** `SlowLastHolderScenarioTest` and `ReplicaCopierTest.copyFailsIfItsSourceRefusesEveryRead` failed without the fix.
- **Cost:** a copy whose only source has a hung disk fails later by those timeouts.
