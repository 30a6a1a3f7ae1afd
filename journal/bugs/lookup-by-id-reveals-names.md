# A lookup by file ID revealed names in unlistable directories

Found by an independent model tester.

## How it showed

`FOLLOW` with `fileid=1`, `2` and so on printed the paths below a directory with mode 0711.

## Cause

`NamespaceReader.findBlocks` put the full path into its response and errors, and file IDs are sequential.

## Fix

From the first directory that the caller may not list, each name is replaced by its file ID.

## The same mistake elsewhere

`findBlocks` is the only request that takes a file ID without a lease.

## Test

`PermissionsTest.lookupByFileIdRevealsNoNameInAnUnlistableDirectory` failed without the fix.

## Cost

A reader's later errors can name such a file by its ID.
