# Ctrl-C on a pipeline replaced a file with its truncated input

Found by an independent model tester.

## How it showed

`producer | chainfs put -f - PATH` published an empty file in 7 of 58 interrupts.

## Cause

The producer's death is an EOF. The JVM needs three thread switches before its shutdown hook runs, so `publish` could win.

## Fix

While it reads a pipe, `put` keeps a child process without signal handlers in its process group, and publishes only if that child
then echoes a byte. The kernel marks the child in the same call that signals the producer.

Rejected: a delay before `publish`, which only narrows the race; and the default signal action, which would leave the path reserved until
the lease expires.

## The same mistake elsewhere

Named pipes take the same path. `append` promises only a prefix. A producer that fails by itself cannot be told from one that has finished.

## Test

`ShellEnvironmentIT.endOfAnInterruptedPipeReplacesNothing` failed without the fix.

## Cost

One `cat` process per `put` command.

## After an independent model tester's attempt

The first version started the child in the JVM. Bash then lost a SIGINT during the launcher in 3 of 152 tries, and a child of Java 17
inherits a blocked SIGQUIT. A trap did not help. Nor did a second probe for which the launcher waited: 4 of 2,500 signals were still lost.
The launcher now starts the only probe before its first command, and the JVM checks it.
With a stub for the JVM, none of 3,400 early signals was lost. In a further run, one signal left bash itself spinning, before any upload.

## A producer that failed by itself destroyed the old file

- **Showed** in `(printf comp; exit 1) | chainfs put -f - /dump`, run by an independent model tester.
- **Cause.** A pipe carries no exit status, so no check in `put` can help.
- **Fix.** `put -f`, `cp -f` and `mv -f` move the replaced entry to the trash in the log entry that replaces it. The request has `trash_replaced` *instead of* `overwrite`,
  so a leader of 0.4.0 and a state at level 4, which ignore the field, refuse to replace. The command then names the finalization and `--skip-trash`. For an upload that happens before any input is read.
- **Rejected** for level 4: a deletion to the trash followed by a creation, which leaves the path absent and loses its mode; and a warning, which loses the file.
  New RPC methods would also have been refused by old leaders, but need a fallback for an absent destination.
- **Cost.** The replaced file keeps its quota, so the upload gets no credit for it. With a credit, repeated replacements would grow the trash beyond any quota.
- **Tests.** `NamespaceCommandsIT.replacedFileGoesToTheTrashUnlessSkipped`, `StagedFileTest.replacedFileInTheTrashGivesNoCredit` and `trashRequestReplacesNothingAtLevel4`, `TrashTest.renameKeepsTheReplacedFileAndItsQuota`.
