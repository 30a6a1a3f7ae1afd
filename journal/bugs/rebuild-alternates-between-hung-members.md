# A rebuild alternated between two hung members

**Found by** an independent model tester. With 120 MB in the open block, two members' disks hung a second apart. The write failed after 300 s, although four nodes were healthy.

**Cause.** A survivor may take 100 ns per byte to sync its prefix, 12 s here, but a suspect expired after 10 s. The first hung holder rejoined when the second was blamed.

**Fix.** A writer renews the suspicion of its stalled members until a pipeline commits. The order of the suspects stays, so the leader's last resort still rotates.

**Test.** `HungSurvivorsScenarioTest` failed without the fix.

**Cost.** None measured. The flush still waits about 15 s for the second member's timeout. Clients of 0.3.0 keep the bug.
