# A rewrite of many files hid a hung disk

- **Found by** an independent model tester. A sole data disk hung while 200 small logs were rewritten. The node reported it after 491 s instead of 30 s.
- **Cause.** The reported time was the task's age divided by its number of operations, which suits a latency but not a hang.
- **Fix.** A task records when it last finished a file. The volume reports that time undivided once it exceeds 30 s.
- **Test.** `VolumeFaultTest.hungRewriteOfManyFilesIsReportedAfterThirtySeconds` failed without the fix.
- **Cost.** One clock read and one lock per file write, not timed.
