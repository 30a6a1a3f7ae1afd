# Hadoop's output streams threw the Java client's exceptions

- **Found by** an independent model tester. An exceeded quota was not a `ClusterStorageCapacityExceededException` in a write, as it is in `create`.
- **Cause.** `HadoopOutputStream` did not use `HadoopErrors`.
- **Fix.** `write`, `hflush`, `hsync` and `close` translate their errors.
- **Test.** `ChainFileSystemIT.outputStreamThrowsTheQuotaExceptionOfHadoop` failed without the fix.
- **Cost.** A caller that needs the Java client's exception finds it in `getCause`.
