# A node of 0.4.0 erased the journal of a finalized cluster

- **Found by** a model tester, who followed the manual's way back from a finalized upgrade. All 24 closed files were lost.
- **Cause.** Level 5 added the demotion record, but raised no format version. Release 0.4.0 took the unknown type for damage and wrote an empty checkpoint, before the registration at which it checks the level.
- **Fix.**
  - At level 6, the first shard's checkpoint and every volume marker get a raised version. Each alone stops both older releases, so a missing disk does not. The finalization calls each node and waits for that; a node that misses the call follows at its next heartbeat.
  - A member raises the version of `member.properties` within a second of applying the level. Without that, a member of 0.5.0 started an election and rolled its Raft log before it exited.
  - Before the finalization, 0.5.0 must still start. Each checkpoint therefore records two volumes, a demotion without effect, and the removal of both. Release 0.4.0 stops reading at the demotion, misses the volumes, and exits. One volume would not do, because that release lets the journal's own directory replace one.
  - An unknown record in an intact batch fails the start with `UNSUPPORTED_VERSION`.
  - The manual offers no way back after the finalization.
- **Rejected.** A file that only 0.4.0 refuses: it parses no name strictly, and 0.5.0 deletes the files that only 0.4.0 reads.
- **Tests.** `ReleaseCompatibilityTest` and `MemberFormatVersionTest`. The tester's script was adapted as `old-releases-change-files-after-upgrade`: it passes through 0.5.0, starts both real releases before and after the finalization, and compares hashes of all files.
- **Cost.** 85 bytes per checkpoint. A node that has run 0.6.0 cannot return directly to 0.4.0, even at level 4.
- **Limits.** An old member still recreates `working-store`, which every start discards. The refusal of 0.4.0 proposes `storage.removed.volumes`, which defeats it. A node that last ran 0.5.0 is unprotected. One that was down during the finalization is opened by 0.5.0, which loses nothing and exits at its registration.
