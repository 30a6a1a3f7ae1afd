# A signal to `get` left partial and world-readable files

Found by an independent model tester.

## How it showed

In 16 of 16 rounds, SIGTERM left `.partial` files, or the content of 0600 files with mode 0644.

## Cause

The transfer opened its temporary file by name, which created it again with the default mode after the shutdown hook had deleted it.

## Fix

`PartialFile` creates and opens the file in one call. Creation, publication and the hook exclude each other, and nothing runs after the
hook. A new file now gets its exact mode, also 0400.

## The same mistake elsewhere

An overwrite in place truncated its target first. It now appends the new tail before it touches the old bytes, so that a full disk can be
undone, and the hook waits for its end. Only SIGKILL, a power loss or a write error can still interrupt it, since hard links rule out a
rename.

## Test

`ShellEnvironmentIT.signaledGetLeavesOnlyCompleteFilesWithTheirModes` failed without the fix. `LocalFilesTest` covers the order
deterministically.

## Cost

A signal waits for a running overwrite in place.
