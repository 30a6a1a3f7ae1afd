# After a `concat`, a mirror trashed bytes that the source still had

- **Found by** a model's review, and shown on two real clusters. A quota kept the target's copy short, and `sync --delete` moved the copies of the sources to the trash.
- **Cause.** A source of a concat has no original any more, like a deleted file, and its job ran independently of the target's.
- **Fix.** `DeferredDeletions` holds the copy of an absent path until the watch has passed the lookup and every earlier job has finished. A single sync deletes last.
  A failing path holds the deletions only if its original has an edit count, as every target of a concat has, or during an outage.
- **Tests.** `SyncIT.keepsTheSourcesOfAConcatUntilItsTargetIsCopied` failed before. `failureOfAnotherFileDelaysNoDeletion` guards the exception.
- **Cost.** A follower deletes at least one poll of its watch later, and after running copies of large files. The lag includes that wait. Not timed.

| Option | Result |
|---|---|
| Pair the `delete` and `close` events of one command | Rejected. A single sync, and a follower's first scan, have no events of an earlier concat. |
| Let every failure hold the deletions | Rejected. One unreadable file would let the mirror grow for ever. |
| Defer replacements too | Not built. A rotated log's successor would be unmirrored behind any large or failing copy, which risks more bytes than the bug does. |
| Give a replaced copy a temporary name meanwhile | Not built. Every replaced file would enter the trash under that name, where `trash restore PATH` misses it. |

**Open.** A copy whose path another entry has taken goes to the trash at once: `keepsTheSourceOfAConcatWhosePathHasANewFile` is an expected failure.
So can that of a file which was both created and concatenated during one single sync. An exact fix needs the source to record where a concatenated ID has gone.
