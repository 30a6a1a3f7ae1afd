# A listing's lengths were older than its names

**Found by** an independent model tester. A writer flushed its log and then renamed a marker. In 19 of 162 listings of a directory with short-lived files,
the new marker stood beside the log's length from before that flush.

**Cause.** A listing repeats if an open file disappears, and reused the lengths of its earlier attempt.

**Fix.** Each attempt queries all lengths. An earlier one is used only for a file that has changed again, so the listing still ends.
A directory's usage and a file's status also reuse lengths, but report no names to compare them with.

**Test.** `StatusScenarioTest.repeatedListingHasNoLengthFromBeforeItsNames` failed before.

**Cost.** A repeated listing queries every open file of its page again. Not timed.

**Open.** A length can be newer than the names, or older for a file that was closed, deleted or given a block during the call. Each length is still from a moment of the call.
Flushes do not reach the metadata, so one instant for all entries would need either to stop the writers, or two equal passes, which a log that flushes every 5 ms never gives.
Neither was built. `listingHasNoLengthFromAfterItsNames` is an expected failure.

**Regression.** Another independent model tester got only a lower bound for a file that gained a block during every attempt, because a length from newer metadata
was no longer kept for the next attempt. `listingHasAnExactLengthOfAFileThatGainsABlockDuringEachAttempt` failed before that was restored.
