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
