# A new standby has no link to the tail (open)

**Found by** `StandbyLinkScenarioTest.lostSpareIsReplacedByAConnectedNode`, which failed on 4229647d after unrelated changes of timing.

**Cause.** A member opens its link to a standby 250 ms after that standby has read from it, and the standby reads from one member per second. Until then, only a standby that is also the pipeline's spare has a link.
The test failed a member at the block's age of about 2.3 s, just after the standby's assignment. It had passed when another log happened to use the same link, and it no longer reached the choice of a connected node that it names.

**Not fixed.** The cost is one handshake. The untried repair lets a new standby read from every member at once.

**Tests.** The test now has a case before the assignment and one after it, with the same assertion. `newStandbyThatIsNoSpareHasItsLink` is the expected failure for the time between them.
