# A new client's fields made the members of a mixed group diverge

- **Found by** a model tester, in a rolling upgrade whose leader still ran 0.5.0. After a connector of 0.6.0 had deleted an open file, the digests differed, and a log below a quota lost 200,000 flushed bytes.
- **Cause.** The old leader copies a request into the log with its unknown fields. It deleted the file permanently, while new members read `trash_if_written` and used the trash. Only a new *leader* checked the level.
- **The same mistake elsewhere.** `refuse_if_written`, an object change's `use_trash` and `access_limit`, and the permission check of `origin_id`.
- **Fix.** Below level 6, every member clears those fields before it applies a command (`FeatureLevel.omitLaterFields`). A new field of a request that enters the log needs a line there.
- **Test.** `LaterFieldsTest`.
- **Limit.** Under a leader of 0.5.0, such a deletion is permanent, as it was in that release.

## The old leader confirmed a private ACL

The same tester got status 200 and mode 0644 for `PutObject` with the ACL `private`, because only a new leader refused `access_limit`. The gateway now checks the level itself, also for copies of private files.
This has no test in CI, which cannot run a leader of 0.5.0.

Both of the tester's scripts exit 0, in one run each.
