# The gateway reported a replaced or renamed file as absent

Found by an independent model tester, and for listings by a review of the code.

## How it showed

`OPEN` of an atomically replaced path got status 404. A listing omitted an open file that was renamed within its directory.

## Cause

The `FILE_NOT_FOUND` of a file ID passed as that of the path, at the first read or while a length was resolved.

## Fix

`FileReads` opens the path again while nothing was sent, and `Queries` lists the page again, each for up to 60 s. After the first byte, the connection is reset as before.

## The same mistake elsewhere

`GET_BLOCK_LOCATIONS` joined the blocks of one lookup with the length of another. Both now come from one open stream. [The client's part](replaced-path-is-absent.md) is separate.

## Test

Both tests of `ReplacedFileIT` failed without the fix.

## Cost

None without a concurrent change.

## Ranged reads mixed two versions

**How it showed.** fsspec read 1 MiB of a 12 MiB file, the file was overwritten, and the remaining reads returned the new bytes. Found by an independent model tester.

**Cause.** Each range is a request of its own, and `OPEN` sent no validator.

**Fix.** The `ETag` is the file ID, the ID of the last block and the length.

| Rejected | Why |
|---|---|
| The truncation count in place of the block ID | A lease recovery that discards unflushed bytes, or a restore, shortens a file without changing that count. |
| The modification time | Clients set it, and a flush does not advance it. |
| 304 for `If-Modified-Since` | It would be wrong after a second write within one second. |
| A cookie that pins a version for fsspec | A session is shared by all its open files, so a second reader would move the pin of the first. |

**Limits.** A request without a condition is identical for a reader that continues and for one that starts at that offset, so no server can fail only the first. The same holds for a `FOLLOW` with `offset` alone.
The examples `consistent_webhdfs.py` and `follow_log.py` send the version. The first tag could recur across a restore, if both histories concatenated the same last file behind different bytes of equal length, so it now includes the truncation count, which a restore changes.

**Test.** `ConditionalReadIT`, and both examples in `OutsideProgramsIT`.
