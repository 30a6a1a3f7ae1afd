# Tasks on the common pool tore each other's records

Found by an independent model tester.

## How it showed

12 of 1,000 flushed records had other records inside them. With small flushes, the stack overflowed inside the client.

## Cause

`LoopCalls.await` used `CompletableFuture.get`, in which a pool worker runs its next task. That task took the stream's reentrant lock again.

## Fix

The caller waits on a latch, as it would in file I/O. A managed block was rejected, because the common pool throws once it has 256 spare
threads.

## The same mistake elsewhere

The other `join` calls of the client are on completed futures. The connectors wait only through `LoopCalls`.

## Test

`LoopCallsTest.waitingPoolWorkerRunsNoOtherTask` failed without the fix.

## Cost

The pool starts no spare thread for a blocked call, so the number of concurrent calls is its parallelism.
