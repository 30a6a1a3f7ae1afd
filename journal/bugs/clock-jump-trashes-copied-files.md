# A leader's wrong clock expired every file that a sync had written

- **Found by** a model tester. With the leader's clock 30 days ahead for 8 s, a mirror's new copies entered the trash, which destroys them a day later.
- **Cause.** For a modification time that a client has set, only a policy without the trash used the [slewed clock](retention-clock.md). The trash was taken for a sufficient protection, but nobody looks there within a day.
- **Fix.** From level 6, the slewed clock confirms these expiries too.
- **Rejected.** Recording the file's age when its time is set. That needs a trusted clock at that moment, which is the slewed one again.
- **Test.** `RetentionClockTest.clockJumpMovesNoFileWithAnExplicitTimeToTheTrash`.
- **Cost.** Such files expire late by the slewed clock's lag. That is the group's downtime, of which it regains 0.1% of the uptime.
