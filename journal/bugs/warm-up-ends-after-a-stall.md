# A stall ended the metadata warm-up

**Found by** an independent model tester, who saw the warning "no member confirms ackedLength=1" once.

**Cause.** The warm-up runs the real leader, whose probes of a chain's members time out after 500 ms and whose length queries do after 3 s. A stall of the process made it refuse a continuation, which ended the warm-up. No data is involved.

**Fix.** The warm-up's writer recovers its file and tries again with a new one, up to eight attempts in all.

**Test.** All three cases of `WarmUpWriterTest.roundOutlastsSevenRefusals`, which has a scripted leader, fail without the retry. With repeated pauses of 0.8 s by SIGSTOP, 6 of 8 runs failed before the fix, all with "did not confirm continuedLength=1", and none of 6 with it. The tester's own message was not reproduced.

**Cost.** None without a stall.
