# An upload below `/.chainfs-trash` was confirmed and then invisible

Found by an independent model tester.

## How it showed

`put`, `cp` and the gateway stored the file, but no listing showed it.

## Cause

Only `create` refused the reserved path.

## Fix

`PathArguments.checkNewPath` is the one check, for `create`, `createStaged`, `openResumable` and the destination of a restore.

## The same mistake elsewhere

`rename` and `createDirectories` refuse it too. Only `HadoopNamespace`, the adapter of the connector and the gateway, gives them the meaning that Hadoop's trash policy needs. `append` and `resume` create nothing.

## Test

`ShellEnvironmentIT.uploadBelowTheTrashRootIsRefused` failed without the fix.

## Cost

None. Clients of 0.3.0 can still write there.
