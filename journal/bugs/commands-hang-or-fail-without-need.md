# File commands hung or failed without need

**Found by** a model tester. `put` never exited under a thread limit, ignored SIGTERM for 60 s without a leader, and exceeded a quota with its own reservations.
`retention get` was denied below a 0711 directory. A user could not delete a large tree in which a job renamed files.

**Cause.** `TaskQueue` kept the permit of a thread that never started. The shutdown hook waited for the discard without a bound. Concurrent uploads reserve up to twice their lengths.
`retention get` asked each ancestor for its usage. `SubtreeGuard` canceled its scan at every rename, publication and change of attributes.

**Fix.** A task without a thread runs on the caller's, and the pool halves. The hook waits 10 s. An upload that the quota refuses is repeated alone, until one fails that way too. A usage names the inherited rule.
The scan ignores the deleting user's own changes of files, and of directories that are newer than the scan: that user could have deleted them anyway. Other users' changes, and those of older directories, still cancel it.

**Test.** `TaskQueueTest`, `RecursiveCommandsIT.uploadFitsAQuotaThatItsReservationsExceed`, `FileHandleIT.usageReportsTheRetentionRuleOfAnUnlistableAncestor` and two tests of own renames in `MetadataServiceTest`. The hook's timeout was checked only by the tester's script.
