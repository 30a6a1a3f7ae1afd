# A restore revived deleted access keys and replaced parts

- **Found by** a model tester. The gateway accepted a key that was deleted after the backup. `CompleteMultipartUpload` answered 200 for an object whose part had been repeated, and so deleted, after the backup.
- **Cause.** `RestorePreparation` revoked leases and the token key, but kept everything else.
- **Fix.** It deletes all access keys and aborts all uploads, whatever the source: no source can prove that it has the last deletion. The command names the users of the keys.
- **Tests.** `RestoredObjectStateTest`. The script for the upload now creates a new key after the restore, and requires `NoSuchUpload`.
- **Cost.** S3 clients need new keys after a restore, and repeat their uploads.
