# An export contained bytes that a seal had discarded

**Found by** an independent model tester. A chain's head died with an unacknowledged packet, and the log continued in a new block. After a restore,
the export took the head's 2,000-byte replica of a block that was sealed at 1,000, so the concatenation repeated records.

**Cause.** `QuarantineExport` chose by length alone, and the listing did not say which replicas are sealed.

**Fix.** A sealed replica decides the length. A longer one is truncated to it. Truncating an earlier export as well [lost bytes](export-stale-seal.md).

**Also checked.** Adoption needs a sealed replica of the block's length. A recovery from the quarantine may take a longer open replica, but
it ends the file there unless the block is full, so the content is still a prefix of what was written.

**Remaining.** If every sealed replica is missing from the quarantine, the export cannot know the length.

**Test.** `QuarantineExportTest` failed before.

**Cost.** One field in the listing.
