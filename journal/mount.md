# The mount

## Problem

Programs outside the JVM had to implement the gateway's protocol. A mount gives them the promises from `write` and `fsync`.
The kernel's caches and its asynchronous `RELEASE` can break those promises, and a log host has hundreds of `fsync` calls pending.

All figures are from a busy host (load average 10 to 70 on 32 cores). Three storage nodes, one metadata member, the mount and its writers shared four cores and one disk.

## jnr-fuse or the kernel's protocol

The prototype on jnr-fuse 0.5.8 and libfuse 2.9.9 is commit `b05faed3`. Python processes each wrote 200 bytes and called `fdatasync`, at most every 5 ms.
The table has three alternated runs of 5 s, after one for warm-up; both JVMs were still getting faster.

| 200 processes | jnr-fuse | `/dev/fuse` |
|---|---|---|
| Flushes per second, of 40,000 offered | 2,614, 4,481, 5,418 | 13,448, 19,293, 18,467 |
| p50, ms | 64, 38, 33 | 11.0, 7.6, 7.5 |
| p99, ms | 259, 145, 100 | 42, 28, 27 |
| The mount's CPU per flush, µs | 709, 413, 361 | 81, 49, 51 |
| p50 of one process, ms | 1.04, 0.95, 2.65 | 0.80, 0.87, 1.39 |

libfuse 2 needs a thread per blocked call, and ends a thread when more than ten are idle (`fuse_loop_mt.c`). Sampling saw 1,045 to 2,294 different threads per run.

Its path-based API also answers wrongly. After another client had rotated a log, `fstat` on an open descriptor returned the inode number and size of the new file,
because one kernel inode stands for one path. With file IDs as node IDs it returns the old file's.

So the mount reads `/dev/fuse` itself, through JNA, and the client's event loop answers `fsync`. libfuse 3 only attaches the mount. Its low-level API would have needed
a callback and a C structure per operation, for no less decoding. jfuse needs Java 22. The two gains, fewer threads and fewer native transitions, were not measured separately.

## Choices

The kernel's behavior is from `fs/fuse/file.c` and `linux/fuse.h`, and `check_mount.py` tests it. None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| Caches | No timeouts for names and attributes, and direct I/O | The page cache for readers would allow shared read-only mappings. But it pads a log's last page with zeros, and a new length and that page's invalidation are two steps. `FUSE_DIRECT_IO_ALLOW_MMAP` also allows writable mappings. |
| `O_SYNC` | Read from each write's flags | Direct writes send no `FSYNC`. |
| End of a lease | `FLUSH` makes the bytes durable, and `RELEASE` closes. A second writer waits 1 s. | Closing at `FLUSH` breaks `dup` and `fork`. Deciding by the order of requests needs a single reading thread, and says nothing about another mount. |
| Modification time | Set again after the close | The close would overwrite what `cp -p` and `tar` have set. |
| Proof of an own lease | The writer ID is a hash of the boot ID, host name, path and inode of the mount point, which the mount locks. The cluster already recovers a lease only under its writer ID. | A host name and path alone also match a live predecessor after a lazy unmount. A stored ID gets copied with a machine image. |
| After a crash | The dead mount stays and answers `ENOTCONN` | With `auto_unmount`, programs would reopen their logs on the local disk, and `fsync` would succeed there. |
| Interrupts | Not supported | Any handled signal would fail an `fsync`, and a mutation could take effect after its call had returned. |

## What was wrong at first

- A reader opened the file again whenever its modification time changed. It could then have continued bytes that a recovery had discarded with those of the next writer. It now does so only after a truncation.
- `lseek` to the end returned the length from before an `O_TRUNC`. `test_end_of_file_after_truncating_open` failed with that.
- `ftruncate` confirmed the file ID, closed the file and truncated its path. A rotation in between would have destroyed the new file, so the truncation has a precondition.
- The guess that direct I/O bypasses the page cache everywhere. `sendfile` on an old descriptor returned 0 after a remote flush: the kernel splices up to its last known length and asks nobody.

## sendfile and the page cache

Since Linux 6.5, `sendfile`, `splice` and `copy_file_range` read through the page cache in spite of direct I/O. A later patch of `fuse_splice_read` ends that, but our test kernel lacks it.
Cached pages outlived a remote rewrite of equal length. And when a concurrent `stat` raised the length, a copy got the zeros that pad the last page.

| Option | Result |
|---|---|
| Refuse reads for the page cache, which lack `FUSE_READ_LOCKOWNER`, with `EINVAL` | Rejected at first, and now the default. `cp`, `shutil` and `Files.copy` fell back to `read`. Page faults send the same request, so a mapping gets `SIGBUS` and a binary `SIGSEGV`, and Java's `transferTo` falls back to a shared mapping and fails. `--allow-page-cache` answers these reads. |
| `FUSE_AUTO_INVAL_DATA` | Rejected: it needs an `fstat` and a new modification time, and sets the length before it removes the padded page |
| Remove each page 2 ms after its read, and before any reply with a length | Built as `PageCache` (commit `87f82803`), and removed: see below |
| An inode for each open | Rejected: locks and inotify belong to an inode, and an old descriptor would keep its pages |
| Keep the kernel's length too high, so that `sendfile` at the end of file asks the mount | Rejected: `lseek` to the end returns that same number whenever another call's reply overtakes its own |

A notification waits uninterruptibly for a locked page, and so for a read that a killed mount never answers. Waiting first for the reads that we know was not enough:
with four processes that reopened one file, 14 of 176 `SIGSTOP`s found such a thread. So a shell aborts the connection after a kill (`AbortWatchdog`).

### Short copies beside another reader

With `PageCache` and a second `sendfile` reader, 81 of 110 `shutil.copyfile` calls lacked flushed bytes, and 917 of 925 mappings got `SIGBUS`.
The kernel ignores a reply's length if the inode's `attr_version` has risen since the request (`fuse_change_attributes`), and each invalidation raises it. `fstat` still prints the reply, which hid this.

Repairing the length would have left three paths to wrong bytes, by the kernel's source: a paused mount keeps its pages, a short read after a truncation pads a page without lowering the length,
and a reader that is preempted between finding a page and reading the length copies the padding. Without pages there are none, and every failure is an error. So the mount refuses them.

That did not end the stale length, because an applied reply raises the version too. Beside three `fstat` loops, `lseek` to the end missed a flush in 25 of 770 calls.

| Option | Result |
|---|---|
| Give concurrent requests one answer | Rejected: a request can start between an older reply and its caller's wakeup |
| `FUSE_NOTIFY_STORE` of no bytes at the length | Failed: `fuse_write_update_attr` raises the version, but the length only after a write |
| A store of the last byte | Rejected: if it is the first of its page, the page becomes valid |
| A store of one byte from a null address, before each reply with a new length | Chosen (`KernelCache`): 0 of 672. The kernel raises the length, which also voids older replies, and then fails with `EFAULT`. It leaves an invalid, reclaimable page. A kernel that copied first would just use the reply. |

`test_copy_beside_a_sendfile_reader_has_every_flush` and `test_end_of_file_beside_stat_calls_has_every_flush` failed before. Two cases remained: the next two sections.

### The end of file after a remote truncation

`lseek` to the end returned the former length when a `stat` reply from before the truncation was applied after `lseek` had begun. That voids the reply to `lseek`, which then returns `i_size`, and no notification lowers `i_size`.
By the source, growth after the truncation has the same race: a store below `i_size` raises no version, so a delayed smaller length wins.

| Option | Result |
|---|---|
| Order the replies, or read an outdated one again | Necessary, but not enough: the caller applies a reply, and can be preempted for any time after the mount has written it |
| An error that makes the kernel retry | Rejected: `fuse_file_llseek` does not retry after `ESTALE`, and `/dev/fuse` refuses `ERESTARTSYS` |
| `FUSE_NOTIFY_INVAL_INODE` before the reply | Rejected: it voids the reply to `lseek` too, and leaves `i_size` |
| Fail the first `lseek` after each decrease | Rejected: the mount cannot see whether the race happened, so Python's `open(path, "a")` would fail after a remote rewrite |
| A `stat` of the file's path while `lseek` waits | Rejected: a rotated file has no known path |
| A `stat` of a temporary alias in the root, by a child process | Chosen (`InodeRefresher`). A thread of the mount could not exit if it were killed during that call. |

`KernelLength` gives out lengths in the order in which their reads began, and notes each decrease. The next `lseek` then waits for the child, whose `stat` sends `LOOKUP` and `GETATTR` in sequence.
Either the first is applied or another reply has voided it. Both raise the version, which voids every earlier reply, so `i_size` ends with a length that was read after `lseek` began.
If the child fails or takes 5 s, `lseek` fails with `ESTALE`. With `--allow-page-cache`, which sends no stores, remote growth takes the same path.
The timeout ends a deadlock: an unlink or rename of that file in the root holds the root's lock, which the child needs, and waits for the file's. Unlinks within 3 ms of such an `lseek` caused it 8 of 8 times, and the next `lseek` was right.

A script paused the reading mount during each truncation, beside four `stat` loops, and appended 0 to 2 bytes. Before, 26 of 600 calls were wrong. Afterwards none of 600 was wrong or failed, with or without `--allow-page-cache`.
The first `lseek` after a truncation took 6.7 ms and the next 1.0 ms (medians of 50, load average 150, Linux 7.3.0).
The tests are `endOfFileBesideDelayedStatCallsSeesARemoteTruncation`, which was the expected failure, two `test_end_of_file` cases and `KernelLengthTest`.

The child and the unmount used the mount point's path from the start, so both failed after a rename of its parent. They now resolve a descriptor of that parent (`MountPointRenameIT`).

### Copies at the last known end of file

The mount cannot fix this by any reply or notification. From the source of Debian's 6.12.124:

1. `filemap_splice_read` returns 0 if the offset is at least `i_size`, before any request. `generic_copy_file_checks` shortens `copy_file_range` in the same way.
2. `lseek` to the end returns that same `i_size` (`generic_file_llseek`), and sends nothing afterwards. So a right `lseek` leaves `i_size` at the end of file.
3. If the mount is paused then, and another machine flushes, the copy returns 0. This needs only one descriptor, so an inode for each open does not help.

`do_splice_read` bypasses the check only for DAX and for `O_DIRECT`, which the caller sets. No `FOPEN` flag but passthrough selects another path.

| Way out | Rejected because |
|---|---|
| Each flush waits until every reading mount has raised its length | It adds a round trip to each flush, and a dead reader stalls the writer |
| Passthrough to a second FUSE mount whose files have an unbounded length | It needs root and Linux 6.9, the unit has no root, and `copy_file_range` would remain. Not built. |
| Refuse to mount on an affected kernel | Every other program would stop working there, and `copy_file_range` would remain |

For `sendfile` and `splice` it is a regression of Linux 6.5 (`2cb1e08985e3`). Commit `10bd6b329652`, "fuse: fall back to copy_splice_read() on FOPEN_DIRECT_IO", fixes it. It was queued for 6.18.y in November 2026, and Debian's 6.12.124 has it.
Our test kernel, 7.3.0, does not. `copy_file_range` returned 0 there too, and its check is in the VFS of the fixed kernel as well. To another type of file system it fails with `EXDEV` first.

Each call has an expected failure, which is skipped where the kernel answers rightly. Two `test_direct_sendfile` cases take the fixed kernel's path through `O_DIRECT`, and accept no refusal.

## Replacing a killed mount

The successor unmounted its predecessor and then mounted. In between, a program that retried its `open` created and synced its log on the local disk.
So did programs after the unit had stopped, and after a mount had exited with an internal error, which also unmounted.

| Option | Result |
|---|---|
| Remove the directory's write permission | Rejected: root ignores it, and fusermount3 needs that permission just when the directory is bare |
| Mount on top, through libfuse | Rejected: libfuse and fusermount3 call `stat` on the mount point |
| A second process that keeps the connection | Rejected: it can be killed too |
| `MOVE_MOUNT_BENEATH`, then unmount the predecessor | Chosen for root. A clone of the parent's mount reaches the hidden directory for the lock. The fallback for Linux before 6.5, a mount on top, has no test. |
| A tmpfs with `nr_inodes=1` beneath the mount | Chosen for the unit. It passes fusermount3's `access(W_OK)`, and refuses every creation. The command does not add it, because it would outlast an unmount. |

An unprivileged successor without a guard has neither, and refuses to start. `MountFaultsIT` reopens a log in a loop during replacements, with and without the unit's guard.

## The modification time of an open file

A flush does not reach the metadata, so other mounts showed the time of the last close, and `find -mmin` took a busy log for an old one.
A commit per log and second would cost the leader 2,000 commits per second, and cover no other writer. So the reading mount reports when it first saw the present length: never too early, but possibly too late.

## Changes through a descriptor

`fchmod`, `futimens`, `mkdirat`, `unlinkat` and `renameat` confirmed the ID and then used the path, so a replacement by another machine between the two calls was changed instead.
The two `spare_a_concurrent_replacement` tests showed it within 30 rounds.

| Option | Result |
|---|---|
| An expected ID in each request, as truncate and the staged append had | Rejected: a field, a check and an overload for each command, and a directory operation needs its parents' IDs |
| Commands that name their target by ID | Rejected: it would also work after a remote rename, but needs a second form of each command, and gives no compare-and-swap |
| Conditions on any paths in the `CallId`, checked once before the command | Chosen. It replaced both older forms, and a change of attributes or an unlink is now one call instead of two. |

## A directory that another machine has moved

A model tester's `open` of `done/7/file` failed with `ESTALE` in 37 and 38 of 50 attempts, after another machine had moved `7` from `incoming`, while a local thread renamed a file between two other directories.
A directory has one dentry, so the kernel moves the old one. `__d_unalias` only tries `s_vfs_rename_mutex` and the old parent's lock, and the VFS retries once. The error changes nothing, and ends with the first lookup that gets both locks: beside a rename loop, 50 directories needed at most 5 repetitions each.

0.5.0 built none of these options. [0.6.0 has the first](bugs/mount-fails-valid-calls.md), with a timeout.

| Option | Rejected because |
|---|---|
| Remove the old dentry with `FUSE_NOTIFY_INVAL_ENTRY` | It locks the old parent, which the waiting caller can hold, and a dentry in use stays |
| Delay the reply until no rename runs | The kernel takes the mutex before it sends a request |
| A new node ID under each parent | It would end the error. But a working directory would keep its old `..` for good, and inotify and locks would stay on the old inode: wrong answers in place of an error. |

## Moves by copying

This section describes 0.5.0. [The trash has replaced these guesses.](bugs/mount-deletion-loses-log.md)

`shutil.move` copies and deletes after any error, and [the guard](snapshots.md#counter-examples-to-the-sketch) knew only renames that snapshots forbid. A model tester lost the bytes that a log had synced after its copy:
in 3 of 3 moves after `EDQUOT`, and in 6 of 24 after the `ESTALE` above, for which the mount gets no `RENAME`. It never sees `EXDEV`, or `ENOENT` for the destination's parent, either.

| Option | Result |
|---|---|
| Start the guard after every failed `RENAME` | Rejected: it misses the kernel's errors, and would refuse the usual cleanup of a temporary tree |
| Refuse or trash every deletion of an open file | Rejected: it changes plain `rm`, and a writer can close between the copy and the deletion |
| Start the guard when a thread, after a failed rename or lookup, opens an entry and then creates one of its type | Chosen (`CopyDetector`). A lookup of a moved directory counts as failed unless the thread's next request names that directory. |
| Whatever preceded it, trash a file that the deleting thread has opened for reading, unless it is closed and unchanged | Chosen for all other cases (`ReadVersions`). A wrong guess costs quota until the trash expires, and no error. |

Three tests of `MountMoveIT` failed before. The tester's script now loses nothing in 3 moves after `EDQUOT` and 14 after `ESTALE`. The second rule needs a trash, remembers 65,536 opens, and misses a file that was created in a tree after its copy. Neither rule sees a deletion by another thread.

## The length of a fenced writer

A writer's `lseek` answers from its own length, which `KernelLength` took for a read of the cluster and gave to overlapping `stat` calls. After a fence, a model tester got 10 instead of 20 in about 3% of them.
A local length now never answers a read, and one below the published length is read from the cluster. `KernelLengthTest` has both orders. The tester's script then got no wrong length in three runs.

## Reads after a remote truncation

A stream reads the blocks that it has located, so `pread` on an old descriptor returned the earlier content after another machine had truncated, rewritten and closed the file.

| Option | Result |
|---|---|
| A metadata call for each read | Rejected: a round trip with a read barrier for each 4 or 128 KiB |
| Invalidation by a watch | Rejected: the event can arrive after the flush has returned |
| Leases that a truncation revokes | Rejected: state on the leader, and a dead reader would block truncations |
| A check is valid for 10 ms from its start, and the leader delays a truncation's response by 11 ms | Chosen. Appends and concats within that time wait too, because a third client could flush before the truncation returns. It assumes only that clock rates differ by under 10%. |

The price is 11 ms for each truncation, and that reads now need the metadata leader. A blocking check lowered the median of six alternated `dd bs=128k` runs
from about 1,100 to 930 MB/s, so the next check now starts after 5 ms and runs beside the reads. In the last and warmest of three later series of seven, that gave 935 against 794 MB/s,
and 821 against 792 with `bs=1M`. The two colder series showed no gain, and the noise exceeds these differences.

## Against the Java client

`bench wal` and `bench wal --backend mount`, alternated. The mount's latency includes two pipe transfers between the driver and a Python process. With 200 writers, the four cores were saturated.

| Writers | Java p50, ms | Mount p50, ms | Java p99, ms | Mount p99, ms |
|---|---|---|---|---|
| 1 at 2 ms, first series | 2.30, 0.85, 3.22 | 4.05, 2.37, 4.35 | 5.6, 3.9, 15.3 | 15.2, 12.1, 9.7 |
| 1 at 2 ms, 20 minutes later | 0.83, 0.78, 0.77 | 0.98, 0.90, 0.92 | 3.0, 2.7, 3.4 | 4.3, 63.2, 3.2 |
| 50 at 5 ms | 1.60, 0.65, 0.60 | 2.98, 0.98, 1.16 | 4.6, 3.6, 4.0 | 13.0, 6.9, 10.3 |
| 200 at 5 ms | 4.6, 4.5, 4.9 | 10.6, 12.2, 11.7 | 35, 20, 15 | 77, 36, 42 |

With 200 writers, the mount used 26 to 37 µs of CPU per flush, and the Java driver with its clients 37 to 38 µs. The series differ by more than the backends do, so they need repeating on an idle host.

After the kill of one of four storage nodes under ten writers, the longest stall was 170, 74 and 72 ms in Java, and 70, 74 and 59 ms through the mount.
One process created 2,000 logs in 5.2 s, and SIGTERM closed them and unmounted in 0.46 s. `tar` extracted 141 small entries in 2.4 s, because each takes several commits in sequence.

| 400 MiB, MB/s | `bench stream` | `dd bs=1M` | `dd bs=128k` |
|---|---|---|---|
| Write | 288, 297, 324 | 227, 241, 255 | 231, 242, 259 |
| Cached read | 1,040, 1,559, 1,218 | 964, 956, 1,425 | 982, 1,214, 1,246 |

## Mount, Python and watches against their targets

From a busy host, with a load average of 60 to 105 on 32 cores. Four storage nodes, one metadata member, a gateway and the drivers shared four of those cores with other work.
Runs of 3 to 5 s alternated. The noise exceeds the targets' margins, so these figures need repeating on an idle host.

| Measurement | Result | Java client | Target |
|---|---|---|---|
| One writer, p50 in ms | 3.4, 2.1, 3.2 | 1.6, 2.4, 1.8 | 0.4 more: missed in two runs |
| 200 processes, p99 in ms | 84, 148, 65 | 42, 32, 27 | Twice: missed, on saturated cores |
| `dd bs=1M` of 200 MiB, write in MB/s | 199, 279, 240 | 178, 249, 239 | 80%: met |
| Its cached read | 647, 1,200, 900 | 974, 1,181, 826 | 1,000: missed in two runs |
| Highest latency of ten writers after a kill, ms | 74, 78, 70 | 98, 59, 44 | 10 more: missed in two runs |
| Python `LogWriter`, p50 in ms | 5.4, 2.2, 2.3 | 1.6, 2.4, 1.8 | 0.5 more: missed in two runs |
| Gateway CPU per flush, µs (`bench wal --backend gateway`, 2,000 writers at 1 s) | 497, 171, 164 | | 50: missed |
| 100 watchers, p99 behind the mutation in ms | 2.4, 1.2, 0.4 | | 20: met |
| `mkdir` p50 with them, ms | 2.5, 2.6, 1.6 | 2.4, 3.5, 1.8 without | 5% more: within the noise |
| One follower of 2,000 logs at 4,000 flushes/s, p99 behind the flush in ms | 50 (one run) | | 100: met |

With `PageCache`, `sendfile` read 257 to 595 MB/s and a private mapping 56 to 89, in six passes. Two passes before it gave 361 and 465, and 70 and 72.
On a new mount beside two builds, `sendfile` fell to 51 and 62 MB/s, probably because pages expired before their use.

A tester reported a `write` that succeeded after a failed `fsync`. Fencing by lease recovery, deletion and the trash did not reproduce it, except with zero bytes, which the kernel answers itself.
`test_write_fails_after_a_failed_fsync` checks the order.
