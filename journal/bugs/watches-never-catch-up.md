# Thousands of watches never caught up after a leader change

- **Found by** a model tester, with 2,000 watches and 1,000 events/s in another tree.
- **Cause.** An idle watch's cursor is up to 10 s old, and at a new leader each one read the whole backlog by itself.
- **Fix.** The first watch that reads a segment of 64 events stores the hashes of their paths (`EventIndex`). Others skip the segment unless a hash concerns them.
- **Rejected.** One shared scan that wakes the lagging polls: a watch with a few events would still read every record after its first one.
- **Tests.** `WatchScenarioTest.watchesShareTheScanOfABacklog` was an expected failure. `WatchPropertyTest` compares pages with and without the index.
- **Cost.** Up to 8 MiB on the leader, which cover about a million events. Watches that are further apart than that share less.

**On real processes,** the script exited 0 in one run on overloaded cores, with no lag after 60 and 90 s. Its last reports had only 450 to 683 events/s.
