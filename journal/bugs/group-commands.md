# `replace-member` removed nothing, and group commands were not relayed

Independent model testers found both.

`replace-member --remove localhost:PORT` exited 0 although the member was `127.0.0.1:PORT`. The leader takes an unknown address for the retry of a completed removal,
and must, because the call is repeated across elections. The command now checks the address before its first call. A repeated move whose new member is
already there succeeds and says that nothing changed. `--add` already compared the advertised address. `AdminCommandsIT.removalOfAnUnknownMemberFails` failed without that check.

`admin backup` and `replace-member` failed for a client that reached only followers, because they were registered without `CallRelay`. Both are relayed now, with the
backup's chunks. The other methods of `ServiceHost` address one member on purpose. `GroupOperationsTest.followerRelaysGroupCommands` failed before.

`admin members` listed a removed member that the URI still named as `unreachable`, like a dead voter. It now omits a silent address that no answering
member names. `AdminCommandsIT.membersOmitsASilentAddressThatOnlyTheUriNames` failed before.

The cost is that a second `--remove` of the same address exits 1.
