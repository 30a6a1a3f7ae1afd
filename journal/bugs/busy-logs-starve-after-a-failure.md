# Busy logs starved after a failure on a saturated disk

- **Found by** a model's measurements of 0.5.0. A kill among 2,000 uneven writers on 12 nodes stalled some for up to 22 s.
- **Cause.** Heads gave every backlogged log the same turn, so a log with ten times the rate fell behind until all others had caught up. Batches of 512 KiB also limited the busiest node to a tenth of a shared disk.
- **Fix.** [Turns in proportion to the backlog, and larger batches](../dense-failures.md). A failure whose standbys lag still stalls logs for seconds, because their bytes must be copied first.
- **Tests.** `BusyLogScenarioTest` stalls for 3.3 s without the weights, against its limit of 2 s. `LargeBatchTest` has both sizes of batches.
