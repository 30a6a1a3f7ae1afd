# A backup could supersede itself

**Found by** a review of the code, after `MetadataServerTest.raftPortRequiresANodeCertificate` failed once at a load average above 100:
its only download ended with "has expired or was superseded by another backup".

**Cause.** The likely one, from reading: the client repeats `CreateBackup` if a ping fails, and each attempt deleted the previous checkpoint.
An abandoned attempt that ran last thus removed the backup that the client was reading.

**Fix.** The request has an ID, and its repetition returns the existing backup. The backup's own ID stays random, so that chunks of two members cannot mix.

**Test.** `GroupOperationsTest.repeatedRequestDoesNotSupersedeItsOwnBackup` failed before.

**Cost.** One protocol field, which older servers ignore.
