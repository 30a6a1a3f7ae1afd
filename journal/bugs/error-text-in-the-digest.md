# The text of an error was replicated state

**How it showed.** One member ran under `ar_EG`, and another was down. After one refused command, the two running members had different digests, and reads stopped.
A build with one reworded message did the same.

**Cause.** `RetryCache` stores each refusal, the digest hashes every stored value, and `String.formatted` writes the default locale's digits.

**Fix.** The state machine formats with `Locale.ROOT`. From level 5, a cached error is stored whole, but the digest covers only its code.

| Option | Verdict |
|---|---|
| Store only the code | Simpler, but a retry after a failover would lose the path and the reason |
| Strip errors in `DigestHistory` | The store would have to know tables and levels |
| `Mutation.hashedValue` | Chosen. No command reads a cached text, so members may hold different ones. |

Nothing is migrated. The digest is chained and never recomputed from rows, snapshots and backups carry its value, and a result that
was cached below level 5 is only read or deleted, which hashes its key.

**Limits.** A member replays entries below level 5 at a restart, so their messages stay frozen while such entries can be in a log.
Members of 0.4.0 that all have a locale with other digits differ from 0.5.0 at level 4, and need a full stop.

**Tests.** `RecordedLogReplayTest` runs under `ar-EG`, and all 12 logs failed before the fix. `LocaleIndependenceTest` scans the sources.
`RetryCacheTest.digestOmitsTheTextOfAnErrorFromLevel5` compares two wordings at both levels.
