# The length of an open block as a pure rule

## Problem

`BlockFence` had grown from 266 to 773 lines over 19 commits. It mixed calls, timers, operators' messages and three length rules, in 27 boolean methods that called each other, over five collections.
No test named the class. `LengthService` had a fourth rule for readers, and `describeWait` derived each decision a second time.

## Design

`FenceCollector` makes the calls. `FenceEvidence` gives each member one of eight statuses. `LengthRule.decide` is pure, and returns the safe lengths with their sources, or the members that it waits for and why.
Lease recovery and readers' uncertain lengths use the same rule. Blocks of a restored backup have no members any more, and their own rule.

A first sketch let the reader's check ask for the shortest length at which the block can be closed. That is too strict beside a seal, where recovery accepts only the sealed length although a shorter certain answer
covers every flush. `Decided.flushBound` keeps the two apart.

## Checks

- **Side by side.** A temporary patch built the evidence from the old class's state and compared both rules at every decision of seeds 1 to 2,000: 67,149 comparisons, of which 27,694 decided a length.
  Four differed, all with a member that was excluded while its first loss check ran: the old code awaited the check, and the new one did not. The collector now awaits it too, since the answer may name a longer damaged replica.
  No seed used damaged members for a length, so only `DamagedOpenBlockScenarioTest` and the enumeration cover that branch.
- **Enumeration.** `LengthRuleTest` gives each of three members every status, three lengths, and both values of certain and sealed. Its model is independent of the rule: a certain or sealed member holds every
  flushed byte, and so does at least one of the three. Every decided length must cover the longest flush that the model allows, and no timeout may decide without a certain answer.

Readers gain one case: a damaged member that is certain of a length no longer than theirs now confirms it, as it already did for a recovery.
