# `hadoop fs -ls` ended with "Fatal internal error"

- **Found by** an independent model tester. The storage nodes of one open file were down, and the listing of its directory failed.
- **Cause.** `FileStatus.getLen` declares no `IOException`, and Hadoop's shell treats the `UncheckedIOException` as an internal error.
- **Fix.** If a shell command is on the stack, `UnknownLengthStatus` throws the `IOException` undeclared. The shell makes the same calls as any program
  and has no extension point, so only the stack identifies it.
- **Rejected without being built.** Returning a lower bound is a wrong answer. Failing `listStatus` would fail every program that needs only names.
  An undeclared exception for all callers would break those that catch the `UncheckedIOException` that 0.3.0 documents.
- **Test.** `UnknownLengthIT.shellReportsAnUnknownLengthAsAnOrdinaryError` failed without the fix.
- **Cost.** One stack walk per failure. The shell still prints none of that directory's entries, because it first sizes the length column; `-ls -C` needs no length.
