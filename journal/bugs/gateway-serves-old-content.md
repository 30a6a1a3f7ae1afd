# Gateways' clients got old content or a false success

Model testers found the headers, the ETag and the three cases of Python's exit. The others come from a model's review of the journal and the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `rclone sync` skipped a rewritten file. | `countEdit` kept `x-amz-meta-mtime`. | From level 6, an edit drops the user metadata, and at length 0 all headers. S3's own append keeps them, as Amazon's does. | `ObjectSafetyTest.newContentHasNoStaleHeaders` |
| A `touch` or a refused write on a mount dropped an object's ETag and checksum. | Opening a writer counted as a change. | From level 6, the writer's first commit drops them. | `ObjectSafetyTest.writerDropsTheDigestOnlyWithItsFirstBytes` |
| `If-Modified-Since` gave 304 after an older file was renamed onto the key. | A rename keeps the modification time. | From level 6, an inode has the time of its last move. `Last-Modified` is the latest one along the path. | `S3ObjectIT.lastModifiedCoversMovesAndHasAValidYear` |
| `FOLLOW` with only an offset continued in another file. | The path selected the file. | It needs `fileid`, and after any truncation `truncationcount`. | `StreamEndpointIT.offsetNeedsTheVersionOfItsFile` |
| `fsspec.mv` onto a file did nothing. | fsspec ignores the result `false`. | The user agent `python-requests` gets the error. | `WebHdfsIT.refusedRenameIsAnErrorForPythonClients` |
| Hadoop's `webhdfs://` reader mixed two versions. | Each seek is a new request. | See below. | `WebHdfsClientIT` |
| A forked `multiprocessing` worker lost its unflushed bytes, and exited 0. | It runs no `atexit` handler. | A finalizer starts a thread that closes the writers after the worker's other threads have ended. | `test_closes_at_the_exit_of_a_forked_worker` |
| An asyncio writer lost its unflushed bytes at the end of `asyncio.run`. | That cancels the writer's task. | The canceled task resumes and closes its file. | `test_asyncio_writer_is_closed_with_its_event_loop` |
| At the interpreter's exit, `follow` ended normally in a daemon thread, which then deleted the live log. | `weakref.finalize` also runs at exit, and closed the stream. | It no longer does, and any other cancellation is an error. | `test_does_not_end_at_the_exit_of_the_interpreter` |

A model tester broke two first fixes. `cp -p` set `Last-Modified` back, so that now includes the change time. A writer from a fork hook preceded the worker's finalizers, which the worker now registers at its start.

## Ranged reads

Hadoop's `ReadRunner` reuses a redirect's URL after a seek, so the gateway redirects it to one with the file ID and truncation count. That costs one request for each open.
An error status for another version does not work: in the bytecode of 3.5.0, `read` catches it and silently repeats the original URL. So the gateway sends status 200 and aborts the body.

fsspec 2026.9.0 sends the original URL for every range. That request is the same for a reader that continues and for a new one on the same session, so no server can fail only the first.
`ConditionalReadIT.rangesWithoutAConditionStayInOneVersion` is an expected failure.
