# A job of small files stopped every log

- **Found by** a model tester. With data disks that sync in 10 ms, all logs stopped after 25,000 files of 1 KiB, and failed after 300 s. With `-Xmx256m`, a node ran out of direct memory.
- **Cause.** Above 16,384 sealed replicas without a file, a shard withheld credit. A file of up to 16 KiB needs none, so only the logs waited, and nothing bounded the backlog.
- **The same mistake elsewhere.** Above 8,192 such replicas, all standbys paused. Files of 60 KB filled the journal to the size at which logs wait. With a small cache, the threshold did not shrink with the memory.
- **Fix.** [`FinalizationBacklog`](../finalization-backlog.md) delays new blocks and repair copies. The count of sealed replicas no longer affects credit or standbys.
- **Tests.** All six cases of `SmallFileScenarioTest` fail on 3e688dd7, and so does `BackgroundStarvationTest.backlogOfSmallFilesDoesNotStopALog`.
- **On real processes,** in one run of each script at 448fe953 on a busy 32-core host: beside over 100,000 files, the longest flush took 1.0 s, and the longest file 1.0 s. With `-Xmx256m`, 84,075 files left no node out of memory.
  Both scripts printed these results, but a time limit ended their runner before its exit status.
