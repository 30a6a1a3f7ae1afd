# `append` stored a fragment of a file in `/proc`

Found by an independent model tester.

## How it showed

It appended the first read, and failed with "Invalid argument".

## Cause

`FileInputStream.available` seeks to the end of a regular file, which `/proc` refuses.

## Fix

Only sources that can block are asked. A regular file is flushed at its end.

## The same mistake elsewhere

No other command calls `available` on a local file.

## Test

`ShellEnvironmentIT.appendReadsAFileWithoutASize` failed without the fix.

## Cost

None.
