# A gateway's restart reported a live log as complete

- **Found by** a model tester. A job compacted and deleted each log at its `close` event. Two gateways were restarted in turn, and it destroyed 247 of 788 flushed records.
  Another tester's follower left a rotated log whose atomic append was still running.
- **Cause.** A disconnect closes the file with a right to resume, and recorded `EVENT_CLOSE`. Only the directory follower read the flag `suspended`. An atomic append recorded nothing at its start.
- **Fix.** `FileStatus.open` includes a suspended file, at every feature level, so each consumer of a status is safe by default. From level 6:
  - A suspension and the start of an atomic append record `EVENT_APPEND`.
  - `DeferredCloses` stores the files whose `close` is outstanding. Every log entry records those that are due, and the leader proposes an empty one each second while any is stored.
    A lease recovery or a discarded append makes the event due at once.
  - Retention keeps a suspended file. Overwriting it, renaming onto it or concatenating it away gives `LEASE_HELD`, as for any other live log.
- **The same mistake elsewhere.** `FOLLOW` sent `"closed":true`, and `OPEN` a `Last-Modified`. Python closed an attempt whose answer it had lost, which announced its new log as complete. It now continues that attempt.
- **Rejected.** A field `suspended` on the event leaves every existing consumer unsafe. Refusing an append to a suspended file would delay each restart of a crashed Python writer by `lease.timeout`, and an append loses nothing.
  S3 refuses it, because its manual promises 409. A truncation stays allowed, because a mount of 0.5.0 suspends its file for `ftruncate`.
- **Tests.** `LiveLogTest`, `WatchPropertyTest`, `StreamEndpointIT.disconnectedWriterLeavesItsFileIncomplete`, and `test_gateway_restart_does_not_report_the_log_as_complete`.
- **Cost.** The log of a writer that never returns is complete `lease.timeout` later, and cannot be overwritten until then or until `recover-lease`. Each atomic append stores one more event.
  Before the finalization, a watch still gets the early `close`.
