# A stall ended the metadata warm-up

**Found by** an independent model tester, who saw the warning "no member confirms ackedLength=1" once.

**Cause.** The warm-up runs the real leader, whose probes of a chain's members time out after 500 ms and whose length queries do after 3 s. A stall of the process made it refuse a continuation, which ended the warm-up. No data is involved.

**Fix.** The warm-up's writer recovers its file and tries again with a new one, up to eight attempts in all.

**Test.** All three cases of `WarmUpWriterTest.roundOutlastsSevenRefusals`, which has a scripted leader, fail without the retry. With repeated pauses of 0.8 s by SIGSTOP, 6 of 8 runs failed before the fix, all with "did not confirm continuedLength=1", and none of 6 with it. The tester's own message was not reproduced.

**Cost.** None without a stall.

## A warm-up of over 30 s failed

**Found by** an independent model tester, on all members of a new cluster on four cores: `blockIndex=0 of fileId=4849 is not open`.

**Cause.** The imaginary nodes sent one heartbeat. After 30 s without another, the leader declares a node unreachable although it answers probes. A file was then created without a pipeline, and its first commit was refused.
The 200 rounds end sooner unless the processors are busy.

**Fix.** Each round starts with a heartbeat of every node that has not failed.

**Test.** `WarmUpTest.warmUpOutlastsTheHeartbeatTimeout` failed with the tester's message.
