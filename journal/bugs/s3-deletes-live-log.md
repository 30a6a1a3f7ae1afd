# S3 permanently deleted live logs

- **Found by** two model testers. `aws s3 mv` of a log lost 800 to 2,000 flushed bytes, and `rclone delete --min-age` deleted a log that was being flushed. Both exited 0.
- **Cause.** A move is a copy and a deletion. The deletion fenced the writer and skipped the trash, and `Last-Modified` was the time of the log's creation.
- **Fix.** From level 6, deleting a file with a lease, an atomic append or a suspended writer gives 409. A writer can also close between the copy and the deletion, so the refusal alone is not enough:
  a deleted or replaced file goes to the trash unless it still has the ETag of its upload. The gateway reports a file with a writer as modified now.
- **Tests.** `LiveLogTest.nothingReplacesALiveLog`, `ObjectSafetyTest.onlyAnUnchangedUploadSkipsTheTrash` and `S3ObjectIT.liveLogIsRecentAndIsNotDeleted`.
  `ObjectTest.deletionKeepsDirectoriesWithOwnSettings` deleted an open file, and now deletes a closed one.
- **Cost.** Such files hold their quota until they are purged. With `trash.retention=0`, a log that closes between the two steps can still lose its last bytes.
