# A listing showed half of a concat, or never returned

Found by an independent model tester.

## How it showed

A listing had both the source and the target of a concat with the same bytes. In a directory with short-lived open files, it neither
returned nor timed out.

## Cause

`StatusReader` joined a length from newer metadata to an older page. If a listed file was deleted, it listed again without a bound.

## Fix

A length is valid only for an entry whose sealed length is at least that of the metadata behind it. Otherwise the page is read again, at
most four times.
In the last page, a file that was created after the call started gets its sealed length, because no flush preceded the call. Any other
unresolved file is a flagged lower bound. `getStatus` ends at `client.read.timeout`.

## The same mistake elsewhere

`findFlushedUsage` joined in the same way, and kept the listed length of a deleted file. It now reads again, or falls back to a walk. The
walk reported reserved and trash bytes as 0, and takes them from the totals now.

A review of the code found it in the gateway, which joined the status that ended its wait for a length to the older page. `LISTSTATUS` and `LISTSTATUS_BATCH`
now read the page again if that file was closed or modified meanwhile. `ReplacedFileIT.listingShowsNoHalfOfAConcat` failed without that.

## Test

`listingShowsNoHalfOfAConcat` and `listingReturnsWhileEachListedFileIsDeleted` of `StatusScenarioTest` failed without the fix.

## Cost

One more metadata call if a listed log seals a block during the listing. One new response field.
