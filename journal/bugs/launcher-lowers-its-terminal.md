# The launcher could still lower its own terminal

**Found by** a profile of [1,000 local nodes](../large-cluster-wake-ups.md) on 3e688dd7. The load generator's threads waited 26 times as long for a core as they ran, more than the storage nodes at niceness 19.

**Cause,** from reading. The launcher waited until the child was a session leader, and then wrote 19 to its `autogroup` file. `setsid` changes the session ID before it creates the autogroup,
so a child that is preempted in between still names the launcher's group. One such child among 1,000 lowers the terminal.

**Fix.** The launcher waits until the child's file differs from its own. In the next run the ratio was 4 instead of 26. That run had other changes too.

**Test.** None forces the race: 1,500 attempts on a small machine did not hit it. `LocalNodeTest` covers a late `setsid`.
`programs/profile-large-cluster` reports a lowered session and restores it, so that no comparison counts this fix as a gain.
