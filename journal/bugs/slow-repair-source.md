# A slow source delayed repair

**Found by** an independent model tester. With one holder that sent 0.3 MB/s and one healthy holder, the repair of 160 MB took 286 s.

**Cause.** Ranges alternated between two sources until one failed. Since a read's timeout restarts with each response, a slow source never failed.

**Fix.** A repair orders a source last if its response interval is at least 100 ms and four times another's. It hedges reads as a recovery copy does, but only after 3 s.

**Test.** Both cases of `SlowRepairSourceScenarioTest` failed without the fix. The tester's case takes 9 s.

**Cost.** A hedged range is transferred twice and counts once toward `storage.repair.rate`. Not measured.
