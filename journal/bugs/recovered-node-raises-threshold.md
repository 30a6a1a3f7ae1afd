# A recovered slow disk prevented the next exclusion

- **Found by** an independent model tester. On four nodes, one disk was slow for 10 s and recovered. The next slow disk was excluded after 91 s instead of 0.6 s.
- **Cause.** `OutlierRule` took the first fault's peak for noise. With the second node's own peak it set the median, and the threshold exceeded the largest possible sum.
- **Fix.** Twenty samples after a subject was last slow, its peak returns to the typical peak before the fault.
- **Rejected by reasoning.** The lower median fails again with the third node. If slow subjects had no peak at all, a cluster whose nodes all become noisy would never raise its threshold.
- **Test.** `SlowNodeTest.excludesSlowDiskAfterOtherDisksHaveRecovered` fails without the fix.
- **Cost.** Nodes that are slow in turn are each excluded. The tests with random spikes and common stalls still exclude none.

## Two slow nodes delayed each other

- **Found by** the simulator: `excludesTwoOfEightNodesWithinHalfASecond` failed after an unrelated change.
- **Cause.** Each node's first outliers entered the mean of the peaks, which raised the other's threshold from 10 to 15.7. With weights of 14.5 that took a fourth sample, so the result depended on the phase of the heartbeats.
- **Fix.** Outliers enter the mean only once a normal sample has followed them. The median still takes them at once.
- **Test.** `excludesTwoOfEightNodesAtAnyHeartbeatPhase` fails at two of five phases without the fix.
