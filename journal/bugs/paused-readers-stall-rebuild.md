# Paused readers stalled a rebuild

**Found by** an independent model tester. With `storage.read.buffer.size` at 4 to 16 MiB, about 100 paused readers of another file delayed a log's flush by 5 to 19 s after a member's death. It did not show with the default size.

**Cause.** The reads of a copy shared one `AttachmentBudget` with clients, whose stalled connections are closed only after 10 s.

**Fix.** An eighth of the read buffer is a second budget. Only the copy reads of nodes use it, when the first refuses them.

**Test.** `PausedReaderScenarioTest` failed without the fix.

**Cost.** Clients get seven eighths of the buffer. Not measured. Paused nodes can still hold the reserve for 10 s.
