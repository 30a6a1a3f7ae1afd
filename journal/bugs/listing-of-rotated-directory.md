# A listing of a rotated directory was incomplete

**Found by** an independent model tester. `LISTSTATUS` answered 200 with 4,000 of 6,000 entries after the directory was renamed and created again.

**Cause.** Each page was requested by path, and only the command line compared the directory's file ID between pages.

**Fix.** A page carries that ID, and `ChainFsClient.listNextPage` fails if it has changed. The Java client, the gateway, Hadoop, Flink, the usage walk and the command line all use it.
A leader of 0.3.0 sends no ID, so nothing is compared. `LISTSTATUS_BATCH` has no state between requests and cannot compare it either.
That breaks no promise: each request is one operation, and its answer is a state that existed during it. The protocol's only cursor is the last name,
so a gateway cannot tell a continuation from a new request, for which the new directory is the only correct answer.

**The same mistake elsewhere.** Hadoop's glob kept the matches that it had found before a directory or an ancestor left its path. It now discards them, which is the result for the moment after that rename.

**Tests.** `ReplacedFileIT.listingOfARotatedDirectoryIsWholeOrFails` and `RotatedDirectoryIT` failed without the fix.

**Cost.** A glob makes one more call for each directory whose subdirectories it searches; not timed.
