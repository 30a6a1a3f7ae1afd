# `admin members` listed a removed member as a follower

**Found by** an independent model tester. A follower was frozen while `replace-member` removed it, and then resumed. With its address still in the URI, `admin members` listed four voters of a group of three.

**Cause.** The member never received the change, and the command printed each server's own view of its role.

**Fix.** If a leader answers and no answer has a higher term, its member list decides. `MembersCommand` omits every other server that is silent, or that reports itself as a voter or leader.
A non-voter is still listed, because it may be waiting to be added. Without such a leader, every voter is listed as `unconfirmed`, also one that claims to lead in an old term.
The first fix printed each server's own role in that case, so the removed member was a follower during an election.

**Test.** Both cases of `MembersCommandTest.removedMemberIsOmitted` failed without the fix. One has a removed leader. `removedMemberIsNoFollowerDuringAnElection` failed with the first fix.

**Cost.** The listing does not show that the removed server still runs.
