# A closed standard input uploaded a file of the JVM

Found by an independent model tester.

## How it showed

`append` and `put -` stored the JVM's `lib/modules` and exited 0.

## Cause

The first file that the JVM opened got descriptor 0.

## Fix

`bin/chainfs` opens each closed standard descriptor in the wrong direction, so that its use fails as it would in other programs.

## The same mistake elsewhere

Standard output and standard error get the same treatment.

## Test

`ShellEnvironmentIT.closedStandardInputIsAnError` failed without the fix.

## Cost

None.

## After an independent model tester's attempt

`/dev/stdin` and `/dev/fd/3` still named other files. The launcher refuses the path of a closed descriptor.

A symbolic link to such a path still got through, and one to `/dev/stdin` exited 0. The launcher now resolves dangling links among its arguments, but not those inside an uploaded directory.
`ShellEnvironmentIT.symbolicLinkToAClosedDescriptorIsAnError` failed without that.
