# A deferred move kept a stalled member in its chain

- **Found by** the simulator's [runs with slow disks](../simulator.md#slow-and-saturated-disks), in 3 of their first 10 seeds.
- **A hung journal.** The member asks to leave, and the leader defers that move until a standby is ready. The writer then made no request for 0.5 to 1 s, not even the one that its final timeout required. That pause now delays only further planned moves.
- **A full journal on a slow node.** The member withholds credit, which a writer tolerated for 15 s, and its request to leave was deferred too. A log now replaces a member that asks to leave and has withheld credit for two final timeouts, 1.2 s.
- **Tests.** Both cases of `StalledMoveScenarioTest` fail without the fixes. In virtual time, their stalls fell from 1.9 to 1.4 s, and from 7.9 to 1.3 s.
- **Not changed.** A member that the leader has not found slow may still withhold credit for 15 s. Other nodes are then probably as full, and copies of blocks would add to their load.
