# A node with little traffic underestimated its loop delay

- **Found by** a model tester, who reviewed a change of `OverloadSilenceScenarioTest`. That test failed on 13 of 30 seeds, and I had wrongly made its pauses longer.
- **Cause.** The meter's timer runs no more often than packets arrive, and misses up to one interval of each delay. Pauses of 90 in 100 ms measured 12.5 ms instead of 40 ms, so the leader excused 1.25 s of silence instead of 4 s.
- **Fix.** After a late timer the interval restarts at 4 ms, and doubles from there.
- **Test.** `logKeepsItsChainWhileAllNodesWaitForCores`, with its original pauses.
- **Cost.** A few more timers after each delay.
