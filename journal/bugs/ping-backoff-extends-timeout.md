# The pings' backoff extended the final timeout

- **Found by** a review of a changed test.
- **Cause.** While a chain waits, its pings back off to 500 ms. The writer counted its final timeout of 600 ms from the unanswered ping. In the simulator, a link that failed 1.7 s into a stall was left after 1,056 ms.
- **Fix.** The final timeout includes the time that the backoff may have hidden: half of the earlier wait, and at most 500 ms. The leader still gets the observed silence, so it probes the suspect under overload.
- **Test.** Three of the five cases of `KnownChainStallsTest.linkThatFailsDuringAStallIsLeftWithin600Milliseconds` failed before.
- **Cost.** In a chain that has waited for a second without any overload, a silence of 100 ms now replaces a member.
- **Limit.** By the code, an early request that is already waiting for the leader's probe is not overtaken. A freeze within a stall, of a large block without a standby, can so still take 1 s.
