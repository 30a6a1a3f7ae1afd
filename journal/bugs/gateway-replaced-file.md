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
