# A server of an older release became a voter

An independent model tester added a 0.3.0 server to a sole member at feature level 4. The change committed, the server exited at its first entry,
and the group had no majority until that server was upgraded. Finalization checked the members' levels, but a later addition did not.

`MembershipChanges` now refuses a joiner below the committed level, both for `replace-member` and for a rejoin at a known address.
The level is in `PeerState`, because a rejoining member keeps its client port closed for up to 10 s. Older releases are asked on that port.

Both cases of `JoinerLevelTest` failed before.

**Open: a finalization during the catch-up.** The check precedes the catch-up, and `UpgradeHandler` asks only the current members, which exclude the joiner.
`FinalizationDuringJoinTest` is an expected failure: a real server commits level 4 while a mock of 0.3.0 holds the first request of its catch-up.
The mock never becomes a voter, so the test does not show the joiner's exit. No fix was attempted.
