# A close succeeded after a member had stopped silently

**Found by** an independent model tester.

**Symptom.** Every byte was flushed, and a member stopped without a connection reset. A close 8 s later returned with two running holders.

**Cause.** An idle stream sends nothing, and the leader sealed the block without a check.

**Fix.** If the last ack is older than 100 ms, the writer keeps its stream open and sets `CommitRequest.confirm_members`. The leader queries
all three members, and rejects the seal if one does not confirm. The writer then changes its chain. Every other seal follows a recent ack.
A flush without new bytes still contacts no member.

**Test.** `ChainChangeScenarioTest.closeAfterASilentMemberLossSurvivesTheLossOfBothOthers`.

**Cost.** Three parallel queries at the close of an idle file, and up to 3 s before the chain change if a member is silent.

**Clients of 0.3.0** omit the field, and also close during a chain change. A rejected seal fails their close instead of starting a rebuild,
so `CloseRebuilder` does it for them: it queries the members, allocates a pipeline under the writer's lease, copies the block, and commits the
close under the new stamp. It uses only commands of 0.3.0. The file stays open until then, so a retry at another leader needs no extra state.
The three `closeByAWriterOfThePreviousRelease` tests of `ChainChangeScenarioTest` failed before.

Each close of theirs on a committed pipeline costs three parallel queries, and stalls while fewer than three hosts run.
