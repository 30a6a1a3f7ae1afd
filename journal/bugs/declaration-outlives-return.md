# A declaration of loss outlived the return of its node

**Found by** an independent model tester.

**Symptom.** A node that was declared lost returned and stopped again. A recovery did not wait for it, and closed the file at a rolled-back member's length.

**Cause.** Only the commit of a new pipeline cleared `declared_lost`.

**Fix.** A node's registration, the recorded end of its outage and its inventory set `declaration_withdrawn` on its valid replicas.
Readers' lengths, fences and the quarantine search all use `Blocks.isDeclaredLost`. `declared_lost` stays set, because it prevents the deletion
of a longer replica if a running recovery has already decided without it.

**Tests.** `LengthDecisionScenarioTest.declarationEndsWhenItsMemberReturns` failed without the fix. `memberThatHasReturnedCanBeDeclaredAgain` covers a second declaration.

**Cost.** One field at feature level 4, and a scan of the node's open replicas in those three commands.

**Short pauses** (a lead of an independent model tester). A node that was declared during a pause too short to be recorded as an outage kept its declaration.
The command's failed probe now starts an outage, and the command records it. The node is then out of placement until it answers again.
`declarationEndsAfterAPauseShorterThanTheProbeTimeout` failed without that.
