# A lease expiry deleted a file because of its name

**Found by** a review of the code, and confirmed by an independent model tester.

**Symptom.** An ordinary open file named `.chainfs-<UUID>.partial` vanished with its flushed bytes when its writer died.

**Cause.** `LeaseMonitor.expireLease` took it for an abandoned upload at every feature level. Only uploads below level 3 use that name.

**Fix.** The deletion applies only below level 3, where the name is reserved. No other code deletes by that name.

**Test.** `LeaseTest.expiryKeepsAFileWithATemporaryNameOnceUploadsAreStaged`.

**Cost.** An uploader that starts at level 2 and dies after the finalization leaves its temporary file.
