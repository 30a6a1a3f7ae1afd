# Two concurrent `mkdir` commands both succeeded

Found by an independent model tester.

## How it showed

380 successes for 200 directories, so `mkdir` was no lock.

## Cause

The command checked for absence, and then called the idempotent `createDirectories`.

## Fix

`CreateDirectoriesRequest.exclusive` moves both checks into the state machine, from feature level 4.

## The same mistake elsewhere

`FileContext.mkdir` without parents could create a deleted parent again, and uses the flag too.

## Test

`FileCommandsIT.concurrentMkdirsCreateEachDirectoryOnce` failed without the fix.

## Cost

One new field, and the method `ChainFsClient.createDirectory`. The race remains until finalization.
