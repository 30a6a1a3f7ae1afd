# Smaller wrong reports from the record

**Found by** a model tester. Reading the journal showed reports that can mislead, and contradictions within the manual. Nothing was run.

**Cause.** `LISTSTATUS_BATCH` had no way to name its directory, so it joined the pages of two after a rotation. The manual's last rewrite had dropped qualifications and guarantees.

**Fix.** The batch returns `directoryId` and accepts it as `fileid`. Hadoop's own `webhdfs://` client does not send it. `quarantine --export` says which blocks have no sealed replica, and so may end with discarded bytes. The manual has its qualifications and guarantees back. These were examined and left:

- A listing's lengths can be newer than its names. Storage nodes know the lengths, and a flush must not wait for the metadata service, so no instant has both. `LengthMode.SEALED` gives one.
- A restore fails every open reader once. That is an error instead of an answer, because a restore cannot know which files it has shortened.
- At level 4, `fsck` calls the dead replicas of an adopted block corrupt. That level's log has no other way to drop them, and the finalization ends it.
- A mirror's closed copy need not be complete, as its page says.
- An in-place `get -f` that SIGKILL interrupts leaves an incomplete file, and does not exit 0. Hard links rule out a rename.
- A chain stays in one rack if a member changes its rack before the stream starts. `fsck` reports it, so no answer is wrong.

**Test.** `ReplacedFileIT.listingBatchFailsForAnotherDirectory` and `QuarantineExportTest`.
