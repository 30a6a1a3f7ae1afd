# The gateway hung below its documented limits

Found by independent model testers.

## How it showed

| Load | Effect |
|---|---|
| 40 followers of a file with 4,000 blocks, at `-Xmx64m` | Full heap |
| Four block location queries for 12,288 blocks, at `-Xmx64m` | Full heap |
| 120 content summaries of 2,000 open files, at `-Xmx128m` | Full heap |
| 32 clients that pause in a listing | No other listing was answered. |

## Cause

A reader cached 4,096 block locations. Block queries built their whole response. Summaries had no concurrency limit of their own.
A listing held one of a few threads while it waited for its socket.

## Fix

A reader caches 80 blocks until its first positioned read. `PagedResponse` sends listings and block locations a page at a time, holds no thread
while it waits, and charges large pages to an eighth of the heap. Summaries have their own threads, one per 16 MiB.

Rejected: dropping the page of a slow client and listing again. A directory of one page would no longer be a snapshot.

## The same mistake elsewhere

Downloads and checksums use the same cache, and `LISTSTATUS_BATCH` the same sender. The other responses are small.

## Test

`ReadCursorTest.sequentialReaderRetainsNoEarlierPageOfBlocks`, and `pausedListingsBlockNoOtherListing`, `contentSummariesOfManyOpenFilesStayWithinMemory` and
`locationsOfManyBlocksStayWithinMemory` of `GatewayLimitsIT`, failed without the fix.

## Cost

A stream that only seeks in a file of over 80 blocks makes more metadata calls. A listing of over 32 KiB gets `OVERLOADED` while the budget is used up.
