# An export dropped flushed bytes beyond a stale seal

**Found by** an independent model tester, in [the fix of the export](export-discarded-bytes.md). No release had it. A recovery after a restore
sealed a stale replica. Once that was quarantined too, a second export replaced the complete local file with the short one.

**Cause.** `QuarantineExport` took every seal for the block's final length. The listing cannot tell which history made a seal.

**Fix.** The export never shrinks a local file, and also saves an open replica that exceeds the seal, as `unsealed-ID`. Its output names both cases.

**Also checked.** Lease recovery makes [the same choice](restore-shows-fenced-bytes.md).

**Test.** `QuarantineExportTest.bytesBeyondAStaleSealAreSaved` failed before. `blockEndsAtItsSealedLength` no longer expects an earlier export to shrink.

**Cost.** A second local file for such a block, between which the operator chooses, and two fields in the JSON output.
