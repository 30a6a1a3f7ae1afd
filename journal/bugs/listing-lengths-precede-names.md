# A listing's lengths were older than its names

**Found by** an independent model tester. A writer flushed its log and then renamed a marker. In 19 of 162 listings of a directory with short-lived files,
the new marker stood beside the log's length from before that flush.

**Cause.** A listing repeats if an open file disappears, and reused the lengths of its earlier attempt.

**Fix.** Each attempt queries all lengths. An earlier one is used only for a file that has changed again, so the listing still ends.
A directory's usage and a file's status also reuse lengths, but report no names to compare them with.

**Test.** `StatusScenarioTest.repeatedListingHasNoLengthFromBeforeItsNames` failed before.

**Cost.** A repeated listing queries every open file of its page again. Not timed.

**Regression.** Another independent model tester got only a lower bound for a file that gained a block during every attempt, because a length from newer metadata
was no longer kept for the next attempt. `listingHasAnExactLengthOfAFileThatGainsABlockDuringEachAttempt` failed before that was restored.

## A page now carries its open blocks

- **Cause** of the remaining case: a length from an earlier attempt was reused for a file that had been closed, deleted or given a block, because a later metadata read could include a concat.
- **Fix.** The page has each file's open blocks, and the client follows only those and their continuations. No attempt reuses a length. A deleted or truncated file causes a new listing, and after four a flagged lower bound.
  A listing of healthy logs needs no metadata call per file any more. Under a leader of 0.4.0, or beyond 4 MiB per page, the client locates the blocks by file ID, and lists again if the file has gained a sealed block.
- **Limit.** A length can be newer than the names. Two logs on different nodes give the same answers whichever flushed first, so one instant for all entries needs blocked writers or two equal passes,
  which a log that flushes every 5 ms never gives. `LengthMode.SEALED` is one instant.
- **Test.** `StatusScenarioTest.listingHasNoLengthFromBeforeItsNames` replaces the expected failure that demanded one instant.
