# The promises in each interface

## Problem

With the three nodes of a flushed open file killed, Spark's `textFile` counted 0 lines without an error. The client's listing marks
such a length as a lower bound, and the Hadoop connector dropped the mark. The same loss of the mark was in Flink's listing, in
WebHDFS listings (no standard client reads our extra field), in Hadoop's content summary, and in `find --min-size` and `--max-size`,
which omitted the file silently. WebHDFS's content summary was short even on a healthy cluster, because it counted only sealed blocks.

A second source of lower bounds needed no fault: a user who may list a directory but not read an open file in it.

## Options for a status that cannot say "unknown"

| Option | Result |
|---|---|
| Fail the listing | One unavailable log would hide its directory from `rm`, `mv` and HBase's log splitting, which need only names. Chosen for WebHDFS alone, where the entry is JSON and has no code. |
| Report -1, or `null` in JSON | Hadoop's `FileInputFormat` makes no split of a negative length, and JavaScript adds `null` as 0. Silent again. |
| `getLen` always throws | The listing gives up after 500 ms, so a restart of the nodes would fail jobs that need not fail. |
| `getLen` asks again for `client.read.timeout`, then throws | Chosen for Hadoop and Flink. |

The Hadoop status keeps -1 in its inherited field and its client in a transient one, so a copy made by any serializer throws
instead of showing a number. It is a `LocatedFileStatus`, because that class's copy constructor would call `getLen` inside the listing.
`hadoop fs -ls` prints lengths, and therefore fails for such a directory.

Throwing for unreadable files would have broken `hadoop fs -ls` on every directory with another user's 0600 log. POSIX needs no read
permission for a length either. So `LocateBlocks` has `length_only`, whose tokens permit only the length query. Storage nodes of 0.2.0 refuse
them, so the leader issues them from feature level 3; below it, the interfaces above fail with `PERMISSION_DENIED`.

## Matrix

From reading each call. "Native" means that the call is one call of the Java client with nothing cached, so the simulator's and the
history checker's results apply to it. Entries in bold were wrong and are fixed.

| | Java | Hadoop | Flink | Command line |
|---|---|---|---|---|
| P1 | `flush`, `flushAsync`, `close` | `hflush`, `hsync` and `close` are native. `flush` promises nothing, as in HDFS. `FileSystem.close` closes the streams and throws their first error. | `flush`, `sync`, `persist` and `close` are native. `persist` reads the length before it flushes. | `put`, `cp` and `append` exit 0 only after `close`. |
| P2, reads | `open` resolves the length or fails | Native; vectored reads check against that length | Native | `cat`, `get`, `cp`, `tail` and `checksum` open each file and copy to EOF. Listed lengths only order the queue and size the progress bar. |
| P2, lengths | `lengthIsLowerBound`. **`getUsage` had no form with open blocks.** | `getFileStatus`, `getFileBlockLocations` and `getFileChecksum` fail. **Listings, globs, located listings, `FileContext`, copies and serialized statuses, content summaries.** | `getFileStatus` and `getFileBlockLocations` fail. **`listStatus`.** | `stat` fails; `ls` and `du` print `>=`. **`find`.** |
| P3 | `LEASE_HELD`; `recoverLease` fences | `create` with overwrite, `append` and an overwriting `rename` refuse a leased file. `recoverLease` is true only when closed. | A restore recovers the lease, truncates, appends, and checks the length again | `append` never recovers another writer's lease |
| P4 | A failed `write` aborts the stream | Native | Native | `append` copies its sources in order; `put` and `cp` publish only complete files |
| P5, P6 | Below the interfaces. None has a replication factor, a cache or a replica choice of its own. | `setReplication` is true only for 3 | | |
| P7 | Each call is one log entry. A listing is atomic per page. | **`rename` into a directory is two calls, and returned false if the directory vanished between them.** It now starts again. `create` with `CREATE` and `APPEND` can lose a race and fail without an effect. | Native. A commit is one rename that replaces nothing. | `mv`, `rm` and `mkdir` are one call per argument |

`UnknownLengthIT`, `FlinkFileSystemIT`, `NamespaceCommandsIT` and `AuthorizationIT` have the cases, which failed before the change.
The race in `rename` has no test.
