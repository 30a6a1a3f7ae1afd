# A mount confirmed bytes that it had not stored

**Found by** a model tester.

| Effect | Cause | Fix | Test in `MountDurabilityIT` |
|---|---|---|---|
| Under an exhausted quota, `echo record >> log && sync log` exited 0 | Only `close` failed, which shells ignore, and the error ended with its writer | `WriteErrors` keeps it until an `fsync` reports it, also across `FORGET`. A first write that exceeds the block of its lease waits for its flush. | `nextFsyncReportsTheBytesThatAClosedDescriptorHasLost`, `writeFailsIfTheQuotaIsExhausted` |
| SIGTERM left busy logs open, without up to a second of accepted bytes | A write during the close failed, and every failure aborted the stream | Such a write fails alone, or is short | `terminationDuringWritesStoresEveryAcceptedByte` |
| A fenced writer's `write`, `fsync`, `ftruncate` and `lseek` succeeded | A stream without bytes has no chain that could tell it | Such calls renew the lease first. A silent leader fails none of them. | `fencedWriterWithoutBytesFailsItsNextCall` |
| `stat` gave a fenced writer's length | The greater length won whenever the file had any lease | The lease is confirmed first, and the stream's own errors count | `fencedWriterHidesNoLength` |

**Rejected.** Flushing every first write would also notice a fence, but a flush makes the client treat a bulk stream as a log.

**`syncfs` cannot be fixed.** It returns while the mount's process is stopped by `SIGSTOP`, so the kernel waits for no request (Linux 6.18.44; the expected failure `syncfsWaitsForTheMount`).
Patches for later kernels add the flag `FUSE_HAS_SYNCFS` for privileged mounts. Our Linux 7.3.0 does not offer it in `INIT`, so it could not be tested, and is not used.
A flush in the `OPENDIR` that `sync -f` happens to send would pass the tester's script and leave the system call wrong, so it was not built. The write-back interval fell from 1 s to 100 ms instead.

**Cost.** A log without `fsync` is flushed up to ten times per second instead of once. One more metadata call precedes the first buffered write after an open, and a `stat` of a file with unflushed bytes.
The mount's fixes together could not be told from the noise of a busy host (load average about 60, one shared disk, all processes on four cores). Three alternated runs, in ms:

| | 0.5.0 | With the fixes |
|---|---|---|
| Create, write 100 bytes and close | 45, 79, 20 | 78, 59, 17 |
| `unlink` | 6.9, 26.2, 6.5 | 24.7, 15.8, 5.1 |
| Write 200 bytes and `fdatasync` | 3.0, 15.6, 3.2 | 9.2, 9.6, 1.7 |
| Write 100 MiB | 958, 1,534, 730 | 1,048, 880, 841 |
