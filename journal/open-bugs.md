# Open bugs and leads

The README's known issues list what users can meet. This page has the causes of those without a test, and what model testers only suspected.

## Shown, without a test

| Bug | Cause |
|---|---|
| After a restore, a node that was accepted with a new data disk no longer counts as a lost host | [Its registration](bugs/acceptances-after-restore.md) looks like that of a disk that the discarded history replaced. |
| Before Linux 6.18, a mount evicts no directory nodes | The kernel cannot drop only unused entries. |
| Before the finalization, several fixes are partial | A destroyed journal batch costs all open replicas of its node. A mount truncates in two mutations, S3 deletes open logs permanently, a connector's deletion is decided just before its commit, and a deletion can revive a revoked handle. Without a trash, connectors delete open files. A sync and `tail -F` miss that a public directory has become private, and an upload recreates such a directory as public. |

The fixes of the [first probes](first-probes.md#what-stands-in-the-way) and of the [placement's hot spots](bugs/failed-link-concentrates-logs.md) have not run on 400 machines.

The stalls that only the record of 0.5.0 admits are unexamined, apart from [an idle directory that stayed slow](bugs/background-starvation.md).
`TCP_USER_TIMEOUT` stays unset. The stall of 22 s that suggested it was behind a proxy, whose kernel acknowledges the segments, and chain links and calls have shorter timeouts of their own.

## Leads

- Once, on saturated cores, a group had no leader for 60 s after a move of a member and a kill of all. Ten repetitions recovered, and the logs were not kept.
- Once, a flush took 30 s during rolling kills on overloaded cores.
- Hung reads on one disk mark the whole node as hung. A lease recovery may wait for replicas on a disk that was replaced without a restart.
- A copy out of a private bucket gets no access limit. As with `cp`, only the file's own mode counts.
- `core/run-core-load.py` reported 12 violations of W3 on df6ebda8. The five that it printed are extra `close` events. Its checker may predate the deferred `close` of suspended files; that is unresolved.
