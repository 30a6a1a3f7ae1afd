# A denied directory hid its changes from a sync's lag and from `tail -F`

- **Found by** a model's review, and shown on real clusters. After a `chmod 700` of a mirrored directory, the lag stayed low while the mirror lacked new files. `tail -F` exited, or stayed on the rotated file without a notice.
- **Cause.** A watch omits the events below a directory that its user may not list. Only a change that could grant access was an event, and only the directory follower asked for it.
- **Fix.** From level 6, a directory that becomes private has an event too. With `report_denials`, a restricted user gets both kinds. The sync's job for that directory then fails, and holds the lag until it succeeds.
  `tail -F` prints a notice, outlasts the denial, and looks the path up again.
- **Rejected.** Sending the new events to every watch with `report_permissions`: directory followers would list again and report gaps, those of 0.5.0 too.
- **Tests.** `SyncFaultsIT.lagCoversADirectoryThatTheUserMayNoLongerList` and `DeniedTailIT` failed before.
- **Cost.** A sync without an admin certificate compares a private directory's tree after each change of its mode or owner. `WatchEvent.Type` has a new constant.
