# A mount gave a false end of file, or old pages

**Found by** model testers.

**Effect.** `copy_file_range`, `sendfile`, io_uring and AIO returned 0 for as long as nobody called `stat` after another machine's flush. With `--allow-page-cache`, `sendfile` returned the content from before a rewrite, even after `fstat`.

**Cause.** These calls stop at the kernel's length, and use its pages, without a request. The mount updated the length only in replies, and never removed a page.

**Fix.** `LengthFollower` polls the files that are open for reading, and raises the length. With the page cache, a read of a page is refused while the file has a writer, and the pages are removed before
the kernel learns of another length or truncation count. The first refusal waits 1 s, because a lease ends after `close` has returned, and `cp program mount && mount/program` must work.

**Rejected.** A watch would send each mount every event below its root, and no flush. Following each file at its storage nodes slows down to 3.2 s for an idle file.

**Remaining.** The error lasts until the next poll: 250 ms for up to 100 open files, and proportionally longer for more. No mount can end it. Both expected failures now stop the reading mount with `SIGSTOP` before the flush, and the call
returns 0 without waiting, so only a writer that waits for every reading mount could be exact ([the journal](../mount.md#copies-at-the-last-known-end-of-file)). Cached pages are old for equally long.
A reader that has found the last page before its removal, and reads the length after its increase, can still copy the padding.

**Tests.** `test_kernel_copy_sees_a_flush_without_stat`, `test_cached_pages_end_with_their_content` and `test_file_with_a_writer_gets_no_cached_page`.

**Cost.** Up to 400 status calls per second and mount, and one for each read of pages.
