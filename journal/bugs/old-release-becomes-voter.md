# A server of an older release became a voter

An independent model tester added a 0.3.0 server to a sole member at feature level 4. The change committed, the server exited at its first entry,
and the group had no majority until that server was upgraded. Finalization checked the members' levels, but a later addition did not.

`MembershipChanges` now refuses a joiner below the committed level, both for `replace-member` and for a rejoin at a known address.
The level is in `PeerState`, because a rejoining member keeps its client port closed for up to 10 s. Older releases are asked on that port.

Both cases of `JoinerLevelTest` failed before.

## A finalization during the catch-up

A review of the code found that the check precedes the catch-up, and that `UpgradeHandler` asked only the current members.

| Order | Fix |
|---|---|
| The addition starts first | The leader lists the joiner from before its check until the change ends, and the finalization queries it |
| It starts during the finalization's queries | The finalization fails with `UNAVAILABLE` if it has not queried every member and joiner, and the client repeats it |
| It starts while the new level is uncommitted | The joiner is checked against the proposed level |

A new leader drops an unfinished catch-up, and a joint configuration already lists the joiner as a member.

Both tests of `FinalizationDuringJoinTest` failed before. They cover the first two rows; the third has no test.

**Cost.** A joiner that does not answer prevents finalization until its addition fails.
