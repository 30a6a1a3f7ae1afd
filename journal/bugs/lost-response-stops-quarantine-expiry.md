# One lost response stopped the quarantine's expiry for many minutes

- **Found by** seed 319 of `SeededRunTest`. No release had it.
- **Cause.** Since the expiry reads the retained replicas whole, `PurgeFilter` asked for a suffix of the greatest possible block length. `NodeClient` derives the call's timeout from that suffix, so a lost response for a block of 6 KB was awaited as if for the largest block. Only one expiry runs at a time.
- **Fix.** The timeout follows the total length of the queried blocks, up to the former value.
- **Failed attempt.** Shortening the suffix itself. A model reviewer saw that an unsealed replica can be longer than its sealed block, so its first bytes would go unread.
- **Test.** That seed failed without the fix.
- **Seed 339** failed in the same run, through the simulated operator. It answered a refused acceptance with a purge, which kept the replica, and repeated that for ever. It now follows the refusal's advice, `--accept-data-loss`, once the same refusal has outlasted a completed purge. Why that purge kept the replica was not traced; a purge needs three confirmed holders, and the waiting node gives no answer.
