# A restore called a deposed leader's directory current

- **Found by** a model tester. The source ended with uncommitted entries, and lacked a confirmed `mkdir` of the next term. The report said that no node had seen a later entry.
- **Cause.** The survey compared only log indexes.
- **Fix.** The source must contain each node's witnessed entry, history ID included, as at a start. Otherwise it is outdated, which the report states, and which also applies to the recovery of its open files.
- **Test.** `RestoreSourceScenarioTest.longerLogOfAnotherLeadershipIsOutdated`.
