# A new standby had no link to the tail

**Found by** `StandbyLinkScenarioTest.lostSpareIsReplacedByAConnectedNode`, which failed on 4229647d after unrelated changes of timing.

**Cause.** A member opened its link to a standby 250 ms after that standby had read from it, and the standby read from one member per second. Until then, only a standby that was also the pipeline's spare had a link.
The test failed a member at the block's age of about 2.3 s, just after the standby's assignment. It had passed when another log happened to use the same link.

**Wrong first answer.** The test's failure was moved before and after the assignment. A model's review rejected that as avoiding a real defect.

**Fix.** A standby that has caught up reads from the other members at once, and each opens its link at that read. The cost was not timed.

**Tests.** The original case is back, beside those two. `newStandbyThatIsNoSpareHasItsLink`, which has no other logs, failed before the fix.
