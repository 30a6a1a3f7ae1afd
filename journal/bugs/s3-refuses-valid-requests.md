# Valid S3 requests failed, and space was not freed

Found by four model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `aws s3 cp` of a growing log above 8 MiB failed. | Each flush changes the ETag that its ranges send. | The ETag names a length, so a ranged read serves that prefix. | `S3ObjectIT.rangesOfAGrowingLogKeepTheirVersion` |
| pyarrow never finished a copy of over 3 s. | The response started after the copy, and each timeout canceled it. | `SlowResponse` sends the status after 1 s, and then whitespace. | `S3ObjectIT.slowCopySendsItsStatusBeforeItFinishes` |
| One time beyond the year 9999 broke a listing. | Clients parse four digits. | Times are clamped. | `S3ObjectIT.lastModifiedCoversMovesAndHasAValidYear` |
| A put right after a mount's `close` got 409. | The kernel reports the last close later. | A change retries `LEASE_HELD` for about 1 s, so a real 409 takes that long. | `S3CallTest` |
| A deleted bucket's uploads held their quota for 7 days. | Only their age ended them. | From level 6, the expiry also ends uploads without a bucket. | `ObjectSafetyTest.uploadEndsWithItsBucket` |
| `aws s3 cp` of a snapshot's file of 8 MiB got 403. | It first asks for the tags, whose lookup refused snapshots. | That lookup reads them. | `S3ObjectIT.fileOfASnapshotHasAnEmptyTagSet` |

## A download in ranges failed after the next append

The ETag has the edit count, because a lease recovery may discard bytes that a reader saw. From level 6, an append stores the version that it extends in `Inode.oldest_prefix`, unless one is stored, and a recovery clears that.
So the gateway knows which earlier ETags are still prefixes. `S3ObjectIT.rangesOfALogKeepTheirVersionAcrossAppends` and `rangesOfALogKeepTheirVersionAcrossWriters` failed before; `ConditionsTest` and `ObjectSafetyTest.oldestPrefixEndsAtTheLastLeaseRecovery` cover the refusals.

| Rejected | Because |
|---|---|
| An ETag without the edit count for a closed file | It would change at every close, and downloads of open files would still fail. |
| Storing only the last recovery | Recoveries from before the finalization would be unknown. |

The field costs about 8 bytes per appended file. A download still gets 412 if a later writer than that of its ETag is recovered meanwhile, because the inode keeps no list of recoveries.

A snapshot retains the blocks of an older file that was moved into its tree after it, and then deleted. Nothing records when a block arrived in a tree: directories move without touching their files,
and a concat moves blocks between files. A wrong answer would free a snapshot's data, so this needs its own design. [Arrival epochs](snapshot-retains-foreign-blocks.md) have since fixed it.
