# A Hadoop stream's `close` succeeded without its bytes

Found by an independent model tester.

## How it showed

The writer's only `close` returned with 100,000 of 150,000 bytes stored, after other code had closed the `FileSystem`. A `close` that was
repeated after an interrupt also returned at once.

## Cause

One flag meant both that a close had started and that its caller knew the outcome.

## Fix

`close` waits and reports until one of its own calls has returned success or a failure other than an interrupt. The stream stays registered
with its file system until then.

## The same mistake elsewhere

The Java and Flink streams return the same outcome to every call.

## Test

`streamReportsTheFailureThatItsFileSystemsCloseSawFirst` and `closeThatIsRepeatedAfterAnInterruptIsDurable` of `ChainFileSystemIT` failed
without the fix.

## Cost

None.
