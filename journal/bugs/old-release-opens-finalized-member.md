# 0.5.0 opened a member's directory just after the finalization

**Found by** a model tester. For a second after `admin upgrade --finalize`, 0.5.0 opened a member's directory, and changed its log before it exited.

**Cause.** A member compared its applied level with its format version only once per second, and not when it stopped. The command did not wait for the followers.

**Fix.** The member raises the format version on the service's loop, before its applied index passes the entry. The finalization returns once all voters have applied it, or after 10 s.
Raising it when the entry is appended would end the rollback although the entry may never commit.

Two threads now replace files in the directory's root, so `DurableFiles.replaceFile` names its temporary file after the target.

**Test.** `FinalizedDirectoryTest`; its first case failed without the fix.

**Cost.** Each member's loop waits once for two syncs.

**Limits.** A member that stops during the command, or lags by more than 10 s, does not know the level yet. One that learns it from a snapshot still needs up to a second.
