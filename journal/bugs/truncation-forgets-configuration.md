# A former leader forgot a membership change, and a later partition had two leaders

- **Found by** a model tester, on 0.5.0 and 0.4.0. A leader lost its network with an uncommitted entry, the others changed the voters, and it returned. It then counted the majorities of the old voters. Two sides of a later partition both confirmed writes to one path.
- **Cause.** Ratis 3.3.1 registers a batch's configurations, and then appends it. The append's truncation removes every configuration from the conflict on, including the new ones. The remaining one is stable and committed, so nothing read the log again.
- **Fix.** After each append, `ElectionControl.registerConfigurations` registers the configurations of the *log* from the batch's first index on. No election round starts during an append, when the configuration can be outdated. A follower whose stable configuration precedes an applied configuration entry stops.
- **Rejected.**
  - Registering only the request's entries again. Ratis also drops the configurations *after* a batch that repeats a prefix of the log, which a smaller retry can cause.
  - Stopping in the state machine's callback. The commit index rises before the append returns, and `updateConfiguration` keeps a joint configuration on purpose, so both would stop healthy members.
  - Truncating before Ratis gets the request. It needs a second copy of Raft's checks of the leader and of the previous entry.
- **Other state of Ratis, checked by reading against a truncation.** Transactions are keyed by term and index, and are removed. The retry cache is unused. The commit information and `raft-meta.conf` change only with a commit. A listener that a truncated entry made a follower stays one, but `ElectionRunner.isEligible` needs the configuration.
- **Tests.** `TruncatedLogTest.formerLeaderHasTheVotersOfItsLog` failed without the fix. `memberStopsIfItsConfigurationLacksAnAppliedEntry` plants the difference.
- **Cost.** One pass over the headers of each appended batch. Not timed.
