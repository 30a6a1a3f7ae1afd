# A burst of deep paths stalled the metadata group

- **Found by** a model tester. 256 threads each created 255 nested directories. One entry took 8 to 9 s to apply, and a log waited 14 to 32 s for its next block.
- **Cause.** Such a call takes about 90 ms, because each new directory updates and resolves all its ancestors. The batcher counted it as one command of 64 per entry and 256 in flight.
- **Fix.** `CommandCost` charges a command that may create directories by the square of its depth. From 64 components on, it queues with the bulk commands, so other mutations overtake it. The log's format and its replay are unchanged.
- **Test.** `MetadataServiceTest.creationOvertakesABurstOfDeepPaths` fails without the fix.
- **On real processes,** in one run at 448fe953 on a busy 32-core host, the script exited 0. The longest entry took 0.6 s, and it reported no slow call of another client.
- **Cost.** The estimate assumes that all directories are missing. Creations with parents below 64 existing directories have at most 8 in flight.
- **Second fix.** A call updates the totals of the existing ancestors once, and resolves no new directory. It stores the same rows, so it needs no feature level. `DeepDirectoryCostTest` was an expected failure. Each event still has its whole path, so `CommandCost` is unchanged.
- **Open.** Multipart completions and truncations still count as one command.
