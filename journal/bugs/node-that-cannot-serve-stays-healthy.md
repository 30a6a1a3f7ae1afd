# A node that could not serve stayed healthy

**Found by** an independent model tester. A running node lost its journal disk, or a node exited after each registration and systemd restarted it.
Its blocks were never repaired, and after three such nodes a file was unreadable while `fsck` succeeded.

**Cause.** `CheckReady` ignored the journal, and a registration ended an outage.

**Fix.** A node without its journal refuses the leader's probes and commands. Only a heartbeat ends an outage. Three relatives had the same effect:

- A node of 0.3.0 without its journal still answers probes. Answers no longer count after 30 s without a heartbeat.
- A node that restarts more often than its heartbeat deadline was never probed. A repeated registration no longer extends the deadline.
- A node that exits just after its first heartbeat restarted `repair.delay`. An outage within 60 s of a return now continues the previous one. An election forgets the earlier outages.

**Tests.** Four cases of `NodeFailureScenarioTest`, and `MembershipTest.nodeThatOnlyAnswersProbesBecomesDeadUntilItsNextHeartbeat`, failed without the fix.

**Cost.** A node that serves but reaches no metadata member for 30 s gets no new blocks. No format changes.
