# `cp` and `chmod -R` skipped most of a renamed tree and exited 0

Found by an independent model tester.

## How it showed

After a concurrent `mv` of the source, `cp` had copied 2 of 600 files without a message.

## Cause

`RemotePath.visitEntries` took every missing path for one deleted entry, also when its directory had moved.

## Fix

`get`, `cp`, `chmod` and `chown` report each entry that disappears, as coreutils does. The commands that only report skip an entry only
while its directory still exists.

## The same mistake elsewhere

`UsageWalk` had the same handler, and compares the directory's file ID now.

## Test

`walkOfACopyReportsADirectoryThatIsRenamed` and `walkFailsIfItsRootIsRenamed` of `FileCommandsIT` fail with the fix reverted.

## Cost

A copy of a tree from which entries are deleted meanwhile exits 1.

## After an independent model tester's attempt

A directory that was renamed and created again passed the check for existence. The walk compares file IDs now, also between pages, which
costs one more call per directory.
