# A recursive delete removed another user's protected files

Found by an independent model tester.

## How it showed

The deleting user's own job created files in a tree of over 1,000 entries, and the last entries of a directory were not checked.

## Cause

`SubtreeWalk` kept each directory's inode between pages, and `Namespace.listChildren` ends at that inode's child count.

## Fix

The cursor keeps the file ID, and each page reads the inode again.

## The same mistake elsewhere

`RetentionScan` uses the same walk. `Reclaimer` keeps an inode too, but of an unlinked directory, which cannot grow. The other callers of
`listChildren` read the inode in the same step.

## Test

`PermissionsTest.subtreeCheckReachesTheLastEntryOfADirectoryThatGrows` failed without the fix.

## Cost

Two more key lookups per directory and page.
