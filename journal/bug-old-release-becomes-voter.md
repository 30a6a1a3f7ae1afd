# A server of an older release became a voter

An independent model tester added a 0.3.0 server to a sole member at feature level 4. The change committed, the server exited at its first entry,
and the group had no majority until that server was upgraded. Finalization checked the members' levels, but a later addition did not.

`MembershipChanges` now refuses a joiner below the committed level, both for `replace-member` and for a rejoin at a known address.
The level is in `PeerState`, because a rejoining member keeps its client port closed for up to 10 s. Older releases are asked on that port.

Both cases of `JoinerLevelTest` failed before. The check precedes the catch-up, so it does not cover a finalization that runs during the catch-up.
